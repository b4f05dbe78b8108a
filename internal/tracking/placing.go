package tracking

import (
	"slices"

	"coastpic/internal/tracking/radix"
)

// placing is where the vessel with some id is in a memory.
type placing struct {
	id     ID
	place  int32
	shown  bool
	joined bool // only in a catalogue, which says what that is
	// keepsS is for how many more seconds its portrait, or the lack of one, stands.
	keepsS   uint8
	portrait *portrait
}

func (p placing) precedes(other placing) bool {
	return p.id < other.id || p.id == other.id && p.place < other.place
}

// orderIDs lists a memory's ids: those of the vessels at some places, which are in order, and those of an earlier list that still hold.
func (m *Memory) orderIDs(changed []int32, earlier []placing, holds func(place int32) bool) {
	m.byID = make([]placing, 0, len(m.outlines))
	keepUntil := func(next placing) {
		for ; len(earlier) > 0 && earlier[0].precedes(next); earlier = earlier[1:] {
			if holds(earlier[0].place) {
				m.byID = append(m.byID, earlier[0])
			}
		}
	}
	for _, item := range radix.Order(len(changed), func(k int) uint64 { return uint64(m.outlines[changed[k]].id) }) {
		if g := changed[item.Place]; item.Key != 0 {
			next := placing{id: ID(item.Key), place: g, shown: m.outlines[g].under == g}
			keepUntil(next)
			m.byID = append(m.byID, next)
		}
	}
	keepUntil(placing{id: ^ID(0)})
}

// orderAllIDs is orderIDs with no earlier list.
func (m *Memory) orderAllIDs() {
	all := make([]int32, len(m.outlines))
	for g := range all {
		all[g] = int32(g)
	}
	m.orderIDs(all, nil, nil)
}

// findPlacing returns where the first with some id is in a list, or would be.
func findPlacing(list []placing, id ID) (int, bool) {
	low, high := 0, len(list)
	for low < high {
		if middle := (low + high) / 2; list[middle].id < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(list) && list[low].id == id
}

// placeOf returns the place of the vessel with some id, or none.
func (m *Memory) placeOf(id ID) int32 {
	if k, found := findPlacing(m.byID, id); found {
		return m.byID[k].place
	}
	return none
}

// occupied returns some places, without those that are none.
func occupied(places []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(places), func(g int32) bool { return g == none })
}
