// Package nearby finds the things that lie near a point.
package nearby

import (
	"iter"
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

const (
	stripsPerDegree = 400 // about 280 m each
	// So that no crowd makes the work quadratic, the strips of a search share the first number of things, but each has the second.
	mostFound, leastOfStrip = 256, 24
	furthestM               = 3000
)

// Index holds numbered things in strips of latitude, and by longitude within each. That serves a
// harbour and an empty ocean alike. Add them all, then Sort, and then any goroutine may search.
type Index struct {
	entries []entry
	added   []entry
	order   []uint64
	strips  []int32 // the numbers of those that hold something, and then one beyond every latitude
	firsts  []int32 // beside strips: where each begins among the entries
}

type entry struct {
	lat, lon    float64
	strip, item int32
}

func stripOf(lat float64) int32 { return int32(math.Floor(max(-91, min(91, lat)) * stripsPerDegree)) }

// Reset empties the index.
func (x *Index) Reset() { x.added = x.added[:0] }

// Add puts a thing in the index.
func (x *Index) Add(p *gaussian.Point, item int32) {
	x.added = append(x.added, entry{p.Lat, p.Lon, stripOf(p.Lat), item})
}

// Sort makes the index ready to search.
func (x *Index) Sort() {
	x.entries = slices.Grow(x.entries[:0], len(x.added))[:len(x.added)]
	x.sort()
	x.strips, x.firsts = x.strips[:0], x.firsts[:0]
	for i := range x.entries {
		if i == 0 || x.entries[i].strip != x.entries[i-1].strip {
			x.strips, x.firsts = append(x.strips, x.entries[i].strip), append(x.firsts, int32(i))
		}
	}
	x.strips, x.firsts = append(x.strips, math.MaxInt32), append(x.firsts, int32(len(x.entries)))
}

// Within yields the things in a box that reaches so far to each side of a point. In a crowd it yields those nearest in longitude.
func (x *Index) Within(p *gaussian.Point, scale geo.Scale, eastM, northM float64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		width, height := min(eastM, furthestM)/scale.EastM, min(northM, furthestM)/scale.NorthM
		first, last := stripOf(p.Lat-height), stripOf(p.Lat+height)
		room := max(leastOfStrip, mostFound/int(max(1, last-first+1)))
		for k, _ := slices.BinarySearch(x.strips, first); x.strips[k] <= last; k++ {
			row := x.entries[x.firsts[k]:x.firsts[k+1]]
			if row = row[firstEastOf(row, p.Lon-width):]; len(row) > room && row[room].lon <= p.Lon+width {
				row = row[max(0, min(firstEastOf(row, p.Lon)-room/2, len(row)-room)):][:room]
			}
			for i := 0; i < len(row) && row[i].lon <= p.Lon+width; i++ {
				if math.Abs(row[i].lat-p.Lat) <= height && !yield(row[i].item) {
					return
				}
			}
		}
	}
}

func firstEastOf(row []entry, lon float64) int {
	low, high := 0, len(row)
	for low < high {
		if middle := (low + high) / 2; row[middle].lon < lon {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
