package coast

import (
	"fmt"
	"math"
	"slices"

	"coastpic/internal/tracking/geo"
)

// Border cuts in two the sector in which its point lies.
type Border struct {
	Lat  float64   `json:"lat"`
	Lon  float64   `json:"lon"`
	Runs Direction `json:"runs"`
}

// Direction is the way that a border runs.
type Direction string

// The directions.
const (
	NorthSouth Direction = "north-south"
	EastWest   Direction = "east-west"
)

func (c Coast) checkBorders() error {
	for i, b := range c.Borders {
		if b.Runs != NorthSouth && b.Runs != EastWest {
			return fmt.Errorf(`border %d: "runs" is %.40q: use %s or %s`, i+1, b.Runs, NorthSouth, EastWest)
		}
		if !c.Bounds.Contains(b.Lat, b.Lon) {
			return fmt.Errorf(`border %d: its "lat" and "lon" must lie within the coast's bounds`, i+1)
		}
	}
	if len(c.Borders) == 0 {
		return nil
	}
	l := NewLayout(c)
	for index, s := range l.Sectors {
		if len(l.SitesOf(index)) == 0 {
			return fmt.Errorf("the borders leave no site within %+v: move or remove one", s.Bounds())
		}
	}
	return nil
}

// cutAlong draws the first of some borders that lie in a box, and leaves the others to its halves.
func (l *Layout) cutAlong(borders []Border, b Bounds, sites []Site) *tile {
	first := slices.IndexFunc(borders, func(border Border) bool { return b.Contains(border.Lat, border.Lon) })
	if first < 0 {
		return l.addSectors(b, sites)
	}
	border := borders[first]
	byLat := border.Runs == EastWest
	line := seam{byLat, l.along(byLat, border.Lat, border.Lon)}
	return l.cut(b, sites, line, func(b Bounds, sites []Site) *tile { return l.cutAlong(borders[first+1:], b, sites) })
}

// Borders returns those that would give a coast file the sectors that this one's began with.
func (l *Layout) Borders() []Border { return l.founding.bordersIn(l.root) }

func (l *Layout) bordersIn(t *tile) []Border {
	if slices.ContainsFunc(l.Sectors, func(s Sector) bool { return s.root == t }) {
		return nil
	}
	b := t.over.bounds
	border := Border{Lat: float64((b.South + b.North) / 2), Lon: b.West, Runs: NorthSouth}
	if t.seam.byLat {
		border = Border{Lat: b.South, Lon: geo.WrapLon(b.West + float64(b.WidthDeg()/2)), Runs: EastWest}
	}
	return slices.Concat([]Border{border}, l.bordersIn(t.below), l.bordersIn(t.over))
}

// Bounds returns the box that the sector's regions fill.
func (s Sector) Bounds() Bounds { return s.root.bounds }

// Waters is a sector's box with its borders moved. Where it has no border but the coast's edge, it has no end.
type Waters struct {
	layout                   *Layout
	south, north, west, east float64 // as a seam's place is given
}

// Waters returns a sector's, with its borders moved outwards by a margin, or inwards by a negative one.
func (l *Layout) Waters(sector int, marginM float64) Waters {
	return l.watersOf(l.Sectors[sector].Bounds(), marginM)
}

func (l *Layout) watersOf(b Bounds, marginM float64) Waters {
	all := l.Coast.Bounds
	scale := geo.ScaleAt(max(math.Abs(b.South), math.Abs(b.North)))
	w := Waters{l, math.Inf(-1), math.Inf(1), math.Inf(-1), math.Inf(1)}
	if b.South != all.South {
		w.south = b.South - marginM/scale.NorthM
	}
	if b.North != all.North {
		w.north = b.North + marginM/scale.NorthM
	}
	if b.West != all.West {
		w.west = all.eastOfWest(b.West) - marginM/scale.EastM
	}
	if b.East != all.East {
		w.east = all.eastOfWest(b.East) + marginM/scale.EastM
	}
	return w
}

// Contains reports whether a point is within the waters.
func (w *Waters) Contains(lat, lon float64) bool {
	east := w.layout.along(false, lat, lon)
	return w.south <= lat && lat < w.north && w.west <= east && east < w.east
}

// Meets reports whether the waters have a point in common with the box of which two points are opposite corners.
func (w *Waters) Meets(lat, lon, otherLat, otherLon float64) bool {
	east, otherEast := w.layout.along(false, lat, lon), w.layout.along(false, otherLat, otherLon)
	return w.south <= max(lat, otherLat) && min(lat, otherLat) < w.north && w.west <= max(east, otherEast) && min(east, otherEast) < w.east
}

// NestedWaters are those of a part of the coast, and of its own parts. Any sector that divisions can make is a row of such parts.
type NestedWaters struct {
	Waters
	Regions []int          // has one if it is a region, and is otherwise empty
	Parts   []NestedWaters // none if it is one region
}

// NestedWaters returns the whole coast's, with every border moved outwards by a margin.
func (l *Layout) NestedWaters(marginM float64) NestedWaters { return l.nestedWatersOf(l.root, marginM) }

func (l *Layout) nestedWatersOf(t *tile, marginM float64) NestedWaters {
	w := NestedWaters{Waters: l.watersOf(t.bounds, marginM)}
	if t.below == nil {
		w.Regions = []int{t.region}
	} else {
		w.Parts = []NestedWaters{l.nestedWatersOf(t.below, marginM), l.nestedWatersOf(t.over, marginM)}
	}
	if t.isCut(true) { // a row from south to north has the margin in longitude of its end nearer the pole, and so more than its parts
		for _, first := range t.below.strips(true) {
			for _, last := range t.over.strips(true) {
				w.Parts = append(w.Parts, NestedWaters{Waters: l.watersOf(spanning(first, last), marginM)})
			}
		}
	}
	return w
}
