// Package columns packs rows of numbers column by column, without losing a bit.
//
// Reports are most of what a node copies, logs and holds, and as they are decoded they take 160 bytes or more. But the values of one
// field in one scan are much alike. So each takes only the bits that tell it from the least of its column: about 40 bytes a report.
// Since all of a column have one width, they are read without the branches that varints need. See journal/speed-scans.md.
package columns

import (
	"errors"
	"slices"
	"sync"
	"unsafe"
)

var errDamaged = errors.New("the columns are damaged")

// Coder either writes columns or reads them, so that one list of a row's fields serves for both.
// A column is named by its field in the first row, so there must be a row.
type Coder struct {
	reading bool
	bytes   []byte // that have been written, or are still to be read
	failed  bool

	scratch []int64
}

var coders = sync.Pool{New: func() any { return new(Coder) }}

// Append appends the columns that a function names.
func Append(b []byte, code func(*Coder)) []byte {
	b, _ = run(false, b, code)
	return b
}

// Read fills the columns that a function names, and returns the bytes after them.
func Read(b []byte, code func(*Coder)) (rest []byte, err error) { return run(true, b, code) }

func run(reading bool, b []byte, code func(*Coder)) (_ []byte, err error) {
	c := coders.Get().(*Coder)
	defer coders.Put(c)
	c.reading, c.bytes, c.failed = reading, b, false
	code(c)
	if c.failed {
		err = errDamaged
	}
	b, c.bytes = c.bytes, nil
	return b, err
}

func (c *Coder) fail() { c.bytes, c.failed = nil, true }

// room returns a list for a column's values.
func (c *Coder) room(rows int) []int64 {
	c.scratch = slices.Grow(c.scratch[:0], rows)[:rows]
	return c.scratch
}

// column is one field of every row.
type column[T any] struct {
	first        unsafe.Pointer
	stride, rows int
}

// columnOf takes a field of the first row.
func columnOf[Row, T any](rows []Row, field *T) column[T] {
	size := unsafe.Sizeof(rows[0])
	if uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(&rows[0])) > size-unsafe.Sizeof(*field) {
		panic("the field is not one of the first row's")
	}
	return column[T]{unsafe.Pointer(field), int(size), len(rows)}
}

func (c column[T]) at(row int) *T { return (*T)(unsafe.Add(c.first, row*c.stride)) }

func (c column[T]) fill(value T) {
	for row := range c.rows {
		*c.at(row) = value
	}
}
