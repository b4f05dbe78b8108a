package fleet

import (
	"iter"
	"math"
	"slices"

	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
)

// GridSquare is a place in rows of latitude, and in the columns of that row.
type GridSquare struct{ Row, Column int32 }

// Key rises with the row, and then with the column.
func (q GridSquare) Key() uint64 {
	const half, bits = 1 << 15, 16 // no circle of the Earth has twice as many squares
	return uint64(q.Row+half)<<bits | uint64(uint16(q.Column+half))
}

const (
	rowsPerDegree = 256 // a row is about 430 m
	// One site may heap up any number of tracks that no other holds. Beyond so many in one square of a row, they are kept apart
	// and looked at last, so that they crowd out nobody else's.
	heapFrom = 32
	// So many neighbours are looked at for one vessel, the nearest rows first, and then so many of the heaps.
	mostNeighbours, mostHeaped = 4096, 1024
)

// grid finds the tracks near a point. It has no manual ones, so that none stands in for a vessel, or makes a place look like a harbour.
type grid struct {
	meridian       float64 // longitudes are measured from here, so that the antimeridian parts no neighbours
	spread, heaped rows
}

// rows hold tracks in rows of latitude, each from west to east.
type rows struct {
	cells  []Cell
	south  int32   // the first row
	starts []int32 // of each row among the cells, and then their end
}

// Cell is a track's longitude, to a centimetre, then its place, and then whether it is under way. So cells sort as numbers.
type Cell uint64

// A degree of longitude has 1<<stepBits steps, and so a square has 1<<squareBits.
const stepBits, squareBits = 23, 23 - 8

// cellAt returns the first cell at a longitude from the meridian.
func cellAt(lon float64) Cell { return Cell(float64(max(0, min(lon+180, 361))*(1<<stepBits))) << 32 }

// Track returns the place of the cell's track.
func (c Cell) Track() int { return int(uint32(c) >> 1) }

// IsMoving reports whether that track makes plane.CreepingMps.
func (c Cell) IsMoving() bool { return c&1 != 0 }

func (c Cell) column() Cell { return c >> (32 + squareBits) }

// placed is a cell and its row.
type placed struct {
	Cell
	row int32
}

func newGrid(glances []Glance) *grid {
	g, all := new(grid), make([]placed, len(glances))
	if len(glances) == 0 {
		return g
	}
	g.meridian = glances[0].Lon
	parallel.Ranges(len(all), 16*Batch, func(first, end int) {
		for i := first; i < end; i++ {
			at := &glances[i]
			all[i] = placed{cellAt(geo.WrapLon(at.Lon-g.meridian)) | Cell(i<<1), rowOf(max(-90, min(90, at.Lat)))}
			if at.Speed >= plane.CreepingMps {
				all[i].Cell |= 1
			}
		}
	})
	if all = slices.DeleteFunc(all, func(p placed) bool { return glances[p.Track()].manual }); len(all) == 0 {
		return g
	}
	g.spread = inRows(all)
	if places := g.spread.heaps(glances); len(places) > 0 {
		heaped, apart := make([]placed, 0, len(places)), make([]bool, len(glances))
		for _, i := range places {
			apart[i] = true
		}
		for _, p := range all {
			if apart[p.Track()] {
				heaped = append(heaped, p)
			}
		}
		g.spread, g.heaped = inRows(slices.DeleteFunc(all, func(p placed) bool { return apart[p.Track()] })), inRows(heaped)
	}
	return g
}

// inRows takes at least one cell.
func inRows(all []placed) rows {
	south, north := all[0].row, all[0].row
	for _, p := range all {
		south, north = min(south, p.row), max(north, p.row)
	}
	r := rows{make([]Cell, len(all)), south, make([]int32, north-south+2)}
	for _, p := range all {
		r.starts[p.row-south+1]++
	}
	for k := range r.starts[1:] {
		r.starts[k+1] += r.starts[k]
	}
	next := slices.Clone(r.starts)
	for _, p := range all {
		r.cells[next[p.row-south]] = p.Cell
		next[p.row-south]++
	}
	count := len(r.starts) - 1
	parallel.Each(count, max(1, count*4*Batch/len(all)), func(k int) { slices.Sort(r.row(south + int32(k))) })
	return r
}

