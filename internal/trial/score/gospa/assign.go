package gospa

import "math"

// choice is a column that a row may take.
type choice struct {
	column int
	cost   float64
}

const nobody = -1

// assignment is the Hungarian method by shortest augmenting paths, on a sparse matrix.
// Invariant: each assigned row holds a column of least cost − price among its choices.
type assignment struct {
	choices  [][]choice
	held     []choice // by row
	columns  []column
	frontier []int // columns reached in this search, the settled ones first
}

type column struct {
	row      int // that holds it
	price    float64
	distance float64 // from the row being added; infinite between searches
	viaRow   int
	viaCost  float64
	settled  bool
}

// assign returns each row's column in an assignment of least cost. Each row needs a choice that no other has.
func assign(choices [][]choice, columnCount int) []int {
	a := assignment{choices: choices, held: make([]choice, len(choices)), columns: make([]column, columnCount)}
	for j := range a.columns {
		a.columns[j] = column{row: nobody, distance: math.Inf(1)}
	}
	for row := range choices {
		a.augment(row, a.search(row))
	}
	taken := make([]int, len(choices))
	for row, held := range a.held {
		taken[row] = held.column
	}
	return taken
}

// search runs Dijkstra's algorithm from a new row, and returns the nearest free column.
func (a *assignment) search(row int) int {
	a.relax(row, 0)
	for done := 0; ; done++ {
		nearest := done
		for k := done + 1; k < len(a.frontier); k++ {
			if a.columns[a.frontier[k]].distance < a.columns[a.frontier[nearest]].distance {
				nearest = k
			}
		}
		a.frontier[done], a.frontier[nearest] = a.frontier[nearest], a.frontier[done]
		c := &a.columns[a.frontier[done]]
		c.settled = true
		if c.row == nobody {
			return a.frontier[done]
		}
		a.relax(c.row, c.distance-(a.held[c.row].cost-c.price))
	}
}

func (a *assignment) relax(row int, base float64) {
	for _, option := range a.choices[row] {
		c := &a.columns[option.column]
		if distance := base + option.cost - c.price; !c.settled && distance < c.distance {
			if math.IsInf(c.distance, 1) {
				a.frontier = append(a.frontier, option.column)
			}
			c.distance, c.viaRow, c.viaCost = distance, row, option.cost
		}
	}
}

// augment moves each row on the path to its next column, and lowers prices to keep the invariant.
func (a *assignment) augment(newRow, free int) {
	length := a.columns[free].distance
	for j, row := free, nobody; row != newRow; {
		c := &a.columns[j]
		row, c.row = c.viaRow, c.viaRow
		j, a.held[row] = a.held[row].column, choice{column: j, cost: c.viaCost}
	}
	for _, j := range a.frontier {
		c := &a.columns[j]
		if c.settled {
			c.price += c.distance - length
		}
		c.distance, c.settled = math.Inf(1), false
	}
	a.frontier = a.frontier[:0]
}
