package kin

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/identity"
)

const (
	// mostLinks is the room of one class in one sector.
	mostLinks = 16_384
	// apartM beyond their bounds, two tracks are not of one hull.
	apartM = 500
	// tidyEveryMs, the links of what is shown are dated, and the others are weeded.
	tidyEveryMs = 60_000
)

// Second is what one step of the watch has seen.
type Second struct {
	TimeMs, BeforeMs int64       // of this step and the last
	Tracks           []api.Track // in order of id, with their classes
	Register         identity.Register
	// Lost gives the vessels that the watch has lost since a time, each with its id, last fix, MMSI and class.
	Lost func(sinceMs int64) []api.Track
	// Acted means that those classes may have changed.
	Acted       bool
	IsNew       func(id string) bool // to this step
	FirstSeenMs func(id string) int64
	DistanceM   func(a, b *api.State) float64
}

type step struct {
	Second
	Record
	seen   []Link // in this second, whether or not the record has them
	byMMSI func() map[uint32]*api.Track
}

// After returns the record after a second.
func (r Record) After(second Second) Record {
	s := &step{Second: second, Record: r}
	s.byMMSI = sync.OnceValue(s.indexMMSIs)
	tidying := second.TimeMs/tidyEveryMs != second.BeforeMs/tidyEveryMs
	if second.Acted || tidying {
		s.noteClassed(second.Lost(0))
	}
	s.noteClassed(second.Tracks)
	s.enter(s.seen)
	classed := len(s.seen)
	s.noteDoubtful()
	s.noteNear()
	s.enter(s.seen[classed:])
	s.enter(s.inherited())
	s.enter(s.parted())
	if tidying {
		s.tidy()
	}
	return s.Record
}

func (s *step) formerIDs(t *api.Track) []string { return append(s.Register.Former(t.ID), t.Was...) }

// noteClassed gives each track that has a class its MMSI and its past.
func (s *step) noteClassed(tracks []api.Track) {
	for i := range tracks {
		if t := &tracks[i]; t.Identity != "" {
			s.seen = append(s.seen, Link{ID: t.ID, MMSI: t.MMSI, Class: t.Identity})
			for _, id := range s.formerIDs(t) {
				s.seen = append(s.seen, Link{ID: id, Of: t.ID, Class: t.Identity})
			}
		}
	}
}

// noteDoubtful links each track that was, may have been or may be a piece of an id in the record.
func (s *step) noteDoubtful() {
	for i := 0; i < len(s.Tracks) && len(s.Links) > 0; i++ {
		t := &s.Tracks[i]
		for _, id := range append(append(s.formerIDs(t), t.MaybeWas...), t.PartOf) {
			s.guess(t, id)
		}
	}
}

// inherited returns the guesses that dark tracks have yet to take over from their former ids. Each is taken once, so that it can end.
// A track that is older than the guess has only swallowed it, and a vessel that is shown has no need of an heir.
func (s *step) inherited() (links []Link) {
	for i := 0; i < len(s.Tracks) && len(s.Links) > 0; i++ {
		t := &s.Tracks[i]
		if t.MMSI != 0 {
			continue
		}
		for _, id := range s.formerIDs(t) {
			for _, l := range s.LinksOf(id) {
				l.ID = t.ID
				_, taken := slices.BinarySearchFunc(s.Links, l, compare)
				if !taken && l.Guess && !l.Piece && l.ApartMs == 0 && s.FirstSeenMs(t.ID) >= l.FromMs && s.track(s.Register.Present(l.Of)) == nil {
					links = append(links, l)
				}
			}
		}
	}
	return links
}

// guess links a track to an id, if that is known to have been a classed vessel's.
func (s *step) guess(t *api.Track, id string) {
	links := s.LinksOf(id)
	if i := slices.IndexFunc(links, func(l Link) bool { return !l.Guess && l.ApartMs == 0 }); i >= 0 && id != t.ID {
		s.seen = append(s.seen, Link{ID: t.ID, Of: id, Class: links[i].Class, Guess: true, Piece: id == t.PartOf})
	}
}

// enter adds the links that are new, and gives the others their ApartMs and their doubt. A guess lifts no doubt.
func (s *step) enter(links []Link) {
	var added []Link
	own := false
	for _, l := range links {
		i, known := slices.BinarySearchFunc(s.Links, l, compare)
		if known && l.Guess {
			l.Doubted = s.Links[i].Doubted
		}
		switch {
		case !known:
			l.FromMs, l.ShownMs = s.TimeMs, s.TimeMs
			added = append(added, l)
		case s.Links[i].ApartMs != l.ApartMs || s.Links[i].Doubted != l.Doubted:
			if !own {
				s.Links, own = slices.Clone(s.Links), true
			}
			s.Links[i].ApartMs, s.Links[i].Doubted = l.ApartMs, l.Doubted
		}
	}
	if len(added) > 0 {
		all := slices.Concat(s.Links, added)
		slices.SortStableFunc(all, compare)
		s.Links = slices.CompactFunc(all, func(a, b Link) bool { return compare(a, b) == 0 })
	}
}

