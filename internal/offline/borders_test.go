package offline_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

var (
	hullsFirstSeed = flag.Uint64("hulls-seed", 1, "the first seed of the long ships that are fused with and without borders")
	hullsSeeds     = flag.Uint64("hulls-seeds", 2, "how many of those to try")
)

// The echoes of long ships part and join, and each sector names the pieces for itself.
func TestBordersHideNoShipAmongHulls(t *testing.T) {
	seeds := []uint64{128} // whose live memory has a ship under the id of a piece
	for k := range *hullsSeeds {
		seeds = append(seeds, *hullsFirstSeed+k)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareHulls(t, seed) })
	}
}

func TestBordersHideNoShipThoughTheMemoriesDifferOnItsPieces(t *testing.T) {
	compareHulls(t, 122)
}

func compareHulls(t *testing.T, seed uint64) {
	s := must(scenario.Load("borders+real"))
	s.DurationS, s.Strait.Vessels, s.Fleet.Vessels = 120, 60, 0
	sim := must(simulate.New(s, simulate.Options{Seed: seed, StartMs: startMs, NoTruth: true}))
	var arrivals []*api.Arrival
	for step, more := sim.Next(); more; step, more = sim.Next() {
		for i := range step.Arrivals {
			arrivals = append(arrivals, &step.Arrivals[i])
		}
	}
	whole := sim.Coast()
	whole.Borders = nil
	finals, firsts := wholeCoastOf(coast.NewLayout(sim.Coast()), arrivals)
	wholeFinals, wholeFirsts := wholeCoastOf(coast.NewLayout(whole), arrivals)
	for second := 20; second < s.DurationS; second++ {
		checkShipsShown(t, fmt.Sprint("the final of second ", second), wholeFinals[second], finals[second])
		checkShipsShown(t, fmt.Sprint("revision 0 of second ", second), wholeFirsts[second], firsts[second])
	}
}

func checkShipsShown(t *testing.T, picture string, ships, tracks []api.Track) {
	t.Helper()
	listed := map[[2]string]bool{}
	for _, track := range tracks {
		for _, source := range track.Sources {
			listed[[2]string{source.Site, source.Label}] = true
		}
	}
	for _, ship := range ships {
		isListed := slices.ContainsFunc(ship.Sources, func(s api.Source) bool { return listed[[2]string{s.Site, s.Label}] })
		isListed = isListed || slices.ContainsFunc(tracks, func(t api.Track) bool { return t.MMSI == ship.MMSI })
		if !isListed && ship.MMSI != 0 && ship.Flags&api.Coasting == 0 {
			t.Errorf("%s has none of the %d sources of ship %d, at longitude %.5f", picture, len(ship.Sources), ship.MMSI, ship.Lon)
		}
	}
}
