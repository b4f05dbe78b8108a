package live_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

func sameButForUnheard(got api.Picture, want *api.Picture) bool {
	got.Unheard, got.MissedMs = nil, 0
	got.Seal()
	return got.Digest == want.Digest
}

// ferryAcross has each site of a row of four report the same ships, of which one crosses each border every few seconds.
func ferryAcross(t *testing.T, c *rig.Cluster) (stop func()) {
	const speedMps, metresPerDegree = 10, 71_500
	beganMs, stopped := time.Now().UnixMilli(), make(chan struct{})
	var sending sync.WaitGroup
	for k, site := range []string{"a", "b", "c", "d"} {
		sender := c.Client(c.SiteTokens[site])
		sending.Go(func() {
			for sleep.For(t.Context(), time.Duration(900+50*k)*time.Millisecond) {
				scan := &api.Scan{Site: site, TimeMs: time.Now().UnixMilli()}
				for ship := range 60 {
					report := mooredAlongTheRow(site, 0, float64(ship)).Tracks[0]
					eastM := float64(speedMps*(scan.TimeMs-beganMs))/1000 - float64(70*(ship/3)+k)
					report.Lat, report.Lon, report.Ve = 50.02+0.005*float64(ship/3), 0.4*float64(1+ship%3)+eastM/metresPerDegree, speedMps
					scan.Tracks = append(scan.Tracks, report)
				}
				select {
				case <-stopped:
					return
				default:
					sending.Go(func() { post(t, sender, scan) })
				}
			}
		})
	}
	return func() {
		close(stopped)
		sending.Wait()
	}
}

// fusedOffline returns the finals of some seconds, from the reports that the cluster exports as accepted.
func fusedOffline(t *testing.T, c *rig.Cluster, row coast.Coast, fromMs, toMs int64) (finals []*api.Picture) {
	var recording []*api.Arrival
	for _, region := range regionsOfTheRow(t, c, 0) {
		for line := range bytes.Lines(c.Get(0, fmt.Sprintf("/v1/regions/%s/reports?from_ms=%d&to_ms=%d", region.ID, fromMs, toMs))) {
			if r := decode[api.LoggedReport](t, line); r.Verdict == api.Accepted {
				recording = append(recording, &api.Arrival{ReceivedMs: r.TimeMs, Scan: api.Scan{Site: r.Site, TimeMs: r.TimeMs, Tracks: []api.Report{r.Report}}})
			}
		}
	}
	slices.SortStableFunc(recording, func(a, b *api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	run := offline.New(coast.NewLayout(row), offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final && r.Picture.TimeMs > fromMs {
			finals = append(finals, r.Picture)
		}
		return nil
	}})
	for _, arrival := range recording {
		must(run.Feed(arrival))
	}
	must(0, run.Finish())
	return finals
}

// unheardThrough runs four sectors through a fault, and fails for each final that differs from offline fusion without saying unheard.
// It counts those that do say so, up to the second in which the fault ended. Later ones may meet a timeout on any busy machine.
func unheardThrough(t *testing.T, nodes int, fault func(*rig.Cluster)) (unheard int) {
	row := sitesInARow(4, 1)
	c := rig.Start(t, row, nodes)
	fromMs := thisSecondMs()
	stop := ferryAcross(t, c)
	final(t, c, 0, "r01", fromMs+10_000)
	fault(c)
	backMs := thisSecondMs()
	final(t, c, 0, "r01", backMs+5000)
	stop()
	finals, flagged, different := fusedOffline(t, c, row, fromMs, backMs+sector.LateAfterMs), 0, 0
	for _, want := range finals {
		got := final(t, c, 0, want.Region, want.TimeMs)
		if got.Unheard != nil {
			if flagged++; got.TimeMs <= backMs-sector.LateAfterMs {
				unheard++
			}
		}
		if sameButForUnheard(got, want) {
			continue
		}
		if different++; got.Unheard == nil {
			t.Errorf("the final of %s at %d differs from that of fuse, and does not say unheard", got.Region, got.TimeMs)
		}
	}
	t.Logf("of %d finals, %d say unheard and %d differ", len(finals), flagged, different)
	return unheard
}

func TestAnOutageOfAllTheNodesLeavesFourSectorsFinalsAsThoseOfFuse(t *testing.T) {
	takesLong(t)
	t.Parallel()
	unheard := unheardThrough(t, 3, func(c *rig.Cluster) {
		c.Signal(syscall.SIGKILL, 0, 1, 2)
		c.AwaitGone(0, 1, 2)
		time.Sleep(15 * time.Second)
		c.Restart(0, 1, 2)
		c.AwaitReady(0, 1, 2)
	})
	if unheard > 0 {
		t.Errorf("%d finals say unheard", unheard)
	}
}

func TestFinalsThatAnOutageOfSomeSectorsChangesSayUnheard(t *testing.T) {
	takesLong(t)
	t.Parallel()
	unheard := unheardThrough(t, 6, func(c *rig.Cluster) {
		c.Kill(3, 4, 5)
		time.Sleep(15 * time.Second)
		c.Restart(3, 4, 5)
		c.AwaitReady(3, 4, 5)
	})
	if unheard == 0 {
		t.Error("no final says unheard")
	}
}
