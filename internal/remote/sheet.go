package remote

import (
	"cmp"
	"iter"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/parallel"
)

// Company is what else a second's pictures show.
type Company struct {
	// Live are the tracker's tracks, those that a neighbour shows too.
	Live iter.Seq[*api.Track]
	// LiveFixes are those of the final, or of the one that a live step has read.
	LiveFixes LiveFixes
	// ListedMs is the newest second whose live fixes the other sectors have read by that final.
	ListedMs int64
	Titles   Titles
	// Marked are the MMSIs whose tracks Mark may change.
	Marked iter.Seq[uint32]
	Mark   Mark
}

// Mark changes a remote track. It is given the ids of the live tracks, shown or ended, that have its MMSI and are not of its vessel.
type Mark func(t *api.Track, namesakes []string)

// Sheet is a sector's remote tracks at one second. Its methods are safe on any goroutine. A nil one has none.
type Sheet struct {
	register *Register
	timeMs   int64
	view     View
	drawings []*drawing // beside the register's blocks

	// apart has the MMSIs whose tracks are not as their blocks have them, and parted is true at the places of those blocks.
	apart  map[uint32]*namesakes
	parted []bool
	extra  []*vessel         // their tracks, in order of id
	inUse  map[string]uint32 // the live tracks' MMSIs, by id
}

// SheetAt returns the tracks of the second that the register is of, or nil if there are none.
func (r *Register) SheetAt(timeMs int64, view View, company Company) *Sheet {
	blocks := r.all()
	if len(blocks) == 0 {
		return nil
	}
	s := &Sheet{register: r, timeMs: timeMs, view: view, inUse: map[string]uint32{}}
	s.drawings, s.parted = make([]*drawing, len(blocks)), make([]bool, len(blocks))
	parallel.Each(len(blocks), 256, func(i int) { s.drawings[i] = blocks[i].drawnAt(timeMs, view) })
	here, wanted := map[uint32]LiveFixes{}, slices.Collect(company.Marked)
	for live := range company.Live {
		if s.inUse[live.ID], wanted = live.MMSI, append(wanted, MMSIOf(live.ID), live.MMSI); live.MMSI != 0 {
			here[live.MMSI] = append(here[live.MMSI], liveFixOf(live, timeMs))
		}
	}
	for _, l := range company.LiveFixes {
		wanted = append(wanted, l.MMSI)
	}
	slices.Sort(wanted)
	wanted = slices.Compact(wanted)
	sorted := make([]*namesakes, len(wanted))
	parallel.Each(len(wanted), 256, func(i int) {
		if late := s.lateVessels(wanted[i]); len(late) > 0 {
			sorted[i] = sortOut(late, company.LiveFixes.of(wanted[i]), here[wanted[i]], view)
			sorted[i].name(wanted[i], timeMs, s.inUse, company.Titles)
		}
	})
	s.apart = make(map[uint32]*namesakes, len(company.LiveFixes))
	for i, n := range sorted {
		if n != nil {
			s.setApart(wanted[i], n, &company)
		}
	}
	slices.SortFunc(s.extra, func(a, b *vessel) int { return cmp.Compare(a.ID, b.ID) })
	return s
}

// lateVessels returns those of an MMSI's late fixes, in any waters. They must not be changed.
func (s *Sheet) lateVessels(mmsi uint32) []vessel {
	if place, found := s.register.find(mmsi); found && mmsi != 0 {
		return s.drawings[place].vesselsOf(mmsi)
	}
	return nil
}

func (s *Sheet) setApart(mmsi uint32, n *namesakes, company *Company) {
	place, _ := s.register.find(mmsi)
	s.apart[mmsi], s.parted[place] = n, true
	for i := range n.vessels {
		if n.vessels[i].here {
			continue
		}
		v := n.drawn(&n.vessels[i], s.timeMs)
		if !s.view.holds(v.Lat, v.Lon) {
			// Until the sector that it is drawn in has its live fix, that one may still be drawing it here.
			if l := n.vessels[i].live; !n.vessels[i].isLedLive() || !l.Own || l.StateMs <= company.ListedMs {
				continue
			}
			v.region, v.Flags = s.view.layout.RegionAt(s.view.sector, v.Lat, v.Lon), v.Flags|api.Border
		}
		company.Mark(&v.Track, s.identify(&v.Track, n, i))
		s.extra = append(s.extra, new(v))
	}
}

// identify says on a track which of some namesakes it is, and returns the ids of the others' live tracks.
func (s *Sheet) identify(t *api.Track, n *namesakes, vessel int) (others []string) {
	if t.ID, t.Was = n.vessels[vessel].id, n.formerIDs(vessel, t.MMSI, s.timeMs, s.inUse); n.conflicts(s.timeMs) {
		t.Flags |= api.MMSIConflict
	}
	for _, track := range n.tracks {
		if track.vessel != vessel {
			others = append(others, track.ID)
		}
	}
	return others
}

// Join gives a live track the late fixes of its vessel as sources without weight, the ids that it had while it was remote, and the flag
// if it has a remote namesake. It changes nothing that the track points to.
func (s *Sheet) Join(live *api.Track) {
	if s == nil || s.apart[live.MMSI] == nil {
		return
	}
	n := s.apart[live.MMSI]
	// At a border it may be shown under another id than the tracker's, which it then lists.
	k := slices.IndexFunc(n.tracks, func(t dealt) bool { return t.here && (t.ID == live.ID || slices.Contains(live.Was, t.ID)) })
	if k < 0 {
		return
	}
	own := n.tracks[k].vessel
	if (own < 0 || len(n.vessels) > 1) && live.Flags&api.Dark == 0 {
		live.Flags |= api.MMSIConflict
	}
	if own < 0 {
		return
	}
	live.Sources = n.vessels[own].withLateSources(live.Sources)
	for _, id := range n.formerIDs(own, live.MMSI, s.timeMs, s.inUse) {
		if id != live.ID && !slices.Contains(live.Was, id) {
			live.Was = append(slices.Clip(live.Was), id)
		}
	}
}

// IDFor returns the id of the vessel that the sector shows, and that a new live track at some second is of, or "".
// It leaves out the live fixes of the newest tracks, since that one may be among them in a final and not in a live step.
func (r *Register) IDFor(live *api.Track, timeMs int64, view View, known LiveFixes) string {
	late := r.vesselsAt(live.MMSI, timeMs, view)
	if len(late) == 0 {
		return ""
	}
	known = slices.DeleteFunc(slices.Clone(known.of(live.MMSI)), func(l *LiveFix) bool { return timeMs-l.FirstMs <= listedWithinMs })
	n := sortOut(late, known, nil, view)
	n.name(live.MMSI, timeMs, nil, nil)
	before, track := slices.Clone(n.vessels), dealt{&LiveFix{Lat: live.Lat, Lon: live.Lon, StateMs: timeMs, SeenMs: timeMs}, true, -1}
	if n.deal(&track, len(late), false); track.vessel >= 0 {
		if v := n.drawn(&before[track.vessel], timeMs); view.holds(v.Lat, v.Lon) {
			return before[track.vessel].id
		}
	}
	return ""
}
