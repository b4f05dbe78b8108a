package coast

import (
	"math"
	"slices"

	"coastpic/internal/tracking/geo"
)

// A narrower region would be mostly margin.
const narrowestRegionM = 4 * MarginM

// Point is a place on the coast.
type Point struct{ Lat, Lon float64 }

// gapSeam finds the widest gap between sites that leaves a third of them on each side. Sites crowd
// where vessels do, so this keeps seams out of straits.
func (l *Layout) gapSeam(b Bounds, sites []Site) (best Seam, found bool) {
	points := make([]Point, len(sites))
	for i, s := range sites {
		points[i] = Point{s.Lat, s.Lon}
	}
	widestM := 0.0
	for _, byLat := range []bool{false, true} {
		_, _, metres := l.axis(b, byLat)
		places := l.places(byLat, points)
		third := max(1, len(places)/3)
		for i := third; i <= len(places)-third; i++ {
			seam := Seam{byLat, float64((places[i-1] + places[i]) / 2)}
			if gapM := (places[i] - places[i-1]) * metres; gapM > widestM && l.hasRoom(b, seam) {
				best, widestM = seam, gapM
			}
		}
	}
	return best, widestM > 0
}

// LoadSeam finds the seam of a region that leaves the busier half with the fewest of some reports to
// hear, margin included, and returns their share. Of equal seams it takes the one nearest the middle.
func (l *Layout) LoadSeam(region int, reports []Point) (best Seam, share float64, found bool) {
	const stepM = 250
	b, fewest := l.Regions[region].Bounds, math.MaxInt
	for _, byLat := range []bool{false, true} {
		low, span, metres := l.axis(b, byLat)
		places := l.places(byLat, reports)
		for offsetM := 0.0; offsetM < span*metres/2; offsetM += stepM {
			for _, sideM := range []float64{-offsetM, offsetM} {
				seam := Seam{byLat, low + float64(span/2) + sideM/metres}
				below, _ := slices.BinarySearch(places, seam.At+MarginM/metres)
				beyond, _ := slices.BinarySearch(places, seam.At-MarginM/metres)
				if heard := max(below, len(places)-beyond); heard < fewest && l.hasRoom(b, seam) {
					best, fewest, found = seam, heard, true
				}
			}
		}
	}
	return best, float64(fewest) / float64(max(1, len(reports))), found
}

// axis returns where a box begins on one axis, its span there, and the metres in a degree.
func (l *Layout) axis(b Bounds, byLat bool) (low, span, metres float64) {
	scale := geo.ScaleAt(float64((b.South + b.North) / 2))
	if byLat {
		return b.South, b.North - b.South, scale.NorthM
	}
	return l.Coast.Bounds.eastOfWest(b.West), b.WidthDeg(), scale.EastM
}

// places returns the points' coordinates on one axis, in order.
func (l *Layout) places(byLat bool, points []Point) []float64 {
	places := make([]float64, len(points))
	for i, p := range points {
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

func (l *Layout) isBelow(seam Seam, lat, lon float64) bool {
	return l.along(seam.ByLat, lat, lon) < seam.At
}

func (l *Layout) hasRoom(b Bounds, seam Seam) bool {
	low, span, metres := l.axis(b, seam.ByLat)
	return min(seam.At-low, low+span-seam.At)*metres >= narrowestRegionM
}

func (l *Layout) halves(b Bounds, seam Seam) (below, over Bounds) {
	below, over = b, b
	if seam.ByLat {
		below.North, over.South = seam.At, seam.At
	} else {
		below.East = geo.WrapLon(l.Coast.Bounds.West + seam.At)
		over.West = below.East
	}
	return below, over
}
