package draw

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/naming"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// listing is a vessel that is shown.
type listing struct {
	gaussian.Point // its consensus
	id             trackid.ID
	vessel         *state.Vessel
	members        []state.Member
	linked         []trackid.ID // of the other vessels that are drawn with it
	rested         bool         // its vessel is as the rules left it some seconds ago
}

// catalogue is the vessels that a step shows. Most are listed just as the memory has them, and so only when they are drawn.
type catalogue struct {
	shown  []state.Placing    // in order of id
	joined map[int32]*listing // by place: those with guests, or with vessels that are merged into them
}

// catalogueOf returns the vessels that a memory shows. Only those at some places can be guests.
func catalogueOf(m *state.Memory, mayBeGuests []int32, mergers []*naming.Merger) catalogue {
	merged, guests := map[int32]bool{}, map[int32][]int32{}
	for _, merger := range mergers {
		for _, g := range merger.Link {
			merged[g] = true
		}
	}
	for _, g := range mayBeGuests {
		if host := m.Outlines[g].Under; host != g && host != scene.None && !merged[g] {
			guests[host] = append(guests[host], g)
		}
	}
	c := catalogue{make([]state.Placing, 0, len(m.ByID)), make(map[int32]*listing, len(guests))}
	for _, p := range m.ByID {
		if p.Shown && (len(merged) == 0 || !merged[p.Place]) {
			c.shown = append(c.shown, p)
		}
	}
	for host, own := range guests {
		id := m.Outlines[host].ID
		for at, _ := state.FindPlacing(c.shown, id); at < len(c.shown) && c.shown[at].ID == id; at++ {
			if c.shown[at].Place == host {
				c.shown[at].Joined, c.joined[host] = true, listingWith(m, host, own)
			}
		}
	}
	for _, merger := range mergers {
		others := guests[merger.Body]
		for _, g := range slices.Sorted(slices.Values(merger.Link)) {
			if g != scene.None && g != merger.Body {
				others = append(append(others, g), guests[g]...)
			}
		}
		l := listingWith(m, merger.Body, others)
		l.id, l.vessel, l.linked = merger.Vessel.ID, &merger.Vessel, merger.Others
		at, _ := state.FindPlacing(c.shown, l.id)
		c.shown, c.joined[merger.Body] = slices.Insert(c.shown, at, state.Placing{ID: l.id, Place: merger.Body, Shown: true, Joined: true}), l
	}
	return c
}

// listAlone sets a listing to the vessel at some place, by itself.
func listAlone(m *state.Memory, l *listing, g int32) {
	o := &m.Outlines[g]
	l.Point, l.id, l.vessel, l.members, l.linked, l.rested = o.Point, o.ID, m.Vessels[g], m.MembersOf(g), nil, o.Rested
}

// listingWith returns the listing of a vessel and some others. Its own members come first.
func listingWith(m *state.Memory, g int32, others []int32) *listing {
	l := new(listing)
	listAlone(m, l, g)
	for _, h := range others {
		for _, of := range m.MembersOf(h) {
			of.Guest = !isPieceOf(m.Vessels[h], g)
			l.members = append(l.members, of)
		}
	}
	return l
}

// setListing sets a listing to one of the vessels that are shown.
func (s *Step) setListing(l *listing, p state.Placing) {
	if p.Joined {
		*l = *s.joined[p.Place]
	} else {
		listAlone(s.memory, l, p.Place)
	}
}

// shownAs returns the vessel that is shown with some id, or nil.
func (s *Step) shownAs(id trackid.ID) *state.Vessel {
	k, found := state.FindPlacing(s.shown, id)
	switch {
	case !found:
		return nil
	case s.shown[k].Joined:
		return s.joined[s.shown[k].Place].vessel
	}
	return s.memory.Vessels[s.shown[k].Place]
}

func isPieceOf(v *state.Vessel, host int32) bool { return v.Piece && v.Host == host }
