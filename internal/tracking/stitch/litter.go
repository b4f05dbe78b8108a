package stitch

import (
	"slices"

	"coastpic/internal/tracking/local"
)

// dropLitter forgets what is beyond local.MostLitter, of that which has no new report.
func (s *stitcher) dropLitter() {
	if len(s.heard) == 0 { // its next scan may only be late
		return
	}
	kept := 0
	for _, k := range s.site.Litter(s.described) {
		if !s.taken[k] {
			kept++
			s.taken[k] = kept > local.MostLitter
		}
	}
}

// dropUncounted forgets up to so many local tracks that no limit counts, if they have no new report, and returns how many.
// A vessel that was admitted stays.
func (s *stitcher) dropUncounted(most int) (dropped int) {
	if most <= 0 {
		return 0
	}
	for _, k := range slices.Backward(s.site.Uncounted(s.described)) {
		if !s.taken[k] && dropped < most {
			s.taken[k] = true
			dropped++
		}
	}
	return dropped
}
