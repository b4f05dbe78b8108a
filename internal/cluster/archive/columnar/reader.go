package columnar

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
)

const readBytes = 32 << 10

// File is an open file. Its methods may be called from several goroutines.
type File struct {
	schema *Schema
	file   *parquet.File
}

// Open reads only a file's footer.
func Open(content io.ReaderAt, bytes int64, schema *Schema) (*File, error) {
	file, err := parquet.OpenFile(content, bytes, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(readBytes))
	return &File{schema, file}, err
}

// Note returns what Writer.Note was given.
func (f *File) Note(key string) ([]byte, error) {
	text, found := f.file.Lookup(key)
	if !found {
		return nil, fmt.Errorf("the file has no %s: read it with the version of coastpic that wrote it", key)
	}
	packed, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	return compression.Decode(nil, packed)
}

// Rows is the size of a row group, or 0 if there is no such group.
func (f *File) Rows(group int) int {
	if group >= len(f.file.RowGroups()) {
		return 0
	}
	return int(f.file.RowGroups()[group].NumRows())
}

// Rows reads one row group. It decodes only the pages that it is asked about, so rows are best taken in order.
// After a failure it gives zeros: look at Err before using what was read.
type Rows struct {
	integers, texts []cursor
	row             Row
	count           int
	err             error
}

// Read starts on a row group that has rows. Columns that an older file lacks are read as zero.
func (f *File) Read(group int) *Rows {
	rows := &Rows{row: f.schema.newRow(), count: f.Rows(group)}
	cursors := func(columns []Column) []cursor {
		cursors := make([]cursor, len(columns))
		for i, column := range columns {
			if leaf, found := f.file.Schema().Lookup(column.Name); found {
				cursors[i] = cursor{name: column.Name, chunk: f.file.RowGroups()[group].ColumnChunks()[leaf.ColumnIndex]}
			}
		}
		return cursors
	}
	rows.integers, rows.texts = cursors(f.schema.integers), cursors(f.schema.texts)
	return rows
}

// Integer returns one value.
func (r *Rows) Integer(column, row int) int64 { return r.value(&r.integers[column], row) }

// page returns a column's values from a row to the end of its page, which the next call for that column may overwrite.
// It returns none after a failure, or if the file lacks the column.
func (r *Rows) page(column, row int) []int64 {
	c := &r.integers[column]
	if r.value(c, row); r.err != nil || c.chunk == nil {
		return nil
	}
	return c.values[row-c.first:]
}

// pair is page for two columns that every file has.
func (r *Rows) pair(a, b, row int) (as, bs []int64) {
	as, bs = r.page(a, row), r.page(b, row)
	length := min(len(as), len(bs), r.count-row)
	if length == 0 {
		r.err = cmp.Or(r.err, errors.New("the file lacks a column that all have"))
	}
	return as[:length], bs[:length]
}

// Pairs calls each with runs of two columns' values, from the first row to the last. It must not read those columns of other rows.
func (r *Rows) Pairs(a, b int, each func(as, bs []int64)) {
	for row := 0; row < r.count && r.err == nil; {
		as, bs := r.pair(a, b, row)
		each(as, bs)
		row += len(as)
	}
}

// Text returns one value. It shares memory with others of its page.
func (r *Rows) Text(column, row int) string {
	c := &r.texts[column]
	if place := r.value(c, row); place+1 < int64(len(c.ends)) {
		return c.text[c.ends[place]:c.ends[place+1]]
	}
	return ""
}

// Row returns all of a row's values, which the next call overwrites.
func (r *Rows) Row(row int) *Row {
	for column := range r.integers {
		r.row.Integers[column] = r.value(&r.integers[column], row)
	}
	for column := range r.texts {
		r.row.Texts[column] = r.Text(column, row)
	}
	return &r.row
}

func (r *Rows) value(c *cursor, row int) int64 {
	if place := uint(row - c.first); place < uint(len(c.values)) {
		return c.values[place]
	}
	return r.turnPage(c, row)
}

func (r *Rows) turnPage(c *cursor, row int) int64 {
	if c.chunk == nil || r.err != nil {
		return 0
	}
	if err := c.load(row); err != nil {
		r.err = cmp.Or(r.err, fmt.Errorf("column %s: %w", c.name, err))
		return 0
	}
	return c.values[row-c.first]
}

// Err is the first failure.
func (r *Rows) Err() error { return r.err }

// Close gives the buffers back.
func (r *Rows) Close() {
	for _, cursors := range [][]cursor{r.integers, r.texts} {
		for _, c := range cursors {
			if c.pages != nil {
				_ = c.pages.Close() // it holds only memory
			}
		}
	}
}
