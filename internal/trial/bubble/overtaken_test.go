package bubble_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
)

// L-2340. After an outage one sector's finals wait for the other, and its replicas restart, so that only a replay has what they have served.
func TestAPictureThatOvertookAWaitingFinalKeepsItsBytes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector, halved.Sites = 1, slices.Clone(sound.Sites)
		halved.Sites[1].RangeM = 60_000
		c := bubble.Start(t, bubble.Plan{Coast: halved, Nodes: 7})
		site := c.Client(c.SiteTokens["west"])
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				report := api.Report{Label: "1", Existence: 0.98}
				report.Lat, report.Lon, report.Cov = 50.55, -0.5, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
				_, _ = site.Post(t.Context(), &api.Scan{Site: "west", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{report}}) // the pictures tell
			}
		}()
		time.Sleep(30 * time.Second)
		sectors := ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK).Sectors
		var own, other []int
		for i := range c.Nodes {
			if name := fmt.Sprint("n", i+1); slices.Contains(sectors[0].Replicas, name) {
				own = append(own, i)
			} else if slices.Contains(sectors[1].Replicas, name) {
				other = append(other, i)
			}
		}
		for _, i := range slices.Concat(own, other[:2]) {
			c.Machines[i].Pause()
		}
		time.Sleep(22 * time.Second)
		for _, i := range own {
			c.Machines[i].Resume()
		}
		time.Sleep(10 * time.Second)
		line := fmt.Sprint("GET /v1/regions/r01/pictures/", time.Now().Unix()*1000-2000, "?revision=0")
		served := ask[api.Picture](t, c, own[0], line, "", http.StatusOK)
		for _, i := range own {
			c.Machines[i].Kill()
			c.Machines[i].Start()
		}
		time.Sleep(10 * time.Second)
		if again := ask[api.Picture](t, c, own[0], line, "", http.StatusOK); len(served.Tracks) != 1 || again.Digest != served.Digest {
			t.Errorf("it served %+v, and now %+v", served, again)
		}
		for _, i := range other[:2] {
			c.Machines[i].Resume()
		}
	})
}
