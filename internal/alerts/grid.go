package alerts

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

const (
	rowsPerDegree = 256 // a row is about 430 m
	// One site may heap up any number of tracks that no other holds. Beyond so many in one square of a row, they are kept apart
	// and looked at last, so that they crowd out nobody else's.
	heapFrom = 32
	// So many neighbours are looked at for one vessel, the nearest rows first, and then so many of the heaps.
	mostNeighbours, mostHeaped = 4096, 1024
)

// grid finds the tracks near a point. It holds them in rows of latitude, each from west to east.
type grid struct {
	meridian      float64 // longitudes are measured from here, so that the antimeridian parts no neighbours
	cells, heaped []cell
	cutShort      int // searches that have met those limits
}

type cell struct {
	row, track int32
	lon        float64
}

func newGrid(tracks []api.Track) *grid {
	type heap struct {
		site        string
		row, column int32
	}
	g, sizes := &grid{cells: make([]cell, 0, len(tracks))}, map[heap]int{}
	for i := range tracks {
		g.meridian = tracks[0].Lon
		c := cell{rowOf(tracks[i].Lat), int32(i), geo.WrapLon(tracks[i].Lon - g.meridian)}
		h := heap{onlySite(&tracks[i]), c.row, rowOf(c.lon)}
		if h.site != "" {
			sizes[h]++
		}
		if sizes[h] > heapFrom {
			g.heaped = append(g.heaped, c)
		} else {
			g.cells = append(g.cells, c)
		}
	}
	for _, cells := range [][]cell{g.cells, g.heaped} {
		slices.SortFunc(cells, func(a, b cell) int {
			if a.row != b.row {
				return int(a.row - b.row)
			}
			return cmp.Or(cmp.Compare(a.lon, b.lon), int(a.track-b.track))
		})
	}
	return g
}

func rowOf(lat float64) int32 { return int32(math.Floor(lat * rowsPerDegree)) }

// near yields the places of the tracks within a distance of a point, and of some a little further.
func (g *grid) near(p point, radiusM float64) iter.Seq[int] {
	scale := geo.ScaleAt(p.Lat)
	lon, halfLon, halfLat := geo.WrapLon(p.Lon-g.meridian), radiusM/scale.EastM, radiusM/scale.NorthM
	middle, south, north := rowOf(p.Lat), rowOf(max(p.Lat-halfLat, -90)), rowOf(min(p.Lat+halfLat, 90))
	search := func(cells []cell, room int, yield func(int) bool) (more bool) {
		for k := int32(0); len(cells) > 0 && k <= 2*max(middle-south, north-middle); k++ {
			row := middle + (k+1)/2*(1-2*(k%2)) // outwards, to each side in turn
			if row < south || row > north {
				continue
			}
			for _, c := range within(cells, row, lon-halfLon, lon+halfLon) {
				if room--; room < 0 {
					g.cutShort++
					return true
				}
				if !yield(int(c.track)) {
					return false
				}
			}
		}
		return true
	}
	return func(yield func(int) bool) {
		if search(g.cells, mostNeighbours, yield) {
			search(g.heaped, mostHeaped, yield)
		}
	}
}

// within returns a row's cells between two longitudes.
func within(cells []cell, row int32, west, east float64) []cell {
	cells = cells[sort.Search(len(cells), func(i int) bool { return cells[i].row > row || cells[i].row == row && cells[i].lon >= west }):]
	return cells[:sort.Search(len(cells), func(i int) bool { return cells[i].row > row || cells[i].lon > east })]
}
