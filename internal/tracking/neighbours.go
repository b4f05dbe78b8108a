package tracking

import "slices"

// A region that is down for longer than a vessel coasts loses the vessel, and cannot be asked to settle. So
// a final does not leave it one that this region could show. If it has the vessel after all, the
// settlement finds that out. Earlier revisions are not settled, and would gain as many doubles as they lost gaps.

// downMs allows for the vessel's last report being a little older than the last word from the neighbour.
const downMs = coastMs - 2000

// hasLost reports whether a vessel has gone on being reported for long after a region was last heard from.
func (s *step) hasLost(region int, v *vessel) bool {
	return s.final && s.heardMs[region] != 0 && v.newestMs-s.heardMs[region] >= downMs
}

// hearNeighbours finds when each was last known to run. Its handovers say so, but are late if it is merely
// busy. Then the copies of its reports do.
func (s *step) hearNeighbours() {
	s.heardMs = make([]int64, len(s.Layout.Regions))
	copy(s.heardMs, s.before.HeardMs)
	for _, h := range s.Handovers {
		if slices.Contains(s.Layout.Regions[s.Region].Neighbours(), h.From) {
			s.heardMs[h.From] = max(s.heardMs[h.From], h.TimeMs)
		}
	}
	overdue := func(region int) bool { return s.heardMs[region] != 0 && s.TimeMs-s.heardMs[region] >= downMs }
	if !s.final || !slices.ContainsFunc(s.Layout.Regions[s.Region].Neighbours(), overdue) {
		return
	}
	for _, source := range s.sources {
		report := s.labelOf(source).Report
		if home := s.Layout.Home(report.Lat, report.Lon); s.heardMs[home] != 0 {
			s.heardMs[home] = max(s.heardMs[home], source.timeMs)
		}
	}
}