func (r *rows) row(row int32) []Cell {
	if k := int(row - r.south); 0 <= k && k < len(r.starts)-1 {
		return r.cells[r.starts[k]:r.starts[k+1]]
	}
	return nil
}

// heaps returns the places of the tracks that are beyond heapFrom of one site's in their squares.
func (r *rows) heaps(glances []Glance) (heaped []int) {
	for k := range r.starts[1:] {
		for cells := r.row(r.south + int32(k)); len(cells) > heapFrom; {
			if cells[0].column() != cells[heapFrom].column() {
				cells = cells[1:]
				continue
			}
			var square []int
			for column := cells[0].column(); len(cells) > 0 && cells[0].column() == column; cells = cells[1:] {
				square = append(square, cells[0].Track())
			}
			slices.Sort(square)
			sizes := map[int32]int{}
			for _, i := range square {
				site := glances[i].Site
				sizes[site]++
				if site != 0 && sizes[site] > heapFrom {
					heaped = append(heaped, i)
				}
			}
		}
	}
	return heaped
}

// Len returns the number of cells.
func (g *grid) Len() int { return len(g.spread.cells) + len(g.heaped.cells) }

// At returns each cell for one k below Len.
func (g *grid) At(k int) Cell {
	if k < len(g.spread.cells) {
		return g.spread.cells[k]
	}
	return g.heaped.cells[k-len(g.spread.cells)]
}

func rowOf(lat float64) int32 { return int32(math.Floor(lat * rowsPerDegree)) }

// Near yields the places of the tracks within a distance of a point, and of some a little further.
func (g *grid) Near(p plane.Point, radiusM float64) iter.Seq[int] {
	return func(yield func(int) bool) {
		g.Search(p, radiusM, func(cells []Cell) bool {
			return !slices.ContainsFunc(cells, func(c Cell) bool { return !yield(c.Track()) })
		})
	}
}

// Search is near, a stretch of a row at a time. It reports whether it has met the limits on the number of neighbours.
func (g *grid) Search(p plane.Point, radiusM float64, yield func([]Cell) bool) (cutShort bool) {
	scale := geo.ScaleAt(p.Lat)
	lon, halfLon, halfLat := geo.WrapLon(p.Lon-g.meridian), radiusM/scale.EastM, radiusM/scale.NorthM
	middle, south, north := rowOf(p.Lat), rowOf(max(p.Lat-halfLat, -90)), rowOf(min(p.Lat+halfLat, 90))
	west, east := cellAt(lon-halfLon), cellAt(lon+halfLon)|math.MaxUint32
	rooms := [...]int{mostNeighbours, mostHeaped}
	for layer, r := range [...]*rows{&g.spread, &g.heaped} {
		for k := int32(0); k <= 2*max(middle-south, north-middle) && len(r.cells) > 0 && rooms[layer] >= 0; k++ {
			row := middle + (k+1)/2*(1-2*(k%2)) // outwards, to each side in turn
			if row < south || row > north {
				continue
			}
			cells := within(r.row(row), west, east)
			if len(cells) > 0 && !yield(cells[:min(len(cells), rooms[layer])]) {
				return false
			}
			rooms[layer] -= len(cells)
		}
	}
	return min(rooms[0], rooms[1]) < 0
}

// within returns a row's cells from one up to another.
func within(cells []Cell, west, east Cell) []Cell {
	first, _ := slices.BinarySearch(cells, west)
	end := first
	for end < len(cells) && end-first <= mostNeighbours && cells[end] <= east {
		end++
	}
	return cells[first:end]
}

// A crowd is at least leastInCrowd small craft under way, in touching squares that each hold leastInSquare.
const squareM = 700

// SquareDegrees is the side of a GridSquare, in degrees of latitude.
const SquareDegrees = squareM / 111_200.0

func (g *grid) SquareIn(row int32, lon float64) GridSquare {
	eastM := geo.ScaleAt(float64(float64(row) * SquareDegrees)).EastM
	return GridSquare{row, int32(math.Floor(geo.WrapLon(lon-g.meridian) * eastM / squareM))}
}
