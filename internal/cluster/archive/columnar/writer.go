package columnar

import (
	"cmp"
	"encoding/base64"
	"io"
	"unsafe"

	"github.com/parquet-go/parquet-go"
)

// batchRows are turned into columns at a time, few enough to stay in the processor's cache.
const batchRows = 512

// booleanPageRows are about as many as the other columns' pages have. By its bytes, a page would have a million for a reader to decode.
const booleanPageRows = 64 * batchRows

// Writer writes one file.
type Writer struct {
	schema     *Schema
	file       *parquet.GenericWriter[any]
	beforeStep func()
}

// NewWriter starts a file. It calls beforeStep every millisecond or so while it encodes, and that may wait.
func NewWriter(to io.Writer, schema *Schema, beforeStep func()) *Writer {
	options := []parquet.WriterOption{
		schema.parquet, parquet.Compression(compression), parquet.WriteBufferSize(0), parquet.DataPageStatistics(false), parquet.PageBufferSize(pageBytes),
	}
	for _, column := range schema.texts { // in a group of all the sites, the least and greatest text would rule nothing out
		options = append(options, parquet.SkipPageBounds(column.Name))
	}
	return &Writer{schema, parquet.NewGenericWriter[any](to, options...), beforeStep}
}

// WriteGroup writes a row group. Each row is zero when fill gets it.
func (w *Writer) WriteGroup(rows int, fill func(i int, row *Row)) error {
	batch, values := make([]Row, min(rows, batchRows)), make([]parquet.Value, min(rows, batchRows))
	wide, long := len(w.schema.integers), len(w.schema.texts)
	integers, texts := make([]int64, wide*len(batch)), make([]string, long*len(batch))
	for i := range batch {
		batch[i] = Row{integers[i*wide:][:wide], texts[i*long:][:long]}
	}
	for first := 0; first < rows; first += len(batch) {
		w.beforeStep()
		batch = batch[:min(len(batch), rows-first)]
		clear(integers)
		clear(texts)
		for i := range batch {
			fill(first+i, &batch[i])
		}
		err := w.writeBatch(integers, texts, values[:len(batch)])
		if err == nil && (first+len(batch))%booleanPageRows == 0 {
			err = w.endBooleanPages()
		}
		if err != nil {
			return err
		}
	}
	return w.file.Flush()
}

func (w *Writer) writeBatch(integers []int64, texts []string, values []parquet.Value) error {
	write := func(c Column) error {
		leaf, _ := w.schema.parquet.Lookup(c.Name)
		_, err := w.file.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(values)
		return err
	}
	for c, column := range w.schema.integers {
		for i, at, stride := 0, c, len(w.schema.integers); i < len(values); i, at = i+1, at+stride {
			values[i] = parquet.Int64Value(integers[at])
		}
		if err := write(column); err != nil {
			return err
		}
	}
	for c, column := range w.schema.texts {
		for i := range values {
			text := texts[i*len(w.schema.texts)+c]
			values[i] = parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text)))
		}
		if err := write(column); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) endBooleanPages() (err error) {
	for _, column := range w.schema.integers {
		if column.Node.Type().Kind() == parquet.Boolean {
			leaf, _ := w.schema.parquet.Lookup(column.Name)
			err = cmp.Or(err, w.file.ColumnWriters()[leaf.ColumnIndex].Flush())
		}
	}
	return err
}

// Note puts bytes into the file's metadata, compressed and in base 64.
func (w *Writer) Note(key string, content []byte) {
	w.file.SetKeyValueMetadata(key, base64.StdEncoding.EncodeToString(compression.encoder.EncodeAll(content, nil)))
}

// Close finishes the file.
func (w *Writer) Close() error { return w.file.Close() }
