// Package lookup finds places by whole numbers, such as MMSIs and ids. A step fills several tables with its whole fleet, on one core,
// which takes a map four times as long.
package lookup

import (
	"math/bits"

	"coastpic/internal/tracking/prefetch"
)

// Table has a place for each of some keys. Make one with New.
type Table[K ~uint32 | ~uint64] struct {
	slots []slot[K] // a power of two, of which a third or more are free
	count int
}

type slot[K any] struct {
	key  K
	next int32 // the place after its own, so that 0 marks a free slot
}

// New returns a table that need not grow until it has so many keys.
func New[K ~uint32 | ~uint64](count int) *Table[K] {
	return &Table[K]{slots: make([]slot[K], 1<<bits.Len(uint(count+count/2+1)))}
}

func (t *Table[K]) homeOf(key K) int {
	const spreader = 0x9E3779B97F4A7C15
	return int(uint64(key)*spreader>>32) & (len(t.slots) - 1)
}

// Expect starts to fetch a key's slot.
func (t *Table[K]) Expect(key K) { prefetch.Value(&t.slots[t.homeOf(key)]) }

func (t *Table[K]) slotOf(key K) *slot[K] {
	k := t.homeOf(key)
	for t.slots[k].key != key && t.slots[k].next != 0 {
		k = (k + 1) & (len(t.slots) - 1)
	}
	return &t.slots[k]
}

// Get returns 0 and false for a key that the table lacks.
func (t *Table[K]) Get(key K) (place int, found bool) {
	next := t.slotOf(key).next
	return int(max(0, next-1)), next != 0
}

// Has reports whether a key has a place.
func (t *Table[K]) Has(key K) bool { return t.slotOf(key).next != 0 }

// Add puts a key in a table that serves as a set.
func (t *Table[K]) Add(key K) { t.Put(key, 0) }

// Put gives a key a place, which is not negative.
func (t *Table[K]) Put(key K, place int) {
	s := t.slotOf(key)
	if s.next == 0 {
		t.count++
	}
	if *s = (slot[K]{key, int32(place) + 1}); 3*t.count > 2*len(t.slots) {
		t.grow()
	}
}

func (t *Table[K]) grow() {
	old := t.slots
	t.slots = make([]slot[K], 2*len(old))
	for _, s := range old {
		if s.next != 0 {
			*t.slotOf(s.key) = s
		}
	}
}
