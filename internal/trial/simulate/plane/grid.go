package plane

import (
	"iter"
	"math"
)

// Grid finds the points in a box. Its cells wrap round a table of fixed size, so it needs no bounds.
type Grid struct {
	perMetre float64
	first    []int32 // for each cell, 1 + its first point, or 0
	next     []int32 // for each point, 1 + the next in its cell, or 0
	points   []Vector
}

const gridCells = 128 // along each side; a power of two

// Reset empties the grid, and sets the side of its cells.
func (g *Grid) Reset(cellM float64) {
	if g.first == nil {
		g.first = make([]int32, gridCells*gridCells)
	}
	for _, p := range g.points {
		g.first[slot(g.cell(p.X), g.cell(p.Y))] = 0
	}
	g.perMetre, g.next, g.points = 1/cellM, g.next[:0], g.points[:0]
}

// Add adds a point. Points are numbered from 0, in the order that they are added.
func (g *Grid) Add(p Vector) {
	first := &g.first[slot(g.cell(p.X), g.cell(p.Y))]
	g.next, g.points = append(g.next, *first), append(g.points, p)
	*first = int32(len(g.points))
}

// Within yields the number of each point that is no further from a centre than reach, on either axis.
func (g *Grid) Within(centre, reach Vector) iter.Seq[int] {
	return func(yield func(int) bool) {
		west, south := g.cell(centre.X-reach.X), g.cell(centre.Y-reach.Y)
		east, north := min(g.cell(centre.X+reach.X), west+gridCells-1), min(g.cell(centre.Y+reach.Y), south+gridCells-1)
		for y := south; y <= north; y++ {
			for x := west; x <= east; x++ {
				for i := g.first[slot(x, y)]; i != 0; i = g.next[i-1] {
					d := g.points[i-1].Minus(centre)
					if math.Abs(d.X) <= reach.X && math.Abs(d.Y) <= reach.Y && !yield(int(i-1)) {
						return
					}
				}
			}
		}
	}
}

func (g *Grid) cell(metres float64) int { return int(math.Floor(metres * g.perMetre)) }

func slot(x, y int) int { return (y&(gridCells-1))*gridCells + x&(gridCells-1) }
