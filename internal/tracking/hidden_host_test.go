package tracking_test

import (
	"slices"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// closedSeconds returns what the finals of a simulated coast read.
func closedSeconds(name string, seed uint64, seconds int64) (closed []tracking.Second) {
	sim := must(simulate.New(must(scenario.Load(name)), simulate.Options{Seed: seed, NoTruth: true}))
	layout, startMs := coast.NewLayout(sim.Coast()), sim.Truth().StartMs
	for second := range seconds + 1 {
		closed = append(closed, tracking.Second{TimeMs: startMs + 1000*second, Sites: layout.Coast.Sites})
	}
	var directory tracking.ParticularsPool
	seen := map[[2]int64]bool{}
	for range seconds + 10 {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			site, _ := layout.SiteIndex(arrival.Scan.Site)
			key, second := [2]int64{int64(site), arrival.Scan.TimeMs}, max(0, arrival.Scan.TimeMs-startMs+999)/1000
			if !seen[key] && second <= seconds && arrival.ReceivedMs-key[1] <= 10_000 {
				seen[key], closed[second].Batches = true, append(closed[second].Batches, batchOf(site, key[1], arrival.Scan.Tracks, &directory))
			}
		}
	}
	return closed
}

func TestAGroupThatIsBelievedInIsNeverHiddenWithItsHost(t *testing.T) {
	examined := 0
	for _, seed := range []uint64{6002, 6017} {
		var memory *tracking.Memory
		for _, second := range closedSeconds("small+real+incidents", seed, 40) {
			memory = tracking.Close(memory, second).Memory()
			isReported := func(v tracking.Vessel) bool {
				return v.Feeds >= 1.7 && slices.ContainsFunc(v.Tracks, func(l tracking.LocalTrack) bool { return l.TimeMs > second.TimeMs-1000 })
			}
			vessels := tracking.Export(memory, second.Sites, 1<<20).Vessels
			for _, guest := range vessels {
				if guest.Host == 0 || guest.Existence < 0.5 || !isReported(guest) || !isReported(vessels[guest.Host-1]) {
					continue
				}
				if examined++; !guest.Shown && !vessels[guest.Host-1].Shown {
					t.Errorf("seed %d, %d: a group of %.1f feeds is hidden with %s", seed, second.TimeMs, guest.Feeds, vessels[guest.Host-1].ID)
				}
			}
		}
	}
	if examined == 0 {
		t.Error("no group was a guest")
	}
}
