// Package packed is the form of a record in the replicated log.
//
// On its way to three disks a record is copied a dozen times, encrypted, hashed and cached, so its size
// is much of a node's work and memory. Scans are therefore packed in columns, to about a third of their Protocol
// Buffers form, without losing a bit. Other records, and calls for help and bearings, are few, and are as the sector writes them.
package packed

import (
	"bytes"
	"encoding/binary"
	"errors"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/columns"
)

// A record's first byte is its kind. These are beside the sector's own.
const scanRecord, fixesRecord, scanByRowsRecord = 'V', 'F', 'S'

var errDamaged = errors.New("the packed scan is damaged")

// Append appends a record's bytes in the log. A scan must have come through sector.Screen.
func Append(b []byte, record sector.Record) []byte {
	scan := record.Scan
	if scan == nil || len(scan.Calls)+len(scan.Bearings) > 0 {
		return record.Append(b)
	}
	kind := byte(scanRecord)
	if hasFixes(scan.Tracks) {
		kind = fixesRecord
	}
	b = append(binary.AppendUvarint(append(b, kind), uint64(len(scan.Site))), scan.Site...)
	b = binary.AppendUvarint(binary.AppendVarint(b, scan.TimeMs), uint64(len(scan.Tracks)))
	return appendReports(b, scan.Tracks, kind == fixesRecord)
}

// SiteOf returns the site of a packed scan, without reading its reports.
func SiteOf(b []byte) (site string, known bool) {
	if len(b) == 0 {
		return "", false
	}
	switch r := (reader{record: b[1:]}); b[0] {
	case scanRecord, fixesRecord:
		site = r.site()
		return site, !r.failed
	case scanByRowsRecord:
		r.takeLetters()
		site = r.text()
		return site, !r.failed
	}
	return "", false
}

func (r *reader) site() string {
	length := r.count()
	r.at += length
	return string(r.record[r.at-length : r.at])
}

// Decode reads what Append wrote. The record does not refer to b, but its strings share their memory.
func Decode(b []byte) (record sector.Record, err error) {
	switch {
	case catalogue.IsRecord(b): // to the sector, it is a tick
	case isInColumns(b):
		return Unpack(bytes.Clone(b))
	case len(b) > 0 && b[0] == scanByRowsRecord:
		record.Scan, err = decodeByRows(b[1:])
	default:
		return sector.DecodeRecord(b)
	}
	return record, err
}

func isInColumns(b []byte) bool { return len(b) > 0 && (b[0] == scanRecord || b[0] == fixesRecord) }

// Open is Decode for bytes that will not change. The record may refer to them.
func Open(b []byte) (sector.Record, error) {
	if isInColumns(b) {
		return Unpack(b)
	}
	return Decode(b)
}

// Keep is Decode for a record that has been read before. A scan with reports stays packed: the record has only its Packed.
func Keep(b []byte) (sector.Record, error) {
	if !isInColumns(b) {
		return Decode(b)
	}
	b = bytes.Clone(b)
	r := reader{record: b[1:]}
	_, timeMs, count := r.site(), r.signed(), r.unsigned()
	if r.failed || count == 0 || count > api.MaxTracks {
		return Unpack(b)
	}
	return sector.Record{Packed: sector.Packed{Record: b, Readings: r.rest(), Reports: int(count), TimeMs: timeMs}}, nil
}

// FirstPosition takes the bytes of a record's Packed that has reports, and reads little of them.
func FirstPosition(b []byte) (lat, lon float64) {
	r := reader{record: b[1:]}
	_, _, count := r.site(), r.signed(), r.unsigned()
	positions := make([][2]float64, count)
	_, _ = columns.Read(r.rest(), func(c *columns.Coder) { // they have been unpacked once
		columns.Numbers(c, positions, &positions[0][0], &positions[0][1])
	})
	return positions[0][0], positions[0][1]
}

// Unpack is Decode for the bytes of a record's Packed. The record refers to them.
func Unpack(b []byte) (sector.Record, error) {
	r := reader{record: b[1:]}
	site, timeMs, count := r.site(), r.signed(), r.unsigned()
	if r.failed || count > api.MaxTracks {
		return sector.Record{}, errDamaged
	}
	scan := &api.Scan{Site: site, TimeMs: timeMs, Tracks: roomFor(int(count))}
	if rest, err := readReports(r.rest(), scan.Tracks, b[0] == fixesRecord); err != nil || len(rest) > 0 {
		return sector.Record{}, errDamaged
	}
	return sector.Record{Scan: scan, Packed: sector.Packed{Record: b, Readings: r.rest(), Reports: int(count), TimeMs: timeMs}}, nil
}
