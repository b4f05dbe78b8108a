package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// New rules fuse the open seconds again, and no more. A moored ship broadcasts every three minutes, so its last report
// is handed over too.

func slowReportsIn(memory *tracking.Memory, sites Sites) []api.Scan {
	if memory == nil {
		return nil
	}
	return memory.SlowReports(sites.At(maxTimeMs))
}

// takeSlowReports gives the first step of each memory some scans of seconds that have closed.
func (s *Sector) takeSlowReports(scans []api.Scan) {
	for i := range scans {
		scan := &scans[i]
		site, known := s.sites.places[scan.Site]
		if !known || scan.TimeMs > s.final.timeMs || scan.TimeMs < s.final.timeMs-tracking.ForgetAfterMs {
			continue
		}
		s.merge(site, scan, slices.Collect(inOrderOfKey(scan)))
	}
}