// parted returns the links that this second's picture no longer has, and disproves or puts in doubt.
func (s *step) parted() (ended []Link) {
	slices.SortFunc(s.seen, compare)
	for i := range s.Tracks {
		t := &s.Tracks[i]
		for _, l := range s.LinksOf(t.ID) {
			if _, stands := slices.BinarySearchFunc(s.seen, l, compare); !stands && l.ApartMs == 0 && s.isAnother(t, &l) {
				l.ApartMs = s.TimeMs
				ended = append(ended, l)
			} else if l.IsCertain() && l.ApartMs == 0 && s.isShownBesides(t, l.Of) {
				l.Doubted = true
				ended = append(ended, l)
			}
		}
	}
	return ended
}

// isShownBesides reports whether an id leads to another track of this picture.
func (s *step) isShownBesides(t *api.Track, id string) bool {
	other := s.track(s.Register.Present(id))
	return other != nil && other != t
}

// isAnother reports whether a track broadcasts another MMSI than a link's vessel, or is shown far from it.
// A manual track cannot have changed places with a sensor's, so it need only have come out of that.
func (s *step) isAnother(t *api.Track, l *Link) bool {
	mmsi, vessel := l.MMSI, s.track(s.Register.Present(l.Of))
	for _, named := range s.LinksOf(l.Of) {
		if named.ApartMs == 0 {
			mmsi = cmp.Or(mmsi, named.MMSI)
		}
	}
	if vessel == nil && mmsi != 0 {
		vessel = s.byMMSI()[mmsi]
	}
	const unsure = api.Dark | api.Ambiguous | api.Disputed
	switch {
	case vessel == t:
		return false
	case t.MMSI != 0 && t.Flags&unsure == 0 && mmsi != 0 && t.MMSI != mmsi:
		return true
	case t.Flags&api.Manual != 0 && !l.Guess && s.isShownBesides(t, l.Of):
		return true
	}
	return vessel != nil && vessel.Flags&api.Coasting == 0 && s.DistanceM(&t.State, &vessel.State) > apartM+t.BoundM+vessel.BoundM
}

func (s *step) track(id string) *api.Track {
	if i, shown := slices.BinarySearchFunc(s.Tracks, id, func(t api.Track, id string) int { return strings.Compare(t.ID, id) }); shown {
		return &s.Tracks[i]
	}
	return nil
}

func (s *step) indexMMSIs() map[uint32]*api.Track {
	byMMSI := map[uint32]*api.Track{}
	for i := range s.Tracks {
		if t := &s.Tracks[i]; t.MMSI != 0 && t.Flags&(api.MMSIConflict|api.Dark) == 0 {
			byMMSI[t.MMSI] = t
		}
	}
	return byMMSI
}

// tidy drops the pieces that the watch has forgotten. A ship sheds one every few seconds, and history has each with its `part_of`.
func (s *step) tidy() {
	remembered, byClass := map[string]bool{}, map[api.Class][]int64{}
	for _, t := range s.Lost(0) {
		remembered[t.ID] = true
	}
	var kept []Link
	for _, l := range s.Links {
		t := s.track(l.ID)
		if t != nil {
			l.ShownMs, l.Piece = s.TimeMs, l.Piece && t.PartOf == l.Of
		}
		if !l.Piece || t != nil || remembered[l.ID] || s.Register.Present(l.ID) != l.ID || s.TimeMs-l.ShownMs < 10*tidyEveryMs {
			kept, byClass[l.Class] = append(kept, l), append(byClass[l.Class], l.ShownMs)
		}
	}
	forgotten := map[api.Class]int64{}
	for class, times := range byClass {
		if excess := len(times) - mostLinks; excess > 0 {
			slices.Sort(times)
			forgotten[class] = times[excess-1] + tidyEveryMs
		}
	}
	s.Links = slices.DeleteFunc(kept, func(l Link) bool { return l.ShownMs+tidyEveryMs <= forgotten[l.Class] })
	if len(forgotten) > 0 {
		all := map[api.Class]int64{}
		maps.Copy(all, s.ForgottenMs)
		maps.Copy(all, forgotten)
		s.ForgottenMs = all
	}
}
