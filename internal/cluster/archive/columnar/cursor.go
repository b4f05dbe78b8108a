package columnar

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// cursor is one column of a row group, with one page decoded. The library checks each page's CRC.
type cursor struct {
	name  string
	chunk parquet.ColumnChunk // nil if the file lacks the column
	pages parquet.Pages

	first  int     // the page's first row
	values []int64 // of a column of strings: places in ends

	// String i is text[ends[i]:ends[i+1]]. They are the page's own, or its dictionary's.
	text string
	ends []uint32

	listed bool    // the dictionary has been read
	list   []int64 // a dictionary of integers
}

// load decodes the page that holds a row.
func (c *cursor) load(row int) error {
	if c.pages == nil {
		c.pages = c.chunk.Pages()
	}
	if c.first, c.values = c.first+len(c.values), c.values[:0]; c.first != row {
		if err := c.seek(row); err != nil {
			return err
		}
	}
	page, err := c.pages.ReadPage()
	if err != nil {
		return err
	}
	defer parquet.Release(page)
	if c.decode(page); row < c.first || row >= c.first+len(c.values) {
		return fmt.Errorf("row %d is not where the file's index says", row)
	}
	return nil
}

func (c *cursor) seek(row int) error {
	index, err := c.chunk.OffsetIndex()
	if err != nil {
		return err
	}
	after := sort.Search(index.NumPages(), func(page int) bool { return index.FirstRowIndex(page) > int64(row) })
	if after == 0 {
		return fmt.Errorf("the file's index lacks row %d", row)
	}
	if first := index.FirstRowIndex(after - 1); first != int64(c.first) {
		c.first = int(first)
		return c.pages.SeekToRow(first)
	}
	return nil
}

func (c *cursor) decode(page parquet.Page) {
	dictionary := page.Dictionary()
	if dictionary != nil && !c.listed {
		c.list, c.listed = c.widen(nil, dictionary.Page()), true
	}
	if c.values = c.widen(c.values, page); dictionary != nil && c.ends == nil {
		for i, place := range c.values {
			c.values[i] = c.list[place]
		}
	}
}

// widen returns a page's values as int64s. It keeps strings, and returns their places.
func (c *cursor) widen(values []int64, page parquet.Page) []int64 {
	data, count := page.Data(), int(page.NumValues())
	values = slices.Grow(values[:0], count)[:count]
	switch data.Kind() {
	case encoding.Boolean:
		bits := data.Boolean()
		for i := range values {
			values[i] = int64(bits[i/8] >> (i % 8) & 1)
		}
	case encoding.Int32:
		for i, v := range data.Int32() {
			values[i] = int64(v)
		}
	case encoding.Int64:
		copy(values, data.Int64())
	case encoding.Double:
		for i, v := range data.Double() {
			values[i] = int64(math.Float64bits(v))
		}
	default:
		text, ends := data.ByteArray()
		c.text, c.ends = string(text), append(c.ends[:0], ends...)
		for i := range values {
			values[i] = int64(i)
		}
	}
	return values
}
