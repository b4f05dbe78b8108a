package tracking

import (
	"cmp"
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

// listings returns the vessels that are shown, in order of id. Each one's own members come first.
func (m *Memory) listings(mergers []*merger) []listing {
	merged, guests := map[int32]bool{}, map[int32][]int32{}
	for _, merger := range mergers {
		for _, g := range merger.link {
			merged[g] = true
		}
	}
	for g := range int32(len(m.outlines)) {
		if host := m.outlines[g].under; host != g && host != none && !merged[g] {
			guests[host] = append(guests[host], g)
		}
	}
	list := func(g int32, guests []int32) listing {
		o := &m.outlines[g]
		l := listing{Point: o.Point, id: o.id, vessel: m.vessels[g], members: m.membersOf(g), rested: o.rested}
		for _, h := range guests {
			for _, of := range m.membersOf(h) {
				of.guest = !m.vessels[h].isPieceOf(g)
				l.members = append(l.members, of)
			}
		}
		return l
	}
	shown := make([]listing, 0, len(m.byID))
	for _, p := range m.byID {
		if m.outlines[p.place].under == p.place && !merged[p.place] {
			shown = append(shown, list(p.place, guests[p.place]))
		}
	}
	for _, merger := range mergers {
		others := guests[merger.body]
		for _, g := range slices.Sorted(slices.Values(merger.link)) {
			if g != none && g != merger.body {
				others = append(append(others, g), guests[g]...)
			}
		}
		l := list(merger.body, others)
		l.id, l.vessel, l.linked = merger.vessel.id, &merger.vessel, merger.others
		at, _ := findListing(shown, l.id)
		shown = slices.Insert(shown, at, l)
	}
	return shown
}

func findListing(shown []listing, id ID) (int, bool) {
	return slices.BinarySearchFunc(shown, id, func(l listing, id ID) int { return cmp.Compare(l.id, id) })
}

// listingOf returns the one with some id, or nil.
func (s *Step) listingOf(id ID) *listing {
	if k, found := findListing(s.shown, id); found {
		return &s.shown[k]
	}
	return nil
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
