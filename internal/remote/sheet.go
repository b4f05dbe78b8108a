package remote

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/parallel"
)

// Company is what else a second's pictures show.
type Company struct {
	// Live are the tracker's tracks, those that a neighbour shows too.
	Live iter.Seq[*api.Track]
	// Abroad are the MMSIs that other sectors have live.
	Abroad iter.Seq[uint32]
	// Marked are those whose tracks Mark may change.
	Marked iter.Seq[uint32]
	Mark   func(*api.Track)
}

// Sheet is a sector's remote tracks at one second. Its methods are safe on any goroutine. A nil one has none.
type Sheet struct {
	register *Register
	timeMs   int64
	view     View
	drawings []*drawing // beside the register's blocks

	// apart has the MMSIs whose tracks are not as their blocks have them, and parted is true at the places of those blocks.
	apart  map[uint32]*namesakes
	parted []bool
	extra  []vessel // their tracks, in order of id
}

// namesakes are the vessels of one MMSI, and how the company bears on each.
type namesakes struct {
	vessels        []vessel
	hidden, idUsed uint16 // by place
	conflicting    bool
}

// SheetAt returns the tracks of the second that the register is of, or nil if there are none.
func (r *Register) SheetAt(timeMs int64, view View, company Company) *Sheet {
	blocks := r.all()
	if len(blocks) == 0 {
		return nil
	}
	s := &Sheet{register: r, timeMs: timeMs, view: view, apart: map[uint32]*namesakes{}}
	s.drawings, s.parted = make([]*drawing, len(blocks)), make([]bool, len(blocks))
	parallel.Each(len(blocks), 256, func(i int) { s.drawings[i] = blocks[i].drawnAt(timeMs, view) })
	for live := range company.Live {
		s.meet(live)
	}
	for mmsi := range company.Abroad {
		n := s.setApart(mmsi)
		for i := range n.all() {
			if v := &n.vessels[i]; view.isLeft(&v.State, v.BoundM, v.BoundM) {
				n.hidden |= 1 << i
			}
		}
	}
	for mmsi := range company.Marked {
		s.setApart(mmsi)
	}
	for n := range maps.Values(s.apart) {
		s.extra = n.appendShown(s.extra, view, company.Mark)
	}
	slices.SortFunc(s.extra, func(a, b vessel) int { return cmp.Compare(a.ID, b.ID) })
	return s
}

// setApart returns nil if no vessel has the MMSI.
func (s *Sheet) setApart(mmsi uint32) *namesakes {
	if mmsi == 0 {
		return nil
	}
	n := s.apart[mmsi]
	if n != nil {
		return n
	}
	place, found := s.register.find(mmsi)
	if !found {
		return nil
	}
	if vessels := s.drawings[place].vesselsOf(mmsi); len(vessels) > 0 {
		n = &namesakes{vessels: vessels}
		s.apart[mmsi], s.parted[place] = n, true
	}
	return n
}

func (n *namesakes) all() []vessel {
	if n == nil {
		return nil
	}
	return n.vessels
}

// meet notes what a live track means for the remote ones: it may be one of them, or have its MMSI or its id.
func (s *Sheet) meet(live *api.Track) {
	n, hosts := s.setApart(live.MMSI), false
	for i := range n.all() {
		if n.vessels[i].isIn(live, s.timeMs) {
			n.hidden, hosts = n.hidden|1<<i, true
		}
	}
	if n != nil && !hosts && live.Flags&api.Dark == 0 {
		n.conflicting = true
	}
	n = s.setApart(MMSIOf(live.ID))
	for i := range n.all() {
		if n.vessels[i].ID == live.ID {
			n.idUsed |= 1 << i
		}
	}
}

func (n *namesakes) appendShown(shown []vessel, view View, mark func(*api.Track)) []vessel {
	for i, v := range n.vessels {
		if n.hidden>>i&1 == 1 || !view.holds(v.Lat, v.Lon) {
			continue
		}
		if n.idUsed>>i&1 == 1 {
			v.ID = idOf(v.MMSI, mostSeats+v.lead.seat)
		}
		if n.conflicting {
			v.Flags |= api.MMSIConflict
		}
		mark(&v.Track)
		shown = append(shown, v)
	}
	return shown
}

// Join gives a live track the late fixes of its vessel as sources without weight, and the id that it has while it is remote.
// It changes nothing that the track points to.
func (s *Sheet) Join(live *api.Track) {
	if s == nil || live.MMSI == 0 {
		return
	}
	n := s.apart[live.MMSI]
	for i := range n.all() {
		v := &n.vessels[i]
		if !v.isIn(live, s.timeMs) {
			continue
		}
		for _, source := range v.Sources {
			isSame := func(other api.Source) bool { return other.Site == source.Site && other.Label == source.Label }
			if source.Weight = 0; !slices.ContainsFunc(live.Sources, isSame) {
				live.Sources = append(slices.Clip(live.Sources), source)
			}
		}
		if n.idUsed>>i&1 == 0 && live.ID != v.ID && !slices.Contains(live.Was, v.ID) {
			live.Was = append(slices.Clip(live.Was), v.ID)
		}
	}
}

// IDFor returns the id of the vessel that the sector shows, and that a live track at some second is of, or "".
// If no vessel has its MMSI, it says so, and returns the id that the first would get.
func (r *Register) IDFor(live *api.Track, timeMs int64, view View) (id string, unheardOf bool) {
	var vessels []vessel
	if place, found := r.find(live.MMSI); found {
		vessels = r.blocks[place].drawnAt(timeMs, view).vesselsOf(live.MMSI)
	}
	for i := range vessels {
		if v := &vessels[i]; v.isIn(live, timeMs) && view.holds(v.Lat, v.Lon) {
			return v.ID, false
		}
	}
	if len(vessels) > 0 || live.MMSI == 0 {
		return "", false
	}
	return idOf(live.MMSI, 0), true
}
