package columns

import (
	"encoding/binary"
	"unsafe"
)

// A column of integers is its least as a varint, and each one's excess over that.

type integer interface{ uint8 | uint32 | int64 }

// Integers codes some columns.
func Integers[Row any, T integer](c *Coder, rows []Row, fields ...*T) {
	for _, field := range fields {
		if c.reading {
			readIntegers(c, columnOf(rows, field), ^T(0))
		} else {
			writeIntegers(c, columnOf(rows, field))
		}
	}
}

// Flags codes some columns.
func Flags[Row any](c *Coder, rows []Row, fields ...*bool) {
	for _, field := range fields {
		if flags := columnOf(rows, (*uint8)(unsafe.Pointer(field))); c.reading {
			readIntegers(c, flags, 1) // no other byte is a bool
		} else {
			writeIntegers(c, flags)
		}
	}
}

func writeIntegers[T integer](c *Coder, values column[T]) {
	least, most := int64(*values.at(0)), int64(*values.at(0))
	for row := range values.rows {
		value := int64(*values.at(row))
		least, most = min(least, value), max(most, value)
	}
	c.bytes = binary.AppendVarint(c.bytes, least)
	to := c.packerFor(values.rows, uint64(most-least))
	if to.width == 0 {
		return
	}
	for row := range values.rows {
		to = to.put(uint64(int64(*values.at(row)) - least))
	}
}

func readIntegers[T integer](c *Coder, values column[T], mask T) {
	least := c.readVarint()
	from := c.unpackerFor(values.rows)
	if from.width == 0 {
		values.fill(T(least) & mask)
		return
	}
	for row := range values.rows {
		*values.at(row) = T(least+int64(from.at(row))) & mask
	}
}
