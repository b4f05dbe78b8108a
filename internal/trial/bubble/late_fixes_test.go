package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

func TestRemoteVesselsAreShownOnceAcrossBordersAnUpgradeADivisionAndAnOutage(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const regions = 4
		row := rowOf(regions)
		row.SitesPerSector, row.Sites = 2, append(row.Sites, coast.Site{ID: "orbit", Kind: coast.Remote})
		c := bubble.Start(t, bubble.Plan{Coast: row, Edition: "-old"})
		send := func(site string, mmsi uint32, lon float64, age time.Duration) {
			nowMs := time.Now().UnixMilli()
			report := api.Report{Label: fmt.Sprint(mmsi), MMSI: mmsi, Existence: 0.99}
			if report.State = (api.State{Lat: 50.1, Lon: lon, Cov: [10]float64{0: 225, 4: 225, 7: 0.1, 9: 0.1}}); age > 0 {
				report.FixMs = nowMs - age.Milliseconds()
			}
			ack := sure(c.Client(c.SiteTokens[site]).Post(t.Context(), &api.Scan{Site: site, TimeMs: nowMs, Tracks: []api.Report{report}}))
			if ack.Counts.Accepted != 1 {
				t.Fatalf("%+v", ack)
			}
		}
		shownAt := func(timeMs int64) string {
			var shown []string
			for region := range regions {
				for _, track := range pictureAt(t, c, region, fmt.Sprint(timeMs)).Tracks {
					shown = append(shown, fmt.Sprintf("%d in %d remote=%v", track.MMSI, region, track.Flags&api.Remote != 0))
				}
			}
			slices.Sort(shown)
			return strings.Join(shown, ", ")
		}
		expect := func(when, want string) (timeMs int64) {
			timeMs = time.Now().Unix()*1000 - 15_000
			if got := shownAt(timeMs); got != want {
				t.Fatalf("%s the finals show %q, want %q", when, got, want)
			}
			return timeMs
		}
		send("orbit", 1, 0.1, 3*time.Hour)
		send("orbit", 2, 0.5, time.Hour)
		time.Sleep(20 * time.Second)
		const atFirst = "1 in 0 remote=true, 2 in 1 remote=true"
		firstMs := expect("at first", atFirst)

		send("orbit", 1, 1.5, time.Hour)
		divide := func() {
			direct(t, c, "/v1/sectors/s1/divide")
			time.Sleep(45 * time.Second)
		}
		for k, event := range []func(){func() {}, divide, func() { blackOut(c, 5*time.Second) }} {
			event()
			time.Sleep(30 * time.Second)
			expect(fmt.Sprint("after event ", k), "1 in 3 remote=true, 2 in 1 remote=true")
		}
		if got := shownAt(firstMs); got != atFirst {
			t.Errorf("history shows %q", got)
		}
		checkRemoteHistory(t, c, firstMs)
		upgradeAtOnce(t, c, time.Second)
		time.Sleep(30 * time.Second)
		expect("after an upgrade", "1 in 3 remote=true, 2 in 1 remote=true")

		for range 45 {
			send("site-2", 2, 1, 0)
			time.Sleep(time.Second)
		}
		expect("in another sector's cover", "1 in 3 remote=true, 2 in 2 remote=false")
	})
}

// checkRemoteHistory asks for a past second as a console does, and for the trail of a vessel with two fixes.
func checkRemoteHistory(t *testing.T, c *bubble.Cluster, pastMs int64) {
	t.Helper()
	status, frame := c.Request(0, http.MethodGet, fmt.Sprintf("/v1/view/%d?regions=r01&doubts=all", pastMs), c.ConsoleToken, nil)
	_, body, _ := compact.Split(frame)
	tracks, _, _ := compact.DoubtedTracks(body)
	if status != http.StatusOK || len(tracks) != 1 || tracks[0].Flags&api.Remote == 0 || int(tracks[0].AgeS.Value/60) != 180 {
		t.Errorf("the past view is %d, %+v", status, tracks)
	}
	var trail struct{ Points []api.TrailPoint }
	path := fmt.Sprintf("/v1/trail?mmsi=1&from_ms=%d&to_ms=%d", pastMs-4*3600_000, time.Now().UnixMilli())
	_, answer := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil)
	if json.Unmarshal(answer, &trail) != nil || len(trail.Points) != 2 || trail.Points[0].Lon != 0.1 || trail.Points[1].Lon != 1.5 {
		t.Fatalf("the trail is %s", answer)
	}
	for i, ageMinutes := range []int64{180, 60} { // each lies at the time of its fix, and not of its delivery
		if p := trail.Points[i]; p.TimeMs != p.SeenMs || (pastMs+15_000-p.TimeMs+30_000)/60_000 != ageMinutes {
			t.Errorf("point %d is %+v", i, p)
		}
	}
}
