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
	entries    []entry
	added      []entry
	order      []uint64
	firstStrip int32
	rowFrom    []int32 // by strip, from the first that holds something: the first row in it or north of it
	rows       []row   // one for each strip that holds something, and then one beyond every latitude
	firsts     []int32 // the rows' parts: where each begins among the entries
}

// row is the entries of one strip. It is divided evenly by longitude, so that a search begins within an entry or two of its place.
type row struct {
	west, perDegree float64
	strip           int32
	first, parts    int32 // among the index's firsts, which then has one more for the row's end
}

// partOf never falls as the longitude rises.
func (r *row) partOf(lon float64) int32 {
	switch along := (lon - r.west) * r.perDegree; {
	case along >= float64(r.parts):
		return r.first + r.parts - 1
	case along > 0:
		return r.first + int32(along)
	}
	return r.first
}

type entry struct {
	lat, lon    float64
	strip, item int32
}

func stripOf(lat float64) int32 { return int32(math.Floor(max(-91, min(91, lat)) * stripsPerDegree)) }

// Reset empties the index.
func (x *Index) Reset() { x.added = x.added[:0] }

// Add puts a thing in the index, unless its place is no number.
func (x *Index) Add(p *gaussian.Point, item int32) {
	if !math.IsNaN(p.Lat + p.Lon) {
		x.added = append(x.added, entry{p.Lat, p.Lon, stripOf(p.Lat), item})
	}
}

// Sort makes the index ready to search.
func (x *Index) Sort() {
	x.entries = slices.Grow(x.entries[:0], len(x.added))[:len(x.added)]
	x.sort()
	x.rowFrom, x.rows, x.firsts = x.rowFrom[:0], x.rows[:0], x.firsts[:0]
	for first, end := 0, 1; first < len(x.entries); end++ {
		if end == len(x.entries) || x.entries[end].strip != x.entries[first].strip {
			x.addRow(first, end)
			first = end
		}
	}
	x.rowFrom, x.rows = append(x.rowFrom, int32(len(x.rows))), append(x.rows, row{strip: math.MaxInt32})
}

func (x *Index) addRow(first, end int) {
	const partsPerEntry = 2
	entries := x.entries[first:end]
	r := row{west: entries[0].lon, strip: entries[0].strip, first: int32(len(x.firsts)), parts: int32(partsPerEntry * len(entries))}
	r.perDegree = float64(r.parts) / (entries[len(entries)-1].lon - r.west)
	x.firsts = append(x.firsts, make([]int32, r.parts+1)...)
	for k := range entries {
		x.firsts[r.partOf(entries[k].lon)+1]++
	}
	for part, before := r.first, int32(first); part <= r.first+r.parts; part++ {
		before += x.firsts[part]
		x.firsts[part] = before
	}
	for x.firstStrip = x.entries[0].strip; len(x.rowFrom) <= int(r.strip-x.firstStrip); {
		x.rowFrom = append(x.rowFrom, int32(len(x.rows)))
	}
	x.rows = append(x.rows, r)
}

// Within yields the things in a box that reaches so far to each side of a point. In a crowd it yields those nearest in longitude.
func (x *Index) Within(p *gaussian.Point, scale geo.Scale, eastM, northM float64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		width, height := min(eastM, furthestM)/scale.EastM, min(northM, furthestM)/scale.NorthM
		first, last := stripOf(p.Lat-height), stripOf(p.Lat+height)
		for k := x.rowFrom[max(0, min(int(first)-int(x.firstStrip), len(x.rowFrom)-1))]; x.rows[k].strip <= last; k++ {
			found := x.from(&x.rows[k], p.Lon, width, last-first+1)
			for i := 0; i < len(found) && found[i].lon <= p.Lon+width; i++ {
				if math.Abs(found[i].lat-p.Lat) <= height && !yield(found[i].item) {
					return
				}
			}
		}
	}
}

// from returns a row's entries from some way west of a longitude on, as far as a search of so many strips has room for them.
func (x *Index) from(r *row, lon, width float64, strips int32) []entry {
	first := x.firstEastOf(r, lon-width)
	found := x.entries[first:x.firsts[r.first+r.parts]]
	if len(found) <= leastOfStrip || found[leastOfStrip].lon > lon+width {
		return found
	}
	room := max(leastOfStrip, mostFound/int(max(1, strips)))
	if len(found) > room && found[room].lon <= lon+width {
		return found[max(0, min(int(x.firstEastOf(r, lon)-first)-room/2, len(found)-room)):][:room]
	}
	return found
}

func (x *Index) firstEastOf(r *row, lon float64) int32 {
	part := r.partOf(lon)
	low, high := x.firsts[part], x.firsts[part+1]
	for low < high {
		if middle := (low + high) >> 1; x.entries[middle].lon < lon {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
