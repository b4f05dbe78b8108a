package table

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/sector"
)

var errOtherRows = errors.New("the file's rows do not match its list of groups")

// Reader reads one file. Its methods may be called from several goroutines.
type Reader struct {
	Groups []Group

	file *columnar.File
}

// NewReader opens a file.
func NewReader(content io.ReaderAt, bytes int64) (*Reader, error) {
	file, err := columnar.Open(content, bytes, schema)
	if err != nil {
		return nil, err
	}
	list, err := file.Note(groupsKey)
	if err != nil {
		return nil, err
	}
	reader := &Reader{file: file}
	return reader, json.Unmarshal(list, &reader.Groups)
}

// Entries returns the entries of one group, in the order of the log.
func (r *Reader) Entries(group int) ([]Entry, error) {
	entries, rows, err := r.Groups[group].emptyEntries(true)
	if err != nil || rows == 0 {
		return entries, err
	}
	// Only a file's last group can be without rows, so groups and row groups have the same numbers.
	if r.file.Rows(group) != rows {
		return nil, errOtherRows
	}
	// Somebody is waiting, so each half gets a core.
	second := make(chan error, 1)
	go func() { second <- r.readRows(group, rows/2, rows, entries) }()
	return entries, errors.Join(r.readRows(group, 0, rows/2, entries), <-second)
}

// EntriesOf is Entries for the scans of some sites. Of the others it reads three columns, and gives only their stamps.
func (r *Reader) EntriesOf(group int, wanted func(site string) bool) ([]Entry, error) {
	g := &r.Groups[group]
	entries, count, err := g.emptyEntries(false)
	if err != nil || count == 0 {
		return entries, err
	}
	if r.file.Rows(group) != count {
		return nil, errOtherRows
	}
	rows := r.file.Read(group)
	defer rows.Close()
	site, isWanted := "", false
	for i := 0; i < count && rows.Err() == nil && err == nil; i++ {
		if next := rows.Text(siteColumn, i); next != site { // a site's rows are together
			site, isWanted = next, wanted(next)
		}
		switch index := uint64(rows.Integer(sequenceColumn, i)) - g.FirstSequence; {
		case index >= uint64(len(entries)):
			err = errOtherRows
		case !isWanted:
			entries[index].StampMs, entries[index].Unread = rows.Integer(loggedColumn, i), true
		default:
			if entries[index].Record.Scan == nil {
				entries[index].makeRoom(g.Sizes[index])
			}
			err = (*row)(rows.Row(i)).putInto(entries)
		}
	}
	return entries, cmp.Or(rows.Err(), err)
}

func (r *Reader) readRows(group, from, to int, entries []Entry) error {
	rows := r.file.Read(group)
	defer rows.Close()
	for i := from; i < to; i++ {
		next := (*row)(rows.Row(i))
		if rows.Err() != nil {
			return rows.Err()
		}
		if err := next.putInto(entries); err != nil {
			return err
		}
	}
	return nil
}

// emptyEntries returns the group's entries, and may make room for their reports.
func (g *Group) emptyEntries(withRoom bool) (entries []Entry, rows int, err error) {
	entries = make([]Entry, len(g.Sizes))
	others := g.Others
	for i, size := range g.Sizes {
		entry := &entries[i]
		entry.Sequence = g.FirstSequence + uint64(i)
		rows += size
		switch {
		case size > 0 && withRoom:
			entry.makeRoom(size)
		case size > 0:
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

func (e *Entry) makeRoom(reports int) {
	e.Record.Scan, e.Verdicts = &api.Scan{Tracks: make([]api.Report, reports)}, make([]api.Verdict, reports)
}

func (r *row) putInto(entries []Entry) error {
	index, place := uint64(r.Integers[sequenceColumn])-entries[0].Sequence, uint64(r.Integers[placeColumn])
	if index >= uint64(len(entries)) || place >= uint64(len(entries[index].Reports())) {
		return fmt.Errorf("a row claims place %d of record %d, which its group lacks", place, r.Integers[sequenceColumn])
	}
	entry := &entries[index]
	scan := entry.Record.Scan
	if place == 0 { // one row alone, since the halves are read at once
		entry.StampMs = r.Integers[loggedColumn]
		scan.Site, scan.TimeMs = r.Texts[siteColumn], r.Integers[timeColumn]
	}
	entry.Verdicts[place] = api.Verdict(r.Texts[verdictColumn])
	return r.report(&scan.Tracks[place])
}
