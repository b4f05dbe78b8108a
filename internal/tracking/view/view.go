// Package view learns where each radar and camera really sees, so that its silence can count as evidence.
// A site's nominal range says little: land, blind sectors and a camera's lens hide most of that circle.
package view

import "math"

const (
	bearings, rings = 32, 6
	// Reach is how far the rings go, in nominal ranges, so that the last lies just outside that.
	Reach = 1.2
	// A cell remembers about this many looks.
	remembered = 60
)

// Field is how often a site has reported the vessels that were known to be there, by bearing and range.
// The zero Field has seen nothing, and so expects nothing.
type Field [bearings][rings]Tally

// Tally counts the looks at vessels in one cell, and those that the site reported.
type Tally struct{ Looks, Seen float32 }

// Cell is a place in a field.
type Cell struct{ bearing, ring int }

// CellAt returns the cell that lies so far from a site of some nominal range, and whether there is one.
func CellAt(eastM, northM, rangeM float64) (Cell, bool) {
	squared, limitM := float64(eastM*eastM)+float64(northM*northM), Reach*rangeM
	if !(squared < limitM*limitM) {
		return Cell{}, false
	}
	// This runs from 0 to 4 around the circle, nearly in step with the angle, and needs no arc tangent.
	turn := 1 - northM/(math.Abs(eastM)+math.Abs(northM)+1e-9)
	if eastM < 0 {
		turn = 4 - turn
	}
	return Cell{int(turn*bearings/4) % bearings, min(int(math.Sqrt(squared)/limitM*rings), rings-1)}, true
}

// Note records whether the site reported a vessel in a cell. A whole look has a weight of 1.
func (f *Field) Note(at Cell, seen bool, weight float32) {
	t := &f[at.bearing][at.ring]
	if t.Looks >= remembered {
		keep := 1 - weight/remembered
		t.Looks, t.Seen = float32(t.Looks*keep), float32(t.Seen*keep)
	}
	if t.Looks += weight; seen {
		t.Seen += weight
	}
}

// Chance returns the probability that the site would report a vessel in a cell. Where little is known it errs low,
// or if presume is set, goes by the nominal range.
// Traffic is thin, so the cells around count a little: what is seen further out on a bearing is seen nearer in too.
func (f *Field) Chance(at Cell, presume bool) float64 {
	const blindLooks, beyond, beside = 2, 0.3, 0.1
	own := f[at.bearing][at.ring]
	looks, seen := float64(own.Looks)+blindLooks, float64(own.Seen)
	if presume && at.ring < rings-1 {
		seen += blindLooks
	}
	for turn := -1; turn <= 1; turn++ {
		for ring := at.ring; ring < min(at.ring+2, rings); ring++ {
			share := beside
			if turn == 0 {
				share = beyond
			}
			other := f[(at.bearing+turn+bearings)%bearings][ring]
			looks, seen = looks+float64(share*float64(other.Looks)), seen+float64(share*float64(other.Seen))
		}
	}
	return seen / looks
}
