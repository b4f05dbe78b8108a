package watch

import "coastpic/internal/tracking/radix"

// spot is where a track lies, and where its bytes are.
type spot struct {
	lat, lon   float64
	start, end int
}

// arrange returns the places of some spots, in the order of the leaves of a k-d tree, each a whole cluster but the last.
// It sorts them once along each axis, and each split keeps both orders.
func arrange(spots []spot) []radix.Item {
	byLat := radix.Order(len(spots), func(i int) uint64 { return radix.Float(spots[i].lat) })
	byLon := radix.Order(len(spots), func(i int) uint64 { return radix.Float(spots[i].lon) })
	tree{spots, make([]bool, len(spots)), make([]radix.Item, len(spots))}.split(byLat, byLon)
	return byLat
}

type tree struct {
	spots []spot
	upper []bool // by spot, in the split that is under way
	spare []radix.Item
}

func (t tree) split(byLat, byLon []radix.Item) {
	if len(byLat) <= tracksPerCluster {
		return
	}
	last, half := len(byLat)-1, max(1, len(byLat)/tracksPerCluster/2)*tracksPerCluster
	along, across := byLon, byLat
	if t.spots[byLat[last].Place].lat-t.spots[byLat[0].Place].lat > t.spots[byLon[last].Place].lon-t.spots[byLon[0].Place].lon {
		along, across = byLat, byLon
	}
	for k, item := range along {
		t.upper[item.Place] = k >= half
	}
	next := [2]int{0, half}
	for _, item := range across {
		side := 0
		if t.upper[item.Place] {
			side = 1
		}
		t.spare[next[side]] = item
		next[side]++
	}
	copy(across, t.spare)
	t.split(byLat[:half], byLon[:half])
	t.split(byLat[half:], byLon[half:])
}
