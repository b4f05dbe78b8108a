package kin

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// The tracker links neither a second track of a vessel, nor one that follows a long gap. So a new dark track is guessed by its place.
const (
	// besideM is added to the vessel's bound, of which mostBoundM count.
	besideM, mostBoundM = 100, 300
	// A vessel that is no longer measured is taken to make soughtMps, and is sought for soughtMs.
	soughtMps, soughtMs = 10, 300_000
)

// noteNear links each new dark track that begins within the reach of a classed vessel, shown or lost. Manual tracks have no sources.
func (s *step) noteNear() {
	var classed []*api.Track
	lost := slices.DeleteFunc(s.Lost(s.TimeMs-soughtMs), func(t api.Track) bool { return s.track(s.Register.Present(t.ID)) != nil })
	for _, tracks := range [][]api.Track{s.Tracks, lost} {
		for i := range tracks {
			if tracks[i].Identity != "" {
				classed = append(classed, &tracks[i])
			}
		}
	}
	for i := 0; i < len(s.Tracks) && len(classed) > 0; i++ {
		t := &s.Tracks[i]
		if t.MMSI != 0 || len(t.Sources) == 0 || !s.IsNew(t.ID) {
			continue
		}
		for _, vessel := range classed {
			gapMs := min(soughtMs, s.TimeMs-cmp.Or(vessel.SeenMs, s.TimeMs))
			if s.DistanceM(&t.State, &vessel.State) < besideM+min(vessel.BoundM, mostBoundM)+float64(soughtMps*gapMs/1000) {
				s.guess(t, vessel.ID)
			}
		}
	}
}
