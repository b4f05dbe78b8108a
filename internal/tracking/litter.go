package tracking

import (
	"slices"

	"coastpic/internal/coast"
)

// A site whose labels are new in every scan leaves strands that no limit counts: broadcasts whose MMSI has a newer strand, which
// would be kept for minutes, and single reports of a site that scans every second. One with manyStrands keeps only so many of those.
const mostLitter = 4000

// litter returns the places of those strands.
func (s *site) litter(described *coast.Site) (places []int) {
	if len(s.strands) < manyStrands {
		return nil
	}
	newest := s.newestByMMSI()
	for k := range s.strands {
		t := &s.strands[k]
		if t.asleep {
			continue
		}
		isLitter := t.sinceMs == t.timeMs && s.gapMs <= steadyGapMs
		if t.report.isBroadcast(described) {
			isLitter = !t.superseded && newest[t.report.MMSI] != t
		}
		if isLitter {
			places = append(places, k)
		}
	}
	return places
}

// dropLitter forgets what is beyond the bound, of that which has no new report.
func (s *stitcher) dropLitter() {
	if len(s.heard) == 0 { // its next scan may only be late
		return
	}
	kept := 0
	for _, k := range s.site.litter(s.described) {
		if !s.taken[k] {
			kept++
			s.taken[k] = kept > mostLitter
		}
	}
}

// isLittered reports whether the site has reached that bound. The strands of its last second may still be continued.
func (s *site) isLittered(described *coast.Site) bool {
	old := 0
	for _, k := range s.litter(described) {
		if s.strands[k].timeMs <= s.newestMs-secondMs {
			old++
		}
	}
	return old >= mostLitter
}

// newestByMMSI leaves out the strands that are asleep. Each is all that a site has of its vessel.
func (s *site) newestByMMSI() map[uint32]*strand {
	newest := map[uint32]*strand{}
	for k := range s.strands {
		if t := &s.strands[k]; !t.asleep && (newest[t.report.MMSI] == nil || t.timeMs > newest[t.report.MMSI].timeMs) {
			newest[t.report.MMSI] = t
		}
	}
	return newest
}

// uncounted returns the places of the strands that no limit counts: all but a receiver's newest of each MMSI.
func (s *site) uncounted(described *coast.Site) (places []int) {
	newest := s.newestByMMSI()
	for k := range s.strands {
		if t := &s.strands[k]; !t.asleep && (described.Kind != coast.AIS || t.report.MMSI == 0 || newest[t.report.MMSI] != t) {
			places = append(places, k)
		}
	}
	return places
}

// dropUncounted forgets up to so many of those, if they have no new report, and returns how many. A vessel that was admitted stays.
func (s *stitcher) dropUncounted(most int) (dropped int) {
	if most <= 0 {
		return 0
	}
	for _, k := range slices.Backward(s.site.uncounted(s.described)) {
		if !s.taken[k] && dropped < most {
			s.taken[k] = true
			dropped++
		}
	}
	return dropped
}

// isOverfull reports whether the site has reached the bound from which such strands are forgotten.
func (s *site) isOverfull(described *coast.Site) bool {
	return len(s.strands) >= mostTracksOf(described) && len(s.uncounted(described)) > 0
}
