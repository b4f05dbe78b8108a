package sector

import (
	"encoding/json"
	"errors"
	"fmt"

	"coastpic/api"
	"coastpic/internal/coast"
)

// Record is one entry of a sector's log. It holds a scan, mail, an act or rules; with none it is a tick, which only moves the clock.
type Record struct {
	Scan      *api.Scan
	Packed    Packed // optional, with a scan, and the same as that
	Mail      *Mail
	Act       *api.Act
	Behind    bool             // with a tick: every replica is behind, so the live steps are to overtake the finals
	CaughtUp  bool             // with a tick: a replica has computed the finals that the live steps overtook
	Rules     string           // those that the log begins with, or an announcement of others: see Succession
	Sites     []coast.Site     // with rules: the sites that the sector begins with
	Others    []coast.Site     // and the other sectors' then. Earlier versions left them to each node's coast file
	Zones     []api.Zone       // and its zones
	Divisions []coast.Division // and those that it has made
	Change    Change           // with an announcement
	Leftovers []byte           // a piece of an earlier release's files, which only package migrate reads
}

// Packed is a scan as the log holds it, in a fifth of the memory. Whatever has to keep the scan shares this, and not its reports.
type Packed struct {
	Record   []byte
	Readings []byte // the end of that, which begins with its columns.Readings
	Reports  int
	TimeMs   int64
}

// TimeMs returns the time of a record's reports, if it has any.
func (r Record) TimeMs() (timeMs int64, timed bool) {
	if r.Scan == nil {
		return r.Packed.TimeMs, r.Packed.Reports > 0
	}
	return r.Scan.TimeMs, len(r.Scan.Tracks) > 0
}

// Reports counts the reports of a record's scan, which need not have been unpacked.
func (r Record) Reports() int {
	if r.Scan == nil {
		return r.Packed.Reports
	}
	return len(r.Scan.Tracks)
}

// A record's first byte is its kind.
const (
	tickRecord  = 't'
	scanRecord  = 's'
	mailRecord  = 'm'
	actRecord   = 'a'
	rulesRecord = 'r'
)

// A tick may have a second byte.
const behindTick, caughtUpTick = 1, 2

type rulesBody struct {
	Rules     string           `json:"rules"`
	Sites     []coast.Site     `json:"sites,omitempty"`
	Others    []coast.Site     `json:"others,omitempty"`
	Zones     []api.Zone       `json:"zones,omitempty"`
	Divisions []coast.Division `json:"divisions,omitempty"`
	Change    Change           `json:"change,omitzero"`
	Leftovers []byte           `json:"handover,omitempty"`
}

// Append appends the record's bytes in the log.
func (r Record) Append(b []byte) []byte {
	switch {
	case r.Scan != nil:
		b, _ = r.Scan.AppendBinary(append(b, scanRecord)) // it cannot fail
		return b
	case r.Mail != nil:
		return r.Mail.append(append(b, mailRecord))
	case r.Act != nil:
		text, _ := json.Marshal(r.Act) // it came as JSON, so its numbers are finite
		return append(append(b, actRecord), text...)
	case r.Rules != "", r.Leftovers != nil:
		text, _ := json.Marshal(rulesBody{r.Rules, r.Sites, r.Others, r.Zones, r.Divisions, r.Change, r.Leftovers}) // checked sites are finite
		return append(append(b, rulesRecord), text...)
	case r.Behind:
		return append(b, tickRecord, behindTick)
	case r.CaughtUp:
		return append(b, tickRecord, caughtUpTick)
	}
	return append(b, tickRecord)
}

// HoldsRules reports whether a record's bytes are those of rules, which every version can read.
func HoldsRules(b []byte) bool { return len(b) > 0 && b[0] == rulesRecord }

// DecodeRecord reads what Append wrote. The record does not refer to b.
func DecodeRecord(b []byte) (Record, error) {
	if len(b) == 0 {
		return Record{}, errors.New("the record is empty")
	}
	switch kind, body := b[0], b[1:]; kind {
	case tickRecord:
		return Record{Behind: len(body) > 0 && body[0] == behindTick, CaughtUp: len(body) > 0 && body[0] == caughtUpTick}, nil
	case scanRecord:
		scan := new(api.Scan)
		return Record{Scan: scan}, scan.UnmarshalBinary(body)
	case mailRecord:
		mail, err := decodeMail(body)
		return Record{Mail: mail}, err
	case actRecord:
		act := new(api.Act)
		return Record{Act: act}, json.Unmarshal(body, act)
	case rulesRecord:
		var rules rulesBody
		err := json.Unmarshal(body, &rules)
		return Record{
			Rules: rules.Rules, Sites: rules.Sites, Others: rules.Others, Zones: rules.Zones,
			Divisions: rules.Divisions, Change: rules.Change, Leftovers: rules.Leftovers,
		}, err
	default:
		return Record{}, fmt.Errorf("the record is of the unknown kind %q: a newer version wrote it, so upgrade this node", kind)
	}
}
