package api

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
)

// Call is a call for help, of any age. No flaw makes a decoder refuse one: a field that cannot be true is dropped, and the call stands.
type Call struct {
	Kind    string            `json:"kind"`
	MMSI    uint32            `json:"mmsi,omitempty"`
	HeardMs int64             `json:"heard_ms,omitempty"` // 0 for the scan's time
	Lat     Optional[float64] `json:"lat,omitzero"`       // given together with Lon, or not at all
	Lon     Optional[float64] `json:"lon,omitzero"`
	Text    string            `json:"text,omitempty"` // cut to MaxTextBytes
	// PositionAgeMs is how old the position was when the call was heard. A DSC radio may keep one for a day.
	PositionAgeMs int64 `json:"position_age_ms,omitempty"`
}

// The kinds of call. AgroundCall and AdriftCall are kinds too, for a status that came with no position that can be reported.
const (
	BeaconCall = "beacon"
	DSCCall    = "dsc"
	TextCall   = "text"
	CancelCall = "cancel" // its sender says that it needs no help. Its earlier calls still stand
	SafetyText = "safety" // a safety text with none of the usual words for distress
)

// PassedOn is the text of a call that a neighbouring coast's picture shows. Such a call flags no track, since the flag would go back as a new call.
const PassedOn = "passed on by a neighbouring coast"

// MaxCalls is the most calls that one scan may have.
const MaxCalls = 1000

const callsField = 4 // of a scan

var errTooManyCalls = fmt.Errorf("it has over %d calls: send them in several scans", MaxCalls)

// Located says whether the call has a position.
func (c *Call) Located() bool { return c.Lat.Given && c.Lon.Given }

// IsStatus tells a navigational status, which a transponder repeats by itself, from a message.
func (c *Call) IsStatus() bool { return c.Kind == AgroundCall || c.Kind == AdriftCall }

func (c *Call) tidy() {
	if onEarth := math.Abs(c.Lat.Value) <= 90 && math.Abs(c.Lon.Value) <= 180; !onEarth || !c.Located() { // AIS says 91 and 181 for none
		c.Lat, c.Lon, c.PositionAgeMs = Optional[float64]{}, Optional[float64]{}, 0
	}
	for _, text := range [...]*string{&c.Kind, &c.Text} {
		if len(*text) > MaxTextBytes {
			*text = strings.Clone(strings.ToValidUTF8((*text)[:MaxTextBytes], ""))
		}
	}
}

func (c *Call) write(b []byte) []byte {
	b = writeString(b, `{"kind":`, c.Kind)
	b = writeKnown(b, `,"mmsi":`, c.MMSI, writeInteger)
	b = writeKnown(b, `,"heard_ms":`, c.HeardMs, writeInteger)
	if c.Located() {
		b = writeDouble(writeDouble(b, `,"lat":`, c.Lat.Value), `,"lon":`, c.Lon.Value)
	}
	b = writeKnown(b, `,"position_age_ms":`, c.PositionAgeMs, writeInteger)
	return append(writeKnown(b, `,"text":`, c.Text, writeString), '}')
}

// readCalls adds a JSON list to the scan's calls.
func (s *Scan) readCalls(j *jsonReader) {
	if j.null() {
		return
	}
	for range j.list("calls") {
		if len(s.Calls) == MaxCalls {
			j.fail(errTooManyCalls)
		}
		if j.fault != nil {
			j.skip()
			continue
		}
		s.Calls = append(s.Calls, Call{})
		s.Calls[len(s.Calls)-1].read(j)
	}
}

// read forgives the faults of the call's fields, so there must be none before.
func (c *Call) read(j *jsonReader) {
	for key := range j.object("call") {
		before := *c
		switch string(key) {
		case "kind":
			c.Kind = j.text("kind")
		case "mmsi":
			c.MMSI = exactUnsigned(j.optional("mmsi").Value)
		case "heard_ms":
			c.HeardMs = int64(min(max(j.optional("heard_ms").Value, 0), maxExact))
		case "position_age_ms":
			c.PositionAgeMs = int64(min(max(j.optional("position_age_ms").Value, 0), maxExact))
		case "lat":
			c.Lat = j.optional("lat")
		case "lon":
			c.Lon = j.optional("lon")
		case "text":
			from := j.at
			j.skip()
			_ = json.Unmarshal(j.data[from:j.at], &c.Text) // it mends what is not UTF-8, and fails only for what is no text
		default:
			j.skip()
		}
		if j.fault != nil {
			*c, j.fault = before, nil
		}
	}
}

func (c *Call) put(b []byte) []byte {
	b, start := openNested(b, callsField)
	b = putInteger(putInteger(putString(b, 1, c.Kind), 2, c.MMSI), 3, c.HeardMs)
	if c.Located() {
		b = putGiven(putGiven(b, 4, c.Lat), 5, c.Lon)
	}
	return closeNested(putInteger(putString(b, 6, c.Text), 7, c.PositionAgeMs), start)
}

// takeCall adds the current field to the scan's calls.
func (s *Scan) takeCall(scan *wireReader) {
	if len(s.Calls) == MaxCalls {
		scan.fail(errTooManyCalls)
		return
	}
	var c Call
	w := wireReader{rest: scan.bytes()}
	for w.next() {
		before := c
		switch w.field {
		case 1:
			c.Kind = strings.ToValidUTF8(string(w.bytes()), "?")
		case 2:
			c.MMSI = exactUnsigned(float64(w.integer()))
		case 3:
			c.HeardMs = min(max(w.integer(), 0), maxExact)
		case 4:
			c.Lat = Some(w.double())
		case 5:
			c.Lon = Some(w.double())
		case 6:
			c.Text = strings.ToValidUTF8(string(w.bytes()), "?")
		case 7:
			c.PositionAgeMs = min(max(w.integer(), 0), maxExact)
		}
		if w.err != nil {
			c, w.err = before, nil
		}
	}
	scan.fail(w.err)
	s.Calls = append(s.Calls, c)
}
