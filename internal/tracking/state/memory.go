package state

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
)

// Memory is all that carries over from one second to the next.
type Memory struct {
	TimeMs      int64
	Sites       local.Sites
	Vessels     []*Vessel // which memories share while they rest
	Outlines    []Outline // beside those
	ByID        []Placing
	Members     []Member // vessel by vessel
	memberEnds  []int32  // where each vessel's begin and end among those
	Gone        []Gone   // oldest first
	Gaps        []Gap
	Handings    []Handing // oldest first
	MostVessels int       // that it has ever had at once
	Knowledge   Knowledge // empty in a live memory that relies on the final's

	Distrusted []Distrust
}

// Member is one of a vessel's local tracks, or one of its guests'.
type Member struct {
	Site, At        int32
	Worth, Discount float32 // as in scene.Source
	Guest           bool    // and not of a piece of its hull, which is fused with the rest
}

// OrEmpty returns a memory, or an empty one for nil.
func OrEmpty(m *Memory) *Memory { return cmp.Or(m, new(Memory)) }

// Where returns the places of the vessels that pass a test, which runs on all the cores. Each vessel is a miss of the cache,
// so a serial pass that concerns only a few finds them with this.
func Where(vessels []Vessel, wanted func(v *Vessel, g int32) bool) []int32 {
	return parallel.Gather(len(vessels), Grain, func(found []int32, g int) []int32 {
		if wanted(&vessels[g], int32(g)) {
			return append(found, int32(g))
		}
		return found
	})
}

// EachOf calls work for each vessel, passive or not, on all the cores.
func EachOf(vessels []Vessel, work func(v *Vessel, g int32)) {
	parallel.Each(len(vessels), Grain, func(g int) { work(&vessels[g], int32(g)) })
}

// Room returns how many entries each of a memory's lists of missing or doubted vessels may have.
func (m *Memory) Room() int {
	const spare = 25_000
	return spare + 2*m.MostVessels
}

// ListMembers sorts a memory's local tracks by vessel, given glimpses of them.
func (m *Memory) ListMembers(glimpses [][]Glimpse) {
	vessels := len(m.Vessels)
	ends := make([]int32, vessels+2)
	for _, ofSite := range glimpses {
		for k := range ofSite {
			ends[ofSite[k].Vessel+2]++
		}
	}
	for g := range vessels {
		ends[g+2] += ends[g+1]
	}
	members := make([]Member, ends[vessels+1])
	for number, ofSite := range glimpses {
		for k := range ofSite {
			seen := &ofSite[k]
			members[ends[seen.Vessel+1]] = Member{Site: int32(number), At: int32(k), Worth: seen.Share.Worth, Discount: seen.Share.Discount}
			ends[seen.Vessel+1]++
		}
	}
	m.Members, m.memberEnds = members, ends
}

// MembersOf returns the local tracks of the vessel at some place.
func (m *Memory) MembersOf(g int32) []Member {
	return slices.Clip(m.Members[m.memberEnds[g]:m.memberEnds[g+1]])
}

// Track returns the local track that a member stands for.
func (m *Memory) Track(of Member) *local.Track { return &m.Sites[of.Site].Tracks[of.At] }
