package alerts

import (
	"math/bits"

	"coastpic/internal/tracking/prefetch"
)

// numbers gives a place for each of some MMSIs. A step fills two with the whole fleet, which takes a map four times as long.
type numbers []struct {
	mmsi  uint32 // 0 in a slot that is free
	place int32
}

// newNumbers has room for so many.
func newNumbers(count int) numbers { return make(numbers, 1<<bits.Len(uint(count+count/2))) }

func (n numbers) homeOf(mmsi uint32) int {
	const spreader = 0x9E3779B97F4A7C15
	return int(uint64(mmsi)*spreader>>32) & (len(n) - 1)
}

// expect starts to fetch an MMSI's slot.
func (n numbers) expect(mmsi uint32) { prefetch.Value(&n[n.homeOf(mmsi)]) }

func (n numbers) slotOf(mmsi uint32) int {
	k := n.homeOf(mmsi)
	for n[k].mmsi != mmsi && n[k].mmsi != 0 {
		k = (k + 1) & (len(n) - 1)
	}
	return k
}

// get returns 0 and false for an MMSI that it lacks.
func (n numbers) get(mmsi uint32) (place int, found bool) {
	slot := n[n.slotOf(mmsi)]
	return int(slot.place), slot.mmsi != 0
}

// put takes an MMSI that is not 0.
func (n numbers) put(mmsi uint32, place int) {
	slot := &n[n.slotOf(mmsi)]
	slot.mmsi, slot.place = mmsi, int32(place)
}
