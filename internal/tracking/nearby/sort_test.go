package nearby

import (
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/internal/tracking/gaussian"
)

func TestCountingGivesTheOrderThatComparingDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var x Index
	for _, spread := range []float64{0, 1e-9, 0.01, 3, 90} {
		for _, count := range []int{0, 1, 31, 32, 5000} {
			x.Reset()
			for k := range int32(count) {
				p := gaussian.Point{Lat: spread * (random.Float64() - 0.5), Lon: 4 * spread * (random.Float64() - 0.5)}
				if k%3 == 0 { // a heap, in which many have one longitude
					p.Lat, p.Lon = 0, float64(random.IntN(4))*1e-12
				}
				x.Add(&p, k)
			}
			if x.Sort(); !slices.Equal(x.entries, slices.SortedStableFunc(slices.Values(x.added), entry.compare)) {
				t.Errorf("%d things within %g degrees are out of order", count, spread)
			}
		}
	}
}
