package live_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/rig"
)

// A minute of traffic is sent again while its last seconds are still open, before and after a
// failover. Every final must be what the offline code makes of the accepted reports, each taken once.
func TestAMinuteSentAgainChangesNoFinal(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	firstMs := thisSecondMs() + 1000
	traffic := startTraffic(t, c)
	time.Sleep(time.Minute)
	traffic.stop()
	lastMs := thisSecondMs() + 1000

	sendAgain(t, c, traffic.scans())
	victim := leader(t, c, 0)
	c.Kill(victim)
	sendAgain(t, c, traffic.scans())

	survivor := (victim + 1) % 3
	checkKept(t, c, survivor, traffic.scans())
	expected, tracks := finalsOffline(t, export(t, c, survivor), lastMs), 0
	for timeMs := firstMs + 1000; timeMs <= lastMs; timeMs += 1000 {
		for _, region := range regions {
			live := final(t, c, survivor, region, timeMs)
			if tracks += len(live.Tracks); live.Digest != expected[fmt.Sprint(region, timeMs)] {
				t.Fatalf("the final of %s at second %d differs from the offline one", region, (timeMs-firstMs)/1000)
			}
		}
	}
	if tracks < 50*vessels {
		t.Errorf("the finals hold only %d tracks in all", tracks)
	}
}

// sendAgain sends all the scans at once.
func sendAgain(t *testing.T, c *rig.Cluster, scans []*api.Scan) {
	sites := map[string]*client.Client{"west": c.Client(c.SiteTokens["west"]), "east": c.Client(c.SiteTokens["east"])}
	var tasks sync.WaitGroup
	for _, scan := range scans {
		tasks.Go(func() {
			if counts := post(t, sites[scan.Site], scan); counts != (api.Counts{Duplicate: vessels}) {
				t.Errorf("%s's scan of %d, sent again, got %+v", scan.Site, scan.TimeMs, counts)
			}
		})
	}
	tasks.Wait()
}

// finalsOffline returns the finals' digests, by region and time, for the accepted ones of the reports.
func finalsOffline(t *testing.T, reports []client.Report, lastMs int64) map[string]string {
	digests := map[string]string{}
	run := offline.New(coast.NewLayout(sound), offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final {
			digests[fmt.Sprint(r.Picture.Region, r.Picture.TimeMs)] = r.Picture.Digest
		}
		return nil
	}})
	feed := func(arrival api.Arrival) {
		if _, err := run.Feed(&arrival); err != nil {
			t.Fatal(err)
		}
	}
	slices.SortStableFunc(reports, func(a, b client.Report) int { return cmp.Compare(a.LoggedMs, b.LoggedMs) })
	for _, r := range reports {
		if r.Verdict == api.Accepted {
			feed(api.Arrival{ReceivedMs: r.LoggedMs, Scan: api.Scan{Site: r.Site, TimeMs: r.TimeMs, Tracks: []api.Report{r.Report}}})
		}
	}
	feed(api.Arrival{ReceivedMs: lastMs, Scan: api.Scan{Site: "west", TimeMs: lastMs}}) // empty: it only runs the clock on
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	return digests
}
