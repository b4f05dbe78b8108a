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
	// mostNeighbours are looked at for one vessel, however many are heaped beside it.
	mostNeighbours = 1024
)

// grid finds the tracks near a point. It holds them in rows of latitude, each from west to east.
type grid struct {
	meridian float64 // longitudes are measured from here, so that the antimeridian parts no neighbours
	cells    []cell
}

type cell struct {
	row, track int32
	lon        float64
}

func newGrid(tracks []api.Track) *grid {
	g := &grid{cells: make([]cell, len(tracks))}
	for i := range tracks {
		g.meridian = tracks[0].Lon
		g.cells[i] = cell{rowOf(tracks[i].Lat), int32(i), geo.WrapLon(tracks[i].Lon - g.meridian)}
	}
	slices.SortFunc(g.cells, func(a, b cell) int {
		if a.row != b.row {
			return int(a.row - b.row)
		}
		return cmp.Or(cmp.Compare(a.lon, b.lon), int(a.track-b.track))
	})
	return g
}

func rowOf(lat float64) int32 { return int32(math.Floor(lat * rowsPerDegree)) }

// near yields the places of the tracks within a distance of a point, and of some a little further.
func (g *grid) near(p point, radiusM float64) iter.Seq[int] {
	scale := geo.ScaleAt(p.Lat)
	lon, halfLon, halfLat := geo.WrapLon(p.Lon-g.meridian), radiusM/scale.EastM, radiusM/scale.NorthM
	return func(yield func(int) bool) {
		room, cells := mostNeighbours, g.cells
		for row := rowOf(max(p.Lat-halfLat, -90)); row <= rowOf(min(p.Lat+halfLat, 90)); row++ {
			cells = cells[sort.Search(len(cells), func(i int) bool {
				return cells[i].row > row || cells[i].row == row && cells[i].lon >= lon-halfLon
			}):]
			for _, c := range cells {
				if c.row != row || c.lon > lon+halfLon {
					break
				}
				if room--; room < 0 || !yield(int(c.track)) {
					return
				}
			}
		}
	}
}
