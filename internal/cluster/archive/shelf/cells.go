package shelf

import (
	"encoding/binary"
	"slices"
)

// Cells list every few seconds in which some scan has its time, in about two bytes each. Ranges cannot cover the times of
// a site that scatters them. The first byte is the log₂ of a cell's milliseconds, and then come the steps from cell to cell, as varints.
type Cells []byte

const (
	finestCellBits = 12
	// mostCellBytes keeps a seal's first lines short enough for a peer's first question. Beyond it, cells are made coarser.
	mostCellBytes = 64 << 10
)

// cellsOf sorts the times.
func cellsOf(timesMs []int64) Cells {
	slices.Sort(timesMs)
	for bits := byte(finestCellBits); ; bits++ {
		cells, before := Cells{bits}, int64(0)
		for i, ms := range timesMs {
			if cell := ms >> bits; i == 0 || cell != before {
				cells, before = binary.AppendVarint(cells, cell-before), cell
			}
		}
		if len(cells) <= mostCellBytes {
			return cells
		}
	}
}

func (c Cells) meet(t Times) bool {
	bits, cell := c[0], int64(0)
	for steps := c[1:]; len(steps) > 0; {
		step, size := binary.Varint(steps)
		if size <= 0 {
			return true // it cannot tell
		}
		if cell, steps = cell+step, steps[size:]; cell >= t.MinMs>>bits {
			return cell <= t.MaxMs>>bits
		}
	}
	return false
}
