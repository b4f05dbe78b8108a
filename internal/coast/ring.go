package coast

import (
	"math/bits"
	"slices"

	"coastpic/internal/tracking/geo"
)

// Ring is a polygon, which may cross the antimeridian. Its edges are straight in latitude and longitude.
type Ring struct {
	Bounds Bounds
	// corners have their longitudes measured from the first one's, and none is the same as the next.
	corners  [][2]float64
	meridian float64
	// boxes are a binary tree over the edges, so that a question about one place reads only those near it. The first holds them
	// all, and the halves of box k are 2k+1 and 2k+2.
	boxes []box
}

type box struct{ west, south, east, north float64 }

func (e edge) box() box {
	return box{min(e.from[0], e.to[0]), min(e.from[1], e.to[1]), max(e.from[0], e.to[0]), max(e.from[1], e.to[1])}
}

func (a *box) meets(b *box) bool {
	return a.west <= b.east && b.west <= a.east && a.south <= b.north && b.south <= a.north
}

// run is some edges in a row, and the place of their box.
type run struct{ place, first, end int }

func (r *Ring) whole() run { return run{0, 0, len(r.corners)} }

func (u run) halves() (run, run) {
	middle := (u.first + u.end) / 2
	return run{2*u.place + 1, u.first, middle}, run{2*u.place + 2, middle, u.end}
}

func (u run) isOneEdge() bool { return u.end-u.first == 1 }

func (r *Ring) enclose(u run) box {
	if u.isOneEdge() {
		r.boxes[u.place] = r.edge(u.first).box()
	} else {
		one, other := u.halves()
		a, b := r.enclose(one), r.enclose(other)
		r.boxes[u.place] = box{min(a.west, b.west), min(a.south, b.south), max(a.east, b.east), max(a.north, b.north)}
	}
	return r.boxes[u.place]
}

// NewRing takes corners as [lon, lat]. The first may be repeated at the end.
func NewRing(corners [][2]float64) Ring {
	if len(corners) == 0 {
		return Ring{}
	}
	r := Ring{meridian: corners[0][0]}
	west, east, south, north := 0.0, 0.0, corners[0][1], corners[0][1]
	for i, c := range corners {
		if c != corners[(i+1)%len(corners)] {
			lon := geo.WrapLon(c[0] - r.meridian)
			r.corners = append(r.corners, [2]float64{lon, c[1]})
			west, east, south, north = min(west, lon), max(east, lon), min(south, c[1]), max(north, c[1])
		}
	}
	r.Bounds = Bounds{West: geo.WrapLon(r.meridian + west), South: south, East: geo.WrapLon(r.meridian + east), North: north}
	if len(r.corners) > 0 {
		r.boxes = make([]box, 2<<bits.Len(uint(len(r.corners)-1)))
		r.enclose(r.whole())
	}
	return r
}

// NewLine makes a ring that goes along some points and back. It can be crossed, and contains nothing.
func NewLine(points [][2]float64) Ring {
	back := slices.Clone(points)
	slices.Reverse(back)
	return NewRing(slices.Concat(points, back))
}

func (r *Ring) point(lat, lon float64) [2]float64 {
	return [2]float64{geo.WrapLon(lon - r.meridian), lat}
}

// Contains reports whether a point is inside, by counting the edges that a line due east from it crosses.
func (r *Ring) Contains(lat, lon float64) bool {
	return r.boxes != nil && r.Bounds.Contains(lat, lon) && r.crossesOddly(r.whole(), r.point(lat, lon))
}

func (r *Ring) crossesOddly(u run, p [2]float64) bool {
	b := &r.boxes[u.place]
	if p[1] < b.south || p[1] > b.north || p[0] > b.east {
		return false
	}
	chord := edge{r.corners[u.first], r.edge(u.end - 1).to}
	northward := chord.to[1] > p[1]
	switch spans := northward != (chord.from[1] > p[1]); {
	case p[0] < b.west: // edges that all lie to the east are crossed an odd number of times only if their two ends differ
		return spans
	case u.isOneEdge():
		return spans && northward == (chord.side(p) > 0)
	}
	one, other := u.halves()
	return r.crossesOddly(one, p) != r.crossesOddly(other, p)
}

// Crosses reports whether a short way from one point to another crosses an edge.
func (r *Ring) Crosses(fromLat, fromLon, toLat, toLon float64) bool {
	way := edge{r.point(fromLat, fromLon), r.point(toLat, toLon)}
	around := way.box()
	return r.boxes != nil && r.isCrossed(r.whole(), &way, &around)
}

func (r *Ring) isCrossed(u run, way *edge, around *box) bool {
	switch {
	case !r.boxes[u.place].meets(around):
		return false
	case u.isOneEdge():
		return way.crosses(r.edge(u.first))
	}
	one, other := u.halves()
	return r.isCrossed(one, way, around) || r.isCrossed(other, way, around)
}

// Tangle is how many boxes a question may have to open: the most that lie over the middle of one edge's.
// It is about 20 for a shore of 2,000 corners, and up to thousands for a spiral or a slanting comb.
func (r *Ring) Tangle() (most int) {
	for i := range r.corners {
		e := r.edge(i)
		middle := [2]float64{float64((e.from[0] + e.to[0]) / 2), float64((e.from[1] + e.to[1]) / 2)}
		most = max(most, r.boxesOver(r.whole(), new(edge{middle, middle}.box())))
	}
	return most
}

func (r *Ring) boxesOver(u run, spot *box) int {
	switch {
	case !r.boxes[u.place].meets(spot):
		return 0
	case u.isOneEdge():
		return 1
	}
	one, other := u.halves()
	return 1 + r.boxesOver(one, spot) + r.boxesOver(other, spot)
}

type edge struct{ from, to [2]float64 }

func (r *Ring) edge(i int) edge { return edge{r.corners[i], r.corners[(i+1)%len(r.corners)]} }

// side is positive for a point to the left of the edge's line.
func (e edge) side(p [2]float64) float64 {
	return float64((e.to[0]-e.from[0])*(p[1]-e.from[1])) - float64((e.to[1]-e.from[1])*(p[0]-e.from[0]))
}

func (e edge) crosses(other edge) bool {
	return e.side(other.from)*e.side(other.to) < 0 && other.side(e.from)*other.side(e.to) < 0
}
