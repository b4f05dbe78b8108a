package nearby

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"coastpic/internal/tracking/radix"
)

// sort sets the entries to what has been added, in order of strip, then of longitude, and then as they were added. To count by all
// the bits of both takes ten passes. So they are counted into cells, of which few hold two, and only those are compared.
func (x *Index) sort() {
	const fewestCounted = 32
	if len(x.added) < fewestCounted {
		copy(x.entries, x.added)
		slices.SortStableFunc(x.entries, entry.compare)
		return
	}
	cells, count := cellsOf(x.added), len(x.added)
	x.order = slices.Grow(x.order[:0], 2*count)[:2*count]
	order, spare := x.order[:count], x.order[count:]
	for k := range x.added {
		order[k] = cells.of(&x.added[k])<<32 | uint64(k)
	}
	for shift := 32; shift < 32+cells.bits; shift += digitBits {
		deal(spare, order, shift)
		order, spare = spare, order
	}
	for k, item := range order {
		x.entries[k] = x.added[uint32(item)]
	}
	for first, end := 0, 1; end <= count; end++ {
		if end < count && order[end]>>32 == order[first]>>32 {
			continue
		}
		if end-first > 1 {
			slices.SortStableFunc(x.entries[first:end], entry.compare)
		}
		first = end
	}
}

func (a entry) compare(b entry) int {
	return cmp.Or(cmp.Compare(a.strip, b.strip), cmp.Compare(radix.Float(a.lon), radix.Float(b.lon)))
}

// cells divides some strips evenly, and numbers the parts in order.
type cells struct {
	firstStrip      int32
	west, perDegree float64
	lonBits, bits   int
}

func cellsOf(entries []entry) cells {
	const spareBits = 10 // since most things lie in a few crowds
	first, last, west, east := int32(math.MaxInt32), int32(math.MinInt32), math.Inf(1), math.Inf(-1)
	for k := range entries {
		e := &entries[k]
		first, last = min(first, e.strip), max(last, e.strip)
		if e.lon < west {
			west = e.lon
		}
		if e.lon > east {
			east = e.lon
		}
	}
	stripBits := bits.Len32(uint32(last - first))
	c := cells{firstStrip: first, west: west, bits: min(32, max(stripBits, bits.Len(uint(len(entries))))+spareBits)}
	c.lonBits = c.bits - stripBits
	c.perDegree = float64(uint64(1)<<c.lonBits) / (east - west)
	return c
}

// of returns an entry's cell.
func (c *cells) of(e *entry) uint64 {
	cell := uint64(uint32(e.strip-c.firstStrip)) << c.lonBits
	switch along, last := (e.lon-c.west)*c.perDegree, uint64(1)<<c.lonBits-1; {
	case along >= float64(last):
		return cell | last
	case along > 0:
		return cell | uint64(int64(along))
	}
	return cell
}

const digitBits = 8

// deal is a counting sort by one digit.
func deal(to, from []uint64, shift int) {
	var next [1 << digitBits]int32
	for _, item := range from {
		next[byte(item>>(shift&63))]++
	}
	first := int32(0)
	for digit, count := range next {
		next[digit], first = first, first+count
	}
	for _, item := range from {
		at := &next[byte(item>>(shift&63))]
		to[*at] = item
		*at++
	}
}
