package columnar

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

const (
	// batchRows are turned into columns at a time, few enough to stay in the processor's cache.
	batchRows = 256
	// pageRows is the same for every column, so whoever wants a few rows decodes one page of each.
	pageRows = 32 * batchRows

	magic = "PAR1"
)

// Writer writes one file.
type Writer struct {
	schema     *Schema
	beforeStep func()

	to     io.Writer
	offset int64
	err    error // the first, after which nothing is written

	integers []integerChunk
	texts    []textChunk
	inFile   []*chunk // the same, in the order of the file's columns
	scratch  scratch

	footer  format.FileMetaData
	indexes [][]pageIndex // by group and column
}

// NewWriter starts a file. It calls beforeStep every millisecond or so while it encodes, and that may wait.
func NewWriter(to io.Writer, schema *Schema, beforeStep func()) *Writer {
	w := &Writer{
		schema: schema, beforeStep: beforeStep, to: to, footer: schema.emptyFooter(),
		integers: make([]integerChunk, len(schema.integers)), texts: make([]textChunk, len(schema.texts)),
		inFile: make([]*chunk, len(schema.integers)+len(schema.texts)),
	}
	place := func(c *chunk, column Column) {
		leaf, _ := schema.parquet.Lookup(column.Name)
		c.Column, c.scratch, w.inFile[leaf.ColumnIndex] = column, &w.scratch, c
	}
	for i, column := range schema.integers {
		place(&w.integers[i].chunk, column)
	}
	for i, column := range schema.texts {
		place(&w.texts[i].chunk, column)
	}
	return w
}

// footerOf has the library describe some columns, by writing a file without rows.
func footerOf(schema *parquet.Schema) format.FileMetaData {
	var empty bytes.Buffer
	err := parquet.NewGenericWriter[any](&empty, schema).Close()
	file, openErr := parquet.OpenFile(bytes.NewReader(empty.Bytes()), int64(empty.Len()))
	if err := cmp.Or(err, openErr); err != nil {
		panic(err) // a schema is a constant
	}
	described := file.Metadata()
	return format.FileMetaData{Version: described.Version, Schema: described.Schema, ColumnOrders: described.ColumnOrders, CreatedBy: "coastpic"}
}

// WriteGroup writes a row group. It asks for the rows in order, and each is zero when fill gets it.
func (w *Writer) WriteGroup(rows int, fill func(i int, row *Row)) error {
	if rows == 0 {
		return w.err
	}
	batch, wide, long := make([]Row, min(rows, batchRows)), len(w.integers), len(w.texts)
	integers, texts := make([]int64, wide*len(batch)), make([]string, long*len(batch))
	for i := range batch {
		batch[i] = Row{integers[i*wide:][:wide], texts[i*long:][:long]}
	}
	for first := 0; first < rows; first += len(batch) {
		if first%(pageRows/2) == 0 {
			w.beforeStep()
		}
		batch = batch[:min(len(batch), rows-first)]
		clear(integers)
		clear(texts)
		for i := range batch {
			fill(first+i, &batch[i])
		}
		for c := range w.integers {
			w.integers[c].add(integers[c:len(batch)*wide], wide)
		}
		for c := range w.texts {
			w.texts[c].add(texts[c:len(batch)*long], long)
		}
		if end := first + len(batch); end%pageRows == 0 || end == rows {
			w.endPages()
		}
	}
	w.endGroup(rows)
	return w.err
}

func (w *Writer) endPages() {
	w.beforeStep()
	for c := range w.integers {
		w.integers[c].endPage()
	}
	for c := range w.texts {
		w.texts[c].endPage()
	}
}

func (w *Writer) endGroup(rows int) {
	for c := range w.integers {
		w.integers[c].endDictionary()
	}
	for c := range w.texts {
		w.beforeStep()
		w.texts[c].endDictionary()
	}
	w.begin()
	group := format.RowGroup{NumRows: int64(rows), FileOffset: w.offset, Ordinal: int16(len(w.footer.RowGroups))}
	indexes := make([]pageIndex, len(w.inFile))
	for i, c := range w.inFile {
		w.beforeStep()
		var described format.ColumnMetaData
		described, indexes[i] = c.describe(w.offset)
		w.write(c.dictionaryPage)
		w.write(c.pages)
		c.written = written{pages: c.pages[:0]}
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: described})
		group.TotalByteSize += described.TotalUncompressedSize
	}
	group.TotalCompressedSize = w.offset - group.FileOffset
	w.footer.NumRows += group.NumRows
	w.footer.RowGroups, w.indexes = append(w.footer.RowGroups, group), append(w.indexes, indexes)
}

func (w *Writer) begin() {
	if w.offset == 0 {
		w.write([]byte(magic))
	}
}

func (w *Writer) write(b []byte) {
	if w.err == nil && len(b) > 0 {
		_, w.err = w.to.Write(b)
	}
	w.offset += int64(len(b))
}

func appendThrift(b []byte, value any) []byte {
	encoded, _ := thrift.Marshal(new(thrift.CompactProtocol), value) // it fails only on a type that is none of the format's
	return append(b, encoded...)
}

// Note puts bytes into the file's metadata, compressed and in base 64.
func (w *Writer) Note(key string, content []byte) {
	packed := base64.StdEncoding.EncodeToString(compression.encoder.EncodeAll(content, nil))
	w.footer.KeyValueMetadata = append(w.footer.KeyValueMetadata, format.KeyValue{Key: key, Value: packed})
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.begin()
	var tail []byte
	add := func(value any) (offset int64, length int32) {
		start := len(tail)
		tail = appendThrift(tail, value)
		return w.offset + int64(start), int32(len(tail) - start)
	}
	w.eachIndex(func(c *format.ColumnChunk, index *pageIndex) {
		if len(index.bounds.MinValues) > 0 {
			c.ColumnIndexOffset, c.ColumnIndexLength = add(&index.bounds)
		}
	})
	w.eachIndex(func(c *format.ColumnChunk, index *pageIndex) {
		c.OffsetIndexOffset, c.OffsetIndexLength = add(&index.places)
	})
	_, length := add(&w.footer)
	w.write(append(binary.LittleEndian.AppendUint32(tail, uint32(length)), magic...))
	return w.err
}

func (w *Writer) eachIndex(do func(*format.ColumnChunk, *pageIndex)) {
	for g, indexes := range w.indexes {
		for c := range indexes {
			do(&w.footer.RowGroups[g].Columns[c], &indexes[c])
		}
	}
}
