package state

import (
	"slices"

	"coastpic/internal/tracking/radix"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/trackid"
)

// Placing is where the vessel with some id is in a memory.
type Placing struct {
	ID     trackid.ID
	Place  int32
	Shown  bool
	Joined bool // only in a catalogue, which says what that is
	// KeepsS is for how many more seconds its portrait, or the lack of one, stands.
	KeepsS   uint8
	Portrait *Portrait
}

func (p Placing) precedes(other Placing) bool {
	return p.ID < other.ID || p.ID == other.ID && p.Place < other.Place
}

// OrderIDs lists a memory's ids: those of the vessels at some places, which are in order, and those of an earlier list that still hold.
func (m *Memory) OrderIDs(changed []int32, earlier []Placing, holds func(place int32) bool) {
	m.ByID = make([]Placing, 0, len(m.Outlines))
	keepUntil := func(next Placing) {
		for ; len(earlier) > 0 && earlier[0].precedes(next); earlier = earlier[1:] {
			if holds(earlier[0].Place) {
				m.ByID = append(m.ByID, earlier[0])
			}
		}
	}
	for _, item := range radix.Order(len(changed), func(k int) uint64 { return uint64(m.Outlines[changed[k]].ID) }) {
		if g := changed[item.Place]; item.Key != 0 {
			next := Placing{ID: trackid.ID(item.Key), Place: g, Shown: m.Outlines[g].Under == g}
			keepUntil(next)
			m.ByID = append(m.ByID, next)
		}
	}
	keepUntil(Placing{ID: ^trackid.ID(0)})
}

// OrderAllIDs is OrderIDs with no earlier list.
func (m *Memory) OrderAllIDs() {
	all := make([]int32, len(m.Outlines))
	for g := range all {
		all[g] = int32(g)
	}
	m.OrderIDs(all, nil, nil)
}

// FindPlacing returns where the first with some id is in a list, or would be.
func FindPlacing(list []Placing, id trackid.ID) (int, bool) {
	low, high := 0, len(list)
	for low < high {
		if middle := (low + high) / 2; list[middle].ID < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(list) && list[low].ID == id
}

// PlaceOf returns the place of the vessel with some id, or none.
func (m *Memory) PlaceOf(id trackid.ID) int32 {
	if k, found := FindPlacing(m.ByID, id); found {
		return m.ByID[k].Place
	}
	return scene.None
}

// Occupied returns some places, without those that are none.
func Occupied(places []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(places), func(g int32) bool { return g == scene.None })
}
