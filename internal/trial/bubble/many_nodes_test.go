package bubble_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// startRow has five sectors of one site each, from west to east, each on three nodes of its own. The last is on n7 to n9.
func startRow(t *testing.T) *bubble.Cluster {
	row := coast.Coast{Name: "row", Bounds: coast.Bounds{West: 0, South: 50.3, East: 5, North: 50.7}, SitesPerRegion: 1, SitesPerSector: 1}
	for i := range 5 {
		row.Sites = append(row.Sites, coast.Site{ID: fmt.Sprint("site", i), Kind: coast.Radar, Lat: 50.5, Lon: float64(i) + 0.5, RangeM: 20_000})
	}
	return bubble.Start(t, bubble.Plan{Coast: row, Nodes: 15})
}

func requireScanTaken(t *testing.T, c *bubble.Cluster, at, site int) {
	t.Helper()
	scan := scanOf(fmt.Sprint("site", site), float64(site)+0.5)
	if status, said := c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens[scan.Site], scan.AppendJSON(nil)); status != http.StatusOK {
		t.Fatalf("n%d answers a scan of %s with %d %s", at+1, scan.Site, status, said)
	}
}

func TestAnyOfManyNodesServesASectorThatItSeldomHearsOf(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startRow(t)
		requireLatest := func(at int) {
			t.Helper()
			held := ask[api.Picture](t, c, 8, "GET /v1/regions/r05/pictures/latest", "", http.StatusOK)
			if far := ask[api.Picture](t, c, at, "GET /v1/regions/r05/pictures/latest", "", http.StatusOK); far.TimeMs < held.TimeMs {
				t.Fatalf("n%d goes back by %d ms", at+1, held.TimeMs-far.TimeMs)
			}
		}
		requireLatest(11)
		for range 70 { // until that node has lost interest
			time.Sleep(530 * time.Millisecond)
			if down := ask[node.Nodes](t, c, 11, "GET /v1/nodes", "", http.StatusOK).Down; len(down) > 0 {
				t.Fatalf("%v are said to be down", down)
			}
			requireScanTaken(t, c, 12, 4)
		}
		requireLatest(11)

		c.Machines[6].CutPower()
		time.Sleep(time.Second)
		requireLatest(13)
		requireScanTaken(t, c, 13, 4)
		time.Sleep(2 * time.Second)
		if down := ask[node.Nodes](t, c, 11, "GET /v1/nodes", "", http.StatusOK).Down; !slices.Equal(down, []string{"n7"}) {
			t.Errorf("n7 is down, and not %v", down)
		}
	})
}

func TestASectorStartsWhileMostNodesAreDown(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startRow(t)
		time.Sleep(3 * time.Second)
		for _, m := range c.Machines {
			m.CutPower()
		}
		each(c, (*virtual.Machine).Start, 6, 7, 8)
		time.Sleep(15 * time.Second)
		requireScanTaken(t, c, 7, 4)
		time.Sleep(3 * time.Second)
		if p := ask[api.Picture](t, c, 8, "GET /v1/regions/r05/pictures/latest", "", http.StatusOK); time.Since(time.UnixMilli(p.TimeMs)) > 2*time.Second {
			t.Errorf("its latest picture is of %v", time.UnixMilli(p.TimeMs))
		}
	})
}
