package world

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"coastpic/internal/trial/simulate/plane"
)

// Land returns the land as a GeoJSON feature collection, which is empty for a recorded world.
func (w *World) Land() []byte {
	features := []any{}
	if w.Sea != nil {
		for _, shore := range w.Sea.shores() {
			features = append(features, map[string]any{
				"type": "Feature", "properties": map[string]any{},
				"geometry": map[string]any{"type": "Polygon", "coordinates": [][][2]float64{w.ring(shore)}},
			})
		}
	}
	text, _ := json.Marshal(map[string]any{"type": "FeatureCollection", "features": features}) // all finite
	return text
}

// ring lets longitudes run past ±180 and does not cut the land there, which maps draw without a seam.
func (w *World) ring(shore []plane.Vector) [][2]float64 {
	_, middle, _ := w.Chart.Place(plane.Vector{})
	ring := make([][2]float64, 0, len(shore)+1)
	for _, p := range shore {
		lat, lon, _ := w.Chart.Place(p)
		lon = middle + math.Remainder(lon-middle, 360)
		ring = append(ring, [2]float64{math.Round(lon*1e5) / 1e5, math.Round(lat*1e5) / 1e5})
	}
	return append(ring, ring[0])
}

// survey is Sea.inlandM on a lattice. Its border counts as water, so that every shore closes.
type survey struct {
	origin        plane.Vector
	stepM         float64
	columns, rows int
	inlandM       []float64
}

func (s *Sea) survey() *survey {
	const finestM, mostPoints = 60, 2_000_000
	southWest, northEast := s.extent()
	beyond := plane.Vector{X: mainlandDepthM}
	southWest, northEast = southWest.Minus(beyond), northEast.Plus(beyond).Plus(plane.Vector{Y: mainlandDepthM - hinterlandM})
	size := northEast.Minus(southWest)
	v := &survey{origin: southWest, stepM: max(finestM, math.Sqrt(size.X*size.Y/mostPoints))}
	v.columns, v.rows = int(size.X/v.stepM)+1, int(size.Y/v.stepM)+1
	v.inlandM = make([]float64, v.columns*v.rows)
	for row := 1; row < v.rows-1; row++ {
		for i := row*v.columns + 1; i < (row+1)*v.columns-1; i++ {
			v.inlandM[i] = s.inlandM(v.point(i))
		}
	}
	return v
}

func (v *survey) point(i int) plane.Vector {
	return v.origin.Plus(plane.Vector{X: float64(i % v.columns), Y: float64(i / v.columns)}.Times(v.stepM))
}

// crossing is where a shore passes between two neighbouring points of the lattice.
type crossing struct{ land, water int }

// shores traces the outline of each piece of land, anticlockwise, by marching squares.
// Lakes come out clockwise, and are left out.
func (s *Sea) shores() [][]plane.Vector {
	v := s.survey()
	next := v.crossings()
	byPlace := func(a, b crossing) int { return slices.Compare([]int{a.land, a.water}, []int{b.land, b.water}) }
	var shores [][]plane.Vector
	for _, at := range slices.SortedFunc(maps.Keys(next), byPlace) {
		var shore []plane.Vector
		for following, ok := next[at]; ok; following, ok = next[at] {
			land, water := v.inlandM[at.land], v.inlandM[at.water]
			shore = append(shore, v.point(at.land).Plus(v.point(at.water).Minus(v.point(at.land)).Times(land/(land-water))))
			delete(next, at)
			at = following
		}
		if area(shore) > 4*v.stepM*v.stepM {
			shores = append(shores, shore)
		}
	}
	return shores
}

// crossings links each crossing to the next along its shore, with the land on the left.
func (v *survey) crossings() map[crossing]crossing {
	next := map[crossing]crossing{}
	for i := range len(v.inlandM) - v.columns - 1 {
		corners := [4]int{i, i + 1, i + 1 + v.columns, i + v.columns}
		dry := func(k int) bool { return v.inlandM[corners[k%4]] > 0 }
		for k := range 4 {
			if !dry(k) || dry(k+1) {
				continue
			}
			wet := k + 1
			for !dry(wet + 1) {
				wet++
			}
			next[crossing{corners[k], corners[(k+1)%4]}] = crossing{corners[(wet+1)%4], corners[wet%4]}
		}
	}
	return next
}

// area is positive for an anticlockwise ring.
func area(ring []plane.Vector) float64 {
	sum := 0.0
	for i, p := range ring {
		sum += p.Dot(ring[(i+1)%len(ring)].Right())
	}
	return sum / 2
}
