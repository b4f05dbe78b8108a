package table

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/sector"
)

// Reader reads one file. Its methods may be called from several goroutines.
type Reader struct {
	Groups []Group

	file *parquet.File
}

// NewReader opens a file's content.
func NewReader(content []byte) (*Reader, error) {
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	text, found := file.Lookup(groupsKey)
	if !found {
		return nil, fmt.Errorf("the file has no %s: read it with the version of coastpic that wrote it", groupsKey)
	}
	list, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	if list, err = compression.Decode(nil, list); err != nil {
		return nil, err
	}
	reader := &Reader{file: file}
	return reader, json.Unmarshal(list, &reader.Groups)
}

// Entries returns the entries of one group, in the order of the log.
func (r *Reader) Entries(group int) ([]Entry, error) {
	entries, rows, err := r.Groups[group].emptyEntries()
	if err != nil || rows == 0 {
		return entries, err
	}
	// Only a file's last group can be without rows, so groups and row groups have the same numbers.
	if group >= len(r.file.RowGroups()) || r.file.RowGroups()[group].NumRows() != int64(rows) {
		return nil, errors.New("the file's rows do not match its list of groups")
	}
	// Somebody is waiting, so each half gets a core.
	rowGroup, half := r.file.RowGroups()[group], rows/2
	second := make(chan error, 1)
	go func() { second <- readRows(rowGroup, half, rows, entries) }()
	return entries, errors.Join(readRows(rowGroup, 0, half, entries), <-second)
}

func readRows(group parquet.RowGroup, from, to int, entries []Entry) error {
	columns := newColumnReaders(group)
	defer columns.close()
	for _, reader := range columns.readers {
		if err := reader.SeekToRow(int64(from)); err != nil {
			return err
		}
	}
	for batch := make([]row, min(to-from, batchRows)); from < to; from += len(batch) {
		batch = batch[:min(to-from, len(batch))]
		if err := columns.read(batch); err != nil {
			return err
		}
		for i := range batch {
			if err := batch[i].putInto(entries); err != nil {
				return err
			}
		}
	}
	return nil
}

// emptyEntries returns the group's entries, with room for their reports.
func (g *Group) emptyEntries() (entries []Entry, rows int, err error) {
	entries = make([]Entry, len(g.Sizes))
	others := g.Others
	for i, size := range g.Sizes {
		entry := &entries[i]
		entry.Sequence = g.FirstSequence + uint64(i)
		rows += size
		switch {
		case size > 0:
			entry.Record.Scan, entry.Verdicts = &api.Scan{Tracks: make([]api.Report, size)}, make([]api.Verdict, size)
		case len(others) == 0:
			return nil, 0, fmt.Errorf("the file lacks record %d", entry.Sequence)
		default:
			if entry.Record, err = sector.DecodeRecord(others[0].Record); err != nil {
				return nil, 0, fmt.Errorf("record %d: %w", entry.Sequence, err)
			}
			entry.StampMs, others = others[0].StampMs, others[1:]
		}
	}
	return entries, rows, nil
}

func (r *row) putInto(entries []Entry) error {
	index, place := uint64(r.integers[sequenceColumn])-entries[0].Sequence, uint64(r.integers[placeColumn])
	if index >= uint64(len(entries)) || place >= uint64(len(entries[index].Reports())) {
		return fmt.Errorf("a row claims place %d of record %d, which its group lacks", place, r.integers[sequenceColumn])
	}
	entry := &entries[index]
	scan := entry.Record.Scan
	if place == 0 { // one row alone, since the halves are read at once
		entry.StampMs = r.integers[loggedColumn]
		scan.Site, scan.TimeMs = r.texts[siteColumn], r.integers[timeColumn]
	}
	entry.Verdicts[place] = api.Verdict(r.texts[verdictColumn])
	return r.report(&scan.Tracks[place])
}

// columnReaders reads all the columns of a row group in step.
type columnReaders struct {
	schema  *parquet.Schema // the file's own: an older one lacks some columns, which are read as zero
	readers []parquet.ColumnChunkValueReader
	values  []parquet.Value
}

func newColumnReaders(group parquet.RowGroup) *columnReaders {
	c := &columnReaders{schema: group.Schema(), values: make([]parquet.Value, batchRows)}
	for _, chunk := range group.ColumnChunks() {
		c.readers = append(c.readers, parquet.NewColumnChunkValueReader(chunk))
	}
	return c
}

func (c *columnReaders) close() {
	for _, reader := range c.readers {
		_ = reader.Close() // it holds only memory
	}
}

func (c *columnReaders) read(rows []row) error {
	for index, column := range integers {
		err := c.readColumn(column, rows, func(rows []row, values []parquet.Value) {
			for i := range values {
				rows[i].integers[index] = values[i].Int64()
			}
		})
		if err != nil {
			return err
		}
	}
	for index, column := range texts {
		last := "" // most rows repeat the one before, and can share its string
		err := c.readColumn(column, rows, func(rows []row, values []parquet.Value) {
			for i := range values {
				if text := values[i].ByteArray(); string(text) != last {
					last = string(text)
				}
				rows[i].texts[index] = last
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readColumn hands over values a page at a time, since the next page reuses their memory.
func (c *columnReaders) readColumn(column column, rows []row, take func([]row, []parquet.Value)) error {
	leaf, found := c.schema.Lookup(column.name)
	for found && len(rows) > 0 {
		n, err := c.readers[leaf.ColumnIndex].ReadValues(c.values[:len(rows)])
		take(rows, c.values[:n])
		rows = rows[n:]
		if err != nil && (len(rows) > 0 || !errors.Is(err, io.EOF)) {
			return fmt.Errorf("column %s: %w", column.name, err)
		}
	}
	return nil
}
