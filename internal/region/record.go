package region

import (
	"encoding/json"
	"errors"
	"fmt"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// Record is one entry of a region's log. At most one of Scan, Handover and Rules is set; with none
// it is a tick, which only moves the clock.
type Record struct {
	Scan *api.Scan
	// Copy marks a scan whose reports were accepted by a neighbour, and lie in this region's margin.
	Copy     bool
	Handover *Handover
	Rules    string // the fingerprint of the rules in force from here on
}

// RestartPrefix before a record's rules asks whoever feeds the region to Restart it there.
const RestartPrefix = "restart "

// Handover carries ids across a seam.
type Handover = tracking.Handover

// A record's first byte is its kind.
const (
	tickRecord     = 't'
	scanRecord     = 's'
	copyRecord     = 'c'
	handoverRecord = 'h'
	rulesRecord    = 'r'
)

// Append appends the record's bytes in the log.
func (r Record) Append(b []byte) []byte {
	switch {
	case r.Scan != nil:
		kind := byte(scanRecord)
		if r.Copy {
			kind = copyRecord
		}
		b, _ = r.Scan.AppendBinary(append(b, kind)) // it cannot fail
		return b
	case r.Handover != nil:
		text, _ := json.Marshal(r.Handover) // integers only
		return append(append(b, handoverRecord), text...)
	case r.Rules != "":
		return append(append(b, rulesRecord), r.Rules...)
	}
	return append(b, tickRecord)
}

// DecodeRecord reads what Append wrote. The record does not refer to b.
func DecodeRecord(b []byte) (Record, error) {
	if len(b) == 0 {
		return Record{}, errors.New("the record is empty")
	}
	switch kind, body := b[0], b[1:]; kind {
	case tickRecord:
		return Record{}, nil
	case scanRecord, copyRecord:
		scan := new(api.Scan)
		return Record{Scan: scan, Copy: kind == copyRecord}, scan.UnmarshalBinary(body)
	case handoverRecord:
		handover := new(Handover)
		return Record{Handover: handover}, json.Unmarshal(body, handover)
	case rulesRecord:
		return Record{Rules: string(body)}, nil
	default:
		return Record{}, fmt.Errorf("the record is of the unknown kind %q: a newer version wrote it, so upgrade this node", kind)
	}
}
