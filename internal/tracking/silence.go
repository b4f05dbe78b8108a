package tracking

import "slices"

// When a link or the cluster is down for longer than a vessel coasts, its track ends. But its sites go
// on following it, and come back with the same labels. So its name is kept for them to claim.

// silenceMs is the longest silence that names and courses outlast.
const silenceMs = 90_000

// revive gives the names of silenced tracks to the new vessels that have their labels.
func (s *step) revive() {
	for _, trace := range s.before.Silenced {
		if s.bearerOf(trace.ID) != nil || s.TimeMs-trace.SeenMs > silenceMs {
			continue
		}
		if v := s.recognise(&trace); v == nil {
			s.silenced = append(s.silenced, trace)
		} else if v.BornMs > trace.SeenMs-coastMs {
			s.rename(v, trace.Name)
		}
	}
}

// noteSilenced keeps the name of a vessel that has just ended, if any of its sites has been silent since it last reported it.
func (s *step) noteSilenced(g int32) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	silent := func(i int32) bool {
		return s.sites[s.sources[i].Site].NewestMs-s.sources[i].timeMs <= scanSlackMs
	}
	known := v.established()
	if v.Confirmed && known && slices.ContainsFunc(group.Members, silent) {
		s.silenced = append(s.silenced, s.traceOf(g, allLabels))
	}
}
