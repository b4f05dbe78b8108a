package region

import (
	"encoding/json"
	"errors"
	"fmt"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// Record is one entry of a region's log. It holds a scan, a handover, a settlement, or else rules, splits or both;
// with none it is a tick, which only moves the clock.
type Record struct {
	Scan *api.Scan
	// Copy marks a scan whose reports were accepted by a neighbour, and lie in this region's margin.
	Copy       bool
	Handover   *Handover
	Settlement *Settlement
	Rules      string // the fingerprint of the rules in force from here on
	Splits     *coast.Splits
	// Start asks the parent of the planned split to give it its time.
	Start bool
}

// TimeMs returns the time that a record is about, if it has reports, a handover or a settlement.
func (r Record) TimeMs() (timeMs int64, timed bool) {
	switch {
	case r.Scan != nil:
		return r.Scan.TimeMs, len(r.Scan.Tracks) > 0
	case r.Handover != nil:
		return r.Handover.TimeMs, true
	case r.Settlement != nil:
		return r.Settlement.TimeMs, true
	}
	return 0, false
}

// RestartPrefix before a record's rules asks whoever feeds the region to Restart it there.
const RestartPrefix = "restart "

// Handover carries ids across a seam.
type Handover = tracking.Handover

// A record's first byte is its kind.
const (
	tickRecord       = 't'
	scanRecord       = 's'
	copyRecord       = 'c'
	handoverRecord   = 'h'
	settlementRecord = 'e'
	rulesRecord      = 'r'
	splitsRecord     = 'p'
)

type splitsBody struct {
	Rules  string        `json:"rules,omitempty"`
	Splits *coast.Splits `json:"splits"`
	Start  bool          `json:"start,omitempty"`
}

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
		text, _ := json.Marshal(r.Handover) // its numbers are finite
		return append(append(b, handoverRecord), text...)
	case r.Settlement != nil:
		text, _ := json.Marshal(r.Settlement) // it cannot fail
		return append(append(b, settlementRecord), text...)
	case r.Splits != nil:
		text, _ := json.Marshal(splitsBody{r.Rules, r.Splits, r.Start}) // a checked seam is finite
		return append(append(b, splitsRecord), text...)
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
	case settlementRecord:
		settlement := new(Settlement)
		return Record{Settlement: settlement}, json.Unmarshal(body, settlement)
	case rulesRecord:
		return Record{Rules: string(body)}, nil
	case splitsRecord:
		var s splitsBody
		err := json.Unmarshal(body, &s)
		return Record{Rules: s.Rules, Splits: s.Splits, Start: s.Start}, err
	default:
		return Record{}, fmt.Errorf("the record is of the unknown kind %q: a newer version wrote it, so upgrade this node", kind)
	}
}
