package feed

import (
	"testing"

	"coastpic/internal/trial/score"
)

// Radars on the first coast state 0.995 for their clutter.
func TestNoBandOfExistenceOverstatesMuchOnHonestCoasts(t *testing.T) {
	t.Parallel()
	const leastTracks, mostOver = 100, 0.3
	for name, seeds := range map[string][]uint64{"few+hulls": {2, 3, 4, 5, 6, 7}, "few": {1, 2, 3, 4}} {
		var pooled score.Calibration
		for _, seed := range seeds {
			result := must(Simulated(t.Context(), seeded(name, 120, seed), score.Options{SkipTimeline: true}, func() {}))
			for k, band := range result.Revisions[0].Existence {
				pooled[k].Tracks, pooled[k].Stated, pooled[k].Real = pooled[k].Tracks+band.Tracks, pooled[k].Stated+band.Stated, pooled[k].Real+band.Real
			}
		}
		t.Logf("%s: %+v", name, pooled)
		for _, band := range pooled {
			if tracks := float64(band.Tracks); tracks >= leastTracks && band.Stated-float64(band.Real) > mostOver*tracks {
				t.Errorf("%s: %d track-seconds state %.2f, and %.2f of them are real", name, band.Tracks, band.Stated/tracks, float64(band.Real)/tracks)
			}
		}
	}
}
