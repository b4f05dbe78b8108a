package tracking

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// Strands lie site by site, and sources vessel by vessel, so going from one to the other mostly waits for memory. Go has no way
// to ask for a line of the cache. But the waits of a short loop overlap, so we read a field in each line that is about to be
// needed. The sums mean nothing: they, and noinline, keep the compiler from dropping the reads.

// fetchSources reads ahead in some strands' reports, and in the sources that are beside them.
//
//go:noinline
func fetchSources(s *scene.Scene, sources []int32, strands []strand) (sum float64) {
	for k := range strands {
		source := &s.Sources[sources[k]]
		sum += strands[k].report.touch() + float64(source.Strand) + source.Lat
		sum += source.Cov[gaussian.EN] + source.Cov[gaussian.VV] + source.Info[gaussian.NN] + source.Info[gaussian.VV]
	}
	return sum
}

// touch reads a field in each line of the cache that a reading takes.
func (r *Reading) touch() float64 { return r.Lat + r.Cov[gaussian.NN] + r.Existence + float64(r.MMSI) }
