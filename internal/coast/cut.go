package coast

import (
	"slices"

	"coastpic/internal/tracking/geo"
)

// A view would take in too many regions if they were narrower.
const narrowestRegionM = 8000

// seam is the line of latitude or of longitude at which a tile is cut in two.
type seam struct {
	byLat bool
	at    float64 // a latitude, or degrees east of the coast's western edge
}

// gapSeam finds the widest gap between sites that leaves a third of them on each side. Sites crowd
// where vessels do, so this keeps seams out of straits.
func (l *Layout) gapSeam(b Bounds, sites []Site) (best seam, found bool) {
	widestM := 0.0
	for _, byLat := range []bool{false, true} {
		_, _, metres := l.axis(b, byLat)
		places := l.places(byLat, sites)
		third := max(1, len(places)/3)
		for i := third; i <= len(places)-third; i++ {
			line := seam{byLat, float64((places[i-1] + places[i]) / 2)}
			if gapM := (places[i] - places[i-1]) * metres; gapM > widestM && l.hasRoom(b, line) {
				best, widestM = line, gapM
			}
		}
	}
	return best, widestM > 0
}

// axis returns where a box begins on one axis, its span there, and the metres in a degree.
func (l *Layout) axis(b Bounds, byLat bool) (low, span, metres float64) {
	scale := geo.ScaleAt(float64((b.South + b.North) / 2))
	if byLat {
		return b.South, b.North - b.South, scale.NorthM
	}
	return l.Coast.Bounds.eastOfWest(b.West), b.WidthDeg(), scale.EastM
}

// places returns the sites' coordinates on one axis, in order.
func (l *Layout) places(byLat bool, sites []Site) []float64 {
	places := make([]float64, len(sites))
	for i, p := range sites {
		places[i] = l.along(byLat, p.Lat, p.Lon)
	}
	slices.Sort(places)
	return places
}

// along is a point's coordinate on one axis. A site ashore may be west of the bounds, so negative.
func (l *Layout) along(byLat bool, lat, lon float64) float64 {
	if byLat {
		return lat
	}
	east := l.Coast.Bounds.eastOfWest(lon)
	if width := l.Coast.Bounds.WidthDeg(); east-width > 360-east {
		return east - 360
	}
	return east
}

func (l *Layout) isBelow(line seam, lat, lon float64) bool {
	return l.along(line.byLat, lat, lon) < line.at
}

func (l *Layout) hasRoom(b Bounds, line seam) bool {
	low, span, metres := l.axis(b, line.byLat)
	return min(line.at-low, low+span-line.at)*metres >= narrowestRegionM
}

func (l *Layout) halves(b Bounds, line seam) (below, over Bounds) {
	below, over = b, b
	if line.byLat {
		below.North, over.South = line.at, line.at
	} else {
		below.East = geo.WrapLon(l.Coast.Bounds.West + line.at)
		over.West = below.East
	}
	return below, over
}
