package associate

import "math"

// row is one source in an assignment. It takes one of its options, which no other row may take, or
// its fallback, which is its alone.
type row struct {
	source        int32
	first, end    int32 // its options
	chosen        int32 // an option, or none for the fallback
	fallback      float64
	fallbackGroup int32 // none to stand alone
}

type option struct {
	group int32
	cost  float64
}

// column is a group in an assignment.
type column struct {
	holder int32 // a row, or none
	price  float64

	// One search's state, valid while search is the assignment's.
	search, viaRow, viaOption int32
	distance                  float64
	done                      bool
}

// assignment finds the cheapest way to give rows distinct groups, by shortest augmenting paths
// (Jonker and Volgenant 1987). Options are few and mostly uncontested, so a path is short.
type assignment struct {
	rows    []row
	options []option
	columns []column // by group

	search  int32
	reached []int32
}

// A search that displaces more rows than this gives up, and the best fallback so far is taken.
const maxDisplaced = 48

func (a *assignment) solve(groups int) {
	if missing := groups - len(a.columns); missing > 0 {
		a.columns = append(a.columns, make([]column, missing)...)
	}
	a.search = 0
	for _, o := range a.options {
		a.columns[o.group] = column{holder: none}
	}
	for r := range a.rows {
		a.place(int32(r))
	}
}

// place adds a row to the solution, displacing others where that is cheaper overall.
func (a *assignment) place(start int32) {
	a.search++
	a.reached = a.reached[:0]
	a.rows[start].chosen = none
	leaver, leaving := start, a.rows[start].fallback // the cheapest path that ends in a fallback
	a.relax(start, 0)
	for range maxDisplaced {
		c := a.nearest()
		if c == nil || c.distance >= leaving {
			break
		}
		if c.holder == none {
			a.reprice(c.distance)
			a.shift(c.viaRow, c.viaOption)
			return
		}
		c.done = true
		held := &a.rows[c.holder]
		base := c.distance - a.options[held.chosen].cost - c.price
		if base+held.fallback < leaving {
			leaver, leaving = c.holder, base+held.fallback
		}
		a.relax(c.holder, base)
	}
	a.reprice(leaving)
	a.shift(leaver, none)
}

func (a *assignment) relax(r int32, base float64) {
	for o := a.rows[r].first; o < a.rows[r].end; o++ {
		c := &a.columns[a.options[o].group]
		if c.search != a.search {
			c.search, c.distance, c.done = a.search, math.Inf(1), false
			a.reached = append(a.reached, a.options[o].group)
		}
		if distance := base + a.options[o].cost + c.price; !c.done && distance < c.distance {
			c.distance, c.viaRow, c.viaOption = distance, r, o
		}
	}
}

func (a *assignment) nearest() *column {
	var best *column
	for _, g := range a.reached {
		if c := &a.columns[g]; !c.done && (best == nil || c.distance < best.distance) {
			best = c
		}
	}
	return best
}

func (a *assignment) reprice(distance float64) {
	for _, g := range a.reached {
		if c := &a.columns[g]; c.done {
			c.price += distance - c.distance
		}
	}
}

// shift gives a row an option, and hands the group that it held to the row that reached it, and so
// on back to the start of the path.
func (a *assignment) shift(r, o int32) {
	for {
		vacated := a.rows[r].chosen
		if a.rows[r].chosen = o; o != none {
			a.columns[a.options[o].group].holder = r
		}
		if vacated == none {
			return
		}
		c := &a.columns[a.options[vacated].group]
		r, o = c.viaRow, c.viaOption
	}
}
