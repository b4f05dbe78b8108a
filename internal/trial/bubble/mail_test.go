package bubble_test

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// rowOf returns a row of sectors with one site and one region each.
func rowOf(sectors int) coast.Coast {
	row := coast.Coast{Name: "row", Bounds: coast.Bounds{South: 50, East: 0.4 * float64(sectors), North: 50.2}, SitesPerRegion: 1, SitesPerSector: 1}
	for i := range sectors {
		row.Sites = append(row.Sites, coast.Site{ID: fmt.Sprint("site-", i), Kind: coast.AIS, Lat: 50.1, Lon: 0.2 + 0.4*float64(i), RangeM: 100_000})
	}
	return row
}

// startFerries runs such a row. Every site reports the ships that cross the borders.
func startFerries(t *testing.T, sectors, nodes int) *bubble.Cluster {
	return startFerriesOn(t, rowOf(sectors), nodes)
}

func startFerriesOn(t *testing.T, row coast.Coast, nodes int) *bubble.Cluster {
	return startFerriesBy(t, bubble.Plan{Coast: row, Nodes: nodes})
}

func startFerriesBy(t *testing.T, plan bubble.Plan) *bubble.Cluster {
	c, row, began := bubble.Start(t, plan), plan.Coast, time.Now()
	for _, site := range row.Sites {
		sender := c.Client(c.SiteTokens[site.ID])
		go func() {
			for sleep.For(t.Context(), time.Second) {
				scan := &api.Scan{Site: site.ID, TimeMs: time.Now().UnixMilli(), Tracks: ferriesAfter(time.Since(began), len(row.Sites)-1)}
				go func() {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					_, _ = sender.Post(ctx, scan) // an outage leaves some unanswered
				}()
			}
		}()
	}
	time.Sleep(25 * time.Second)
	return c
}

func ferriesAfter(sailed time.Duration, borders int) (reports []api.Report) {
	const speedMps, metresPerDegree = 10, 71_500
	for ship := range 8 * borders {
		r, lane := api.Report{Label: fmt.Sprint(ship), MMSI: uint32(235_000_000 + ship), Existence: 0.99}, float64(ship/borders)
		r.Lat, r.Lon = 50.02+0.005*lane, 0.4*float64(1+ship%borders)+(speedMps*sailed.Seconds()-150*lane)/metresPerDegree
		r.Ve, r.Cov = speedMps, [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
		reports = append(reports, r)
	}
	return reports
}

func pictureAt(t *testing.T, c *bubble.Cluster, region int, which string) (picture api.Picture) {
	t.Helper()
	status, body := c.Request(0, "GET", fmt.Sprintf("/v1/regions/r%02d/pictures/%s", region+1, which), c.ConsoleToken, nil)
	if err := json.Unmarshal(body, &picture); err != nil || status != 200 {
		t.Fatalf("picture %s of region %d: %d %s", which, region, status, body)
	}
	return picture
}

func TestOutagesOfAllTheNodesInQuickSuccessionLeaveNoFinalUnheard(t *testing.T) {
	for _, down := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { repeatOutages(t, down) })
		})
	}
}

func TestAStallOfAllTheDisksLeavesNoFinalUnheard(t *testing.T) {
	for _, stall := range []time.Duration{3 * time.Second, 5 * time.Second, 17 * time.Second} {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := startFerries(t, 2, 3)
				delayLinks(c, 20*time.Millisecond)
				fromMs := time.Now().Unix()*1000 - 12_000
				for _, m := range c.Machines {
					m.SetDiskFault(virtual.DiskFault{SlowerBy: stall})
					time.AfterFunc(time.Second, func() { m.SetDiskFault(virtual.DiskFault{}) })
				}
				time.Sleep(stall + 5*time.Second)
				checkNoneUnheard(t, c, 2, fromMs)
			})
		})
	}
}

func repeatOutages(t *testing.T, down time.Duration) {
	const sectors = 3
	c := startFerries(t, sectors, 3)
	delayLinks(c, 20*time.Millisecond)
	fromMs := time.Now().Unix()*1000 - 12_000
	for up := 7 * time.Second; up > 0; up -= 600 * time.Millisecond {
		for _, m := range c.Machines {
			m.Kill()
		}
		time.Sleep(down)
		for _, m := range c.Machines {
			m.Start()
		}
		time.Sleep(up)
	}
	checkNoneUnheard(t, c, sectors, fromMs)
}

func checkNoneUnheard(t *testing.T, c *bubble.Cluster, sectors int, fromMs int64) {
	c.AwaitReady()
	toMs := time.Now().UnixMilli()
	time.Sleep(15 * time.Second)
	for timeMs := fromMs; timeMs < toMs; timeMs += 1000 {
		for region := range sectors {
			if final := pictureAt(t, c, region, fmt.Sprint(timeMs, "?revision=10")); final.Unheard != nil {
				t.Fatalf("the final of %s at %v lacks the mail of %v", final.Region, time.UnixMilli(timeMs).UTC(), final.Unheard)
			}
		}
	}
}

// longestSilence is how long a console of the first region went without a picture, in the next minute.
func longestSilence(t *testing.T, c *bubble.Cluster) (longest time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	last := time.Now()
	_ = c.Client(c.ConsoleToken, 0, 1, 2).Watch(ctx, client.Selection{Regions: []string{"r01"}}, false, func(client.Event) { // it ends with ctx
		longest, last = max(longest, time.Since(last)), time.Now()
	})
	return max(longest, time.Since(last))
}

func TestADeadSectorDelaysNoOthersPictures(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 6)
		time.AfterFunc(3*time.Second, func() {
			c.Machines[4].Kill()
			c.Machines[5].Kill()
		})
		if silence, latest := longestSilence(t, c), pictureAt(t, c, 0, "latest"); silence > 2*time.Second || latest.Unheard == nil {
			t.Errorf("the first sector showed nothing for %v, and lacks the mail of %v", silence, latest.Unheard)
		}
	})
}

func TestASectorThatStaysDownAfterAnOutageOfAllDelaysNoOthersPictures(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 6)
		for _, m := range c.Machines {
			m.Kill()
		}
		time.Sleep(25 * time.Second)
		for _, m := range c.Machines[:4] {
			m.Start()
		}
		time.Sleep(5 * time.Second) // they take reports again by then
		if silence := longestSilence(t, c); silence > 2*time.Second {
			t.Errorf("the first sector showed nothing for %v", silence)
		}
	})
}
