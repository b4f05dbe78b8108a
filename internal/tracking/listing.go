package tracking

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
)

// listing is a vessel that is shown.
type listing struct {
	gaussian.Point // its consensus
	id             ID
	vessel         *vessel
	members        []member
	linked         []ID // of the other vessels that are drawn with it
	rested         bool // its vessel is as the rules left it some seconds ago
}

// member is one of a vessel's strands, or one of its guests'.
type member struct {
	site, at        int32
	worth, discount float32 // as in scene.Source
	guest           bool    // and not of a piece of its hull, which is fused with the rest
}

// catalogue is the vessels that a step shows. Most are listed just as the memory has them, and so only when they are drawn.
type catalogue struct {
	shown  []placing          // in order of id
	joined map[int32]*listing // by place: those with guests, or with vessels that are merged into them
}

// catalogueOf returns the vessels that a memory shows. Only those at some places can be guests.
func catalogueOf(m *Memory, mayBeGuests []int32, mergers []*merger) catalogue {
	merged, guests := map[int32]bool{}, map[int32][]int32{}
	for _, merger := range mergers {
		for _, g := range merger.link {
			merged[g] = true
		}
	}
	for _, g := range mayBeGuests {
		if host := m.outlines[g].under; host != g && host != none && !merged[g] {
			guests[host] = append(guests[host], g)
		}
	}
	c := catalogue{make([]placing, 0, len(m.byID)), make(map[int32]*listing, len(guests))}
	for _, p := range m.byID {
		if p.shown && (len(merged) == 0 || !merged[p.place]) {
			c.shown = append(c.shown, p)
		}
	}
	for host, own := range guests {
		id := m.outlines[host].id
		for at, _ := findPlacing(c.shown, id); at < len(c.shown) && c.shown[at].id == id; at++ {
			if c.shown[at].place == host {
				c.shown[at].joined, c.joined[host] = true, m.listingWith(host, own)
			}
		}
	}
	for _, merger := range mergers {
		others := guests[merger.body]
		for _, g := range slices.Sorted(slices.Values(merger.link)) {
			if g != none && g != merger.body {
				others = append(append(others, g), guests[g]...)
			}
		}
		l := m.listingWith(merger.body, others)
		l.id, l.vessel, l.linked = merger.vessel.id, &merger.vessel, merger.others
		at, _ := findPlacing(c.shown, l.id)
		c.shown, c.joined[merger.body] = slices.Insert(c.shown, at, placing{id: l.id, place: merger.body, shown: true, joined: true}), l
	}
	return c
}

// list sets a listing to the vessel at some place, by itself.
func (m *Memory) list(l *listing, g int32) {
	o := &m.outlines[g]
	l.Point, l.id, l.vessel, l.members, l.linked, l.rested = o.Point, o.id, m.vessels[g], m.membersOf(g), nil, o.rested
}

// listingWith returns the listing of a vessel and some others. Its own members come first.
func (m *Memory) listingWith(g int32, others []int32) *listing {
	l := new(listing)
	m.list(l, g)
	for _, h := range others {
		for _, of := range m.membersOf(h) {
			of.guest = !m.vessels[h].isPieceOf(g)
			l.members = append(l.members, of)
		}
	}
	return l
}

// setListing sets a listing to one of the vessels that are shown.
func (s *Step) setListing(l *listing, p placing) {
	if p.joined {
		*l = *s.joined[p.place]
	} else {
		s.memory.list(l, p.place)
	}
}

// shownAs returns the vessel that is shown with some id, or nil.
func (s *Step) shownAs(id ID) *vessel {
	k, found := findPlacing(s.shown, id)
	switch {
	case !found:
		return nil
	case s.shown[k].joined:
		return s.joined[s.shown[k].place].vessel
	}
	return s.memory.vessels[s.shown[k].place]
}

// listMembers sorts a memory's strands by vessel, given glimpses of them.
func (m *Memory) listMembers(glimpses [][]glimpse) {
	vessels := len(m.vessels)
	ends := make([]int32, vessels+2)
	for _, ofSite := range glimpses {
		for k := range ofSite {
			ends[ofSite[k].vessel+2]++
		}
	}
	for g := range vessels {
		ends[g+2] += ends[g+1]
	}
	members := make([]member, ends[vessels+1])
	for number, ofSite := range glimpses {
		for k := range ofSite {
			seen := &ofSite[k]
			members[ends[seen.vessel+1]] = member{site: int32(number), at: int32(k), worth: seen.share.worth, discount: seen.share.discount}
			ends[seen.vessel+1]++
		}
	}
	m.members, m.memberEnds = members, ends
}

func (m *Memory) membersOf(g int32) []member {
	return slices.Clip(m.members[m.memberEnds[g]:m.memberEnds[g+1]])
}

func (v *vessel) isPieceOf(host int32) bool { return v.piece && v.host == host }
