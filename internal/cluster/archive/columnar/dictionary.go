package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// dictionary numbers a column's different values. Most are those of the row before, so it looks up only the first of each run.
type dictionary[T comparable] struct {
	values  []T
	byValue map[T]int64
	byByte  [256]int64 // for small integers: their places, from 1

	runs   []run   // of the open page
	places []int64 // of each of its rows, in place of the runs if the integers are small
}

type run struct {
	place int64
	rows  int
}

func (d *dictionary[T]) placeOf(value T) int64 {
	place, listed := d.byValue[value]
	if !listed {
		if d.byValue == nil {
			d.byValue = map[T]int64{}
		}
		place, d.values = int64(len(d.values)), append(d.values, value)
		d.byValue[value] = place
	}
	return place
}

func (d *dictionary[T]) add(batch []T, stride int) {
	for at := 0; at < len(batch); {
		value, rows := batch[at], 1
		for at += stride; at < len(batch) && batch[at] == value; at += stride {
			rows++
		}
		if last := len(d.runs) - 1; last >= 0 && d.values[d.runs[last].place] == value {
			d.runs[last].rows += rows
		} else {
			d.runs = append(d.runs, run{d.placeOf(value), rows})
		}
	}
}

// addSmall has no branch that depends on the values, which change too often for the processor to foresee.
func addSmall(d *dictionary[int64], batch []int64, stride int) {
	start, rows := len(d.places), (len(batch)+stride-1)/stride
	d.places = slices.Grow(d.places, rows)[:start+rows]
	for i, to := 0, d.places[start:]; i < len(to); i++ {
		value := int8(batch[i*stride])
		if d.byByte[uint8(value)] == 0 {
			d.byByte[uint8(value)] = d.placeOf(int64(value)) + 1
		}
		to[i] = d.byByte[uint8(value)] - 1
	}
}

// endPage writes the places as runs or packed, whichever is shorter.
func (d *dictionary[T]) endPage(c *chunk) {
	width, rows := max(1, bits.Len(uint(len(d.values)-1))), len(d.places)
	for _, r := range d.runs {
		rows += r.rows
	}
	b, placeBytes := append(c.scratch.encoded[:0], byte(width)), (width+7)/8
	if len(d.runs) > 0 && len(d.runs)*(1+placeBytes) < rows*width/8 {
		for _, r := range d.runs {
			b = binary.AppendUvarint(b, uint64(r.rows)<<1)
			b = binary.LittleEndian.AppendUint32(b, uint32(r.place))[:len(b)+placeBytes]
		}
	} else {
		for _, r := range d.runs {
			for range r.rows {
				d.places = append(d.places, r.place)
			}
		}
		eights := (rows + 7) / 8
		d.places = append(d.places, make([]int64, 8*eights-rows)...)
		b = appendPacked(binary.AppendUvarint(b, uint64(eights)<<1|1), d.places, width)
	}
	c.scratch.encoded, d.runs, d.places = b, d.runs[:0], d.places[:0]
	c.addPage(rows)
}

func (d *dictionary[T]) empty() {
	clear(d.values)
	clear(d.byValue)
	d.values, d.byByte = d.values[:0], [256]int64{}
}
