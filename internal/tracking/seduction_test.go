package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

// Radar a is the sharpest. Its track of one ship is drawn onto another, 400 m abeam, which it did not see.
func TestATrackThatIsDrawnOntoAnotherVesselHasNoWeightUntilItsSiteSeesTheFirstAgain(t *testing.T) {
	s := newSea(t)
	first, second := ship{label: "1", ve: 5, sigma: 20}, ship{label: "2", n: 400, ve: 5, sigma: 20}
	reporting := func(seconds int, own ...ship) {
		s.run(seconds, func() {
			s.report(radarA, own...)
			s.report([]string{"b", "c"}, first, second)
		})
	}
	weight := func() float64 {
		sources := s.trackOf(second).Sources
		at := slices.IndexFunc(sources, func(source api.Source) bool { return source.Site == "a" })
		if at < 0 {
			t.Fatalf("the drawn track is not among %+v", sources)
		}
		return sources[at].Weight
	}
	arrived := ship{label: "1", n: 400, ve: 5, sigmaMps: 1.5}
	reporting(20, ship{label: "1", ve: 5, sigmaMps: 1.5})
	reporting(100, ship{label: "1", n: -80, ve: 5, vn: 4, sigmaMps: 1.5})
	if reporting(20, arrived); weight() > 0 {
		t.Errorf("it has a weight of %.2f", weight())
	}
	if reporting(20, arrived, ship{label: "3", ve: 5}); weight() == 0 {
		t.Error("it still has no weight, though its site sees both ships")
	}
}
