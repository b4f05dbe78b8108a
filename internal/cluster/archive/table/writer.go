package table

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/sector"
)

// Entry is one record of a sector's log, and what the sector made of it.
type Entry struct {
	Sequence uint64
	StampMs  int64
	Record   sector.Record
	Verdicts []api.Verdict // one for each report of Record.Scan
}

// Reports returns the reports of the entry's scan, if it has one.
func (e *Entry) Reports() []api.Report {
	if e.Record.Scan == nil {
		return nil
	}
	return e.Record.Scan.Tracks
}

// Group describes a run of consecutive entries that is read as a whole. If it has reports, it is
// one of Parquet's row groups.
type Group struct {
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	MaxStampMs    int64  `json:"max_stamp_ms"`
	// Sizes has the number of reports of each entry.
	Sizes []int `json:"sizes"`
	// Others has the entries without reports, in order.
	Others []other `json:"others"`
}

type other struct {
	StampMs int64  `json:"stamp_ms"`
	Record  []byte `json:"record,omitempty"` // as in the log
}

const (
	// groupsKey names the file's list of groups: JSON, compressed, in base 64.
	groupsKey = "coastpic.groups.v1"

	// A group lasts groupMs, but a quiet sector's waits for minGroupRows, to share the cost of the
	// columns' headers, and a flood's is cut at maxGroupRows, to bound memory.
	groupMs      = 10_000
	minGroupRows = 20_000
	maxGroupRows = 500_000

	// batchRows are turned into columns at a time, few enough to stay in the processor's cache.
	batchRows = 512
)

// Writer writes one file. Its bytes are a function of the entries alone.
type Writer struct {
	// BeforeStep, if set, is called every millisecond or so while a group is encoded, and may wait.
	BeforeStep func()

	file   *parquet.GenericWriter[any]
	groups []Group
	open   gathering
}

// NewWriter starts a file.
func NewWriter(to io.Writer) *Writer {
	return &Writer{file: parquet.NewGenericWriter[any](to, schema, parquet.Compression(compression),
		parquet.WriteBufferSize(0), parquet.DataPageStatistics(false), parquet.PageBufferSize(pageBytes))}
}

// Add takes the next entry of the log.
func (w *Writer) Add(entry Entry) error {
	if w.open.rows >= maxGroupRows || w.open.rows >= minGroupRows && entry.StampMs/groupMs > w.open.firstStampMs/groupMs {
		if err := w.writeGroup(); err != nil {
			return err
		}
	}
	w.open.add(&entry)
	return nil
}

// Close finishes a file that has at least one entry.
func (w *Writer) Close() error {
	if err := w.writeGroup(); err != nil {
		return err
	}
	list, err := json.Marshal(w.groups)
	if err != nil {
		return err
	}
	if list, err = compression.Encode(nil, list); err != nil {
		return err
	}
	w.file.SetKeyValueMetadata(groupsKey, base64.StdEncoding.EncodeToString(list))
	return w.file.Close()
}

func (w *Writer) writeGroup() error {
	w.step()
	w.groups = append(w.groups, w.open.Group)
	rows, values := make([]row, min(w.open.rows, batchRows)), make([]parquet.Value, min(w.open.rows, batchRows))
	for batch := range slices.Chunk(w.open.byLabel(), batchRows) {
		w.step()
		for i, at := range batch {
			rows[i].set(&w.open, at)
		}
		if err := w.writeRows(rows[:len(batch)], values[:len(batch)]); err != nil {
			return err
		}
	}
	w.open = gathering{}
	return w.file.Flush()
}

func (w *Writer) step() {
	if w.BeforeStep != nil {
		w.BeforeStep()
	}
}

func (w *Writer) writeRows(rows []row, values []parquet.Value) error {
	write := func(c column) error {
		leaf, _ := schema.Lookup(c.name)
		_, err := w.file.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(values)
		return err
	}
	for c, column := range integers {
		for i := range rows {
			values[i] = parquet.Int64Value(rows[i].integers[c]) // narrower columns take its low bits
		}
		if err := write(column); err != nil {
			return err
		}
	}
	for c, column := range texts {
		for i := range rows {
			text := rows[i].texts[c]
			values[i] = parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text)))
		}
		if err := write(column); err != nil {
			return err
		}
	}
	return nil
}
