// Package packed is the form of a record in the replicated log.
//
// On its way to three disks a record is copied a dozen times, encrypted, hashed and cached, so its size
// is much of a node's work and memory. Scans are therefore packed to about 40% of their Protocol
// Buffers form, without losing a bit. Other records, and calls for help, are few, and are as the sector writes them.
package packed

import (
	"encoding/binary"
	"errors"
	"slices"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/sector"
)

// A record's first byte is its kind. This one is beside the sector's own.
const (
	scanRecord = 'S'

	usualReportBytes, usualReportLetters = 72, 8
)

var errDamaged = errors.New("the packed scan is damaged")

// Append appends a record's bytes in the log. A scan must have come through sector.Screen.
//
// A scan is the letters of all its strings, so that they can be read back as one, and then its fields.
func Append(b []byte, record sector.Record) []byte {
	scan := record.Scan
	if scan == nil || len(scan.Calls) > 0 {
		return record.Append(b)
	}
	letters, described := lettersOf(scan)
	b = append(slices.Grow(b, len(letters)+usualReportBytes*len(scan.Tracks)), scanRecord)
	b = append(appendUnsigned(b, len(letters)), letters...)
	b = binary.AppendVarint(appendUnsigned(b, len(scan.Site)), scan.TimeMs)
	b = appendUnsigned(b, len(scan.Tracks), described)
	for i := range scan.Tracks {
		b = appendReport(b, &scan.Tracks[i], scan.TimeMs)
	}
	return b
}

// lettersOf also counts the reports that have particulars.
func lettersOf(scan *api.Scan) (letters []byte, described int) {
	letters = append(make([]byte, 0, usualReportLetters*len(scan.Tracks)), scan.Site...)
	for i := range scan.Tracks {
		letters = append(letters, scan.Tracks[i].Label...)
		if p := scan.Tracks[i].Particulars; p != nil {
			letters, described = append(append(append(letters, p.Name...), p.CallSign...), p.Destination...), described+1
		}
	}
	return letters, described
}

func appendUnsigned[T int | uint32](b []byte, values ...T) []byte {
	for _, value := range values {
		b = binary.AppendUvarint(b, uint64(value))
	}
	return b
}

// SiteOf returns the site of a packed scan, without reading its reports.
func SiteOf(b []byte) (site string, known bool) {
	if len(b) == 0 || b[0] != scanRecord {
		return "", false
	}
	r := reader{record: b[1:]}
	count := r.count()
	letters := r.rest()[:count]
	r.at += count
	size, sizeBytes := binary.Uvarint(r.rest())
	if r.failed || sizeBytes <= 0 || size > uint64(len(letters)) {
		return "", false
	}
	return string(letters[:size]), true
}

// Decode reads what Append wrote. The record does not refer to b, but its strings share their memory.
func Decode(b []byte) (sector.Record, error) {
	if catalogue.IsRecord(b) { // to the sector, it is a tick
		return sector.Record{}, nil
	}
	if len(b) == 0 || b[0] != scanRecord {
		return sector.DecodeRecord(b)
	}
	r := reader{record: b[1:]}
	letters := r.count()
	r.letters, r.at = string(r.rest()[:letters]), r.at+letters
	scan := &api.Scan{Site: r.text(), TimeMs: r.signed(), Tracks: make([]api.Report, r.count())}
	particulars := make([]api.Particulars, 0, r.count())
	for i := range scan.Tracks {
		particulars = r.report(&scan.Tracks[i], scan.TimeMs, particulars)
	}
	if r.failed || len(r.rest())+len(r.letters) > 0 {
		return sector.Record{}, errDamaged
	}
	return sector.Record{Scan: scan}, nil
}
