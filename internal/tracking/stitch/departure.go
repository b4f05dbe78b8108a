package stitch

import (
	"coastpic/api"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/state"
)

// departSite supersedes the local tracks whose labels have gone elsewhere, of those within the fusion's reach. It has others
// only from before a division, and forgets those.
func departSite(s *local.Site, departures []state.Departure, now *state.Moment) {
	for _, d := range departures {
		for _, key := range d.Keys {
			if k, found := s.Find(key); found {
				departTrack(&s.Tracks[k], d.TimeMs, now.Reaches)
			}
		}
	}
}

func departTrack(t *local.Track, timeMs int64, reaches func(*api.State) bool) {
	t.Superseded = t.Superseded || t.TimeMs < timeMs && reaches(&t.Report.State)
}
