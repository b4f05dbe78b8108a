// Package dsc reads the calls for help of Digital Selective Calling (ITU-R M.493), from a radio's DSC and DSE sentences.
package dsc

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

// The fields of a DSC sentence. Each code is the last two digits of the standard's symbol.
const (
	formatField, addressField, categoryField, natureField       = 0, 1, 2, 3
	positionField, timeField, casualtyField, relayedNatureField = 5, 6, 7, 8

	commandField = natureField // in all but a distress alert

	distress, urgency = "12", "10"
	acknowledgement   = "10"
)

var natures = map[string]string{
	"00": "fire or explosion", "01": "flooding", "02": "collision", "03": "grounding", "04": "listing, in danger of capsizing",
	"05": "sinking", "06": "disabled and adrift", "08": "abandoning ship", "09": "piracy or armed robbery",
	"10": "man overboard", "12": "EPIRB emission",
}

// Listener reads one radio.
type Listener struct {
	stated, last api.Call // the last call, and the same as a DSE may have refined it
	sender       uint32
	fixTime      string // of the last call's position
}

// Hear returns the call in a sentence, without its time: a distress alert, its relay or acknowledgement, or an urgency call.
// A field that cannot be read is left out, and the call stands. Without heardMs, which is then 0, its position has no age.
func (l *Listener) Hear(s *nmea.Sentence, heardMs int64) (call api.Call, found bool) {
	switch s.Type {
	case "DSC":
		if call, found = read(withShortCodes(*s)); call != l.stated {
			l.stated, l.last = call, call
		}
		l.sender, l.fixTime = mmsiOf(s.Field(addressField)), s.Field(timeField)
	case "DSE":
		if call, found = l.refine(s); found {
			l.last = call
		}
	}
	call = l.last
	if call.Located() && heardMs > 0 {
		call.PositionAgeMs = ageMs(l.fixTime, heardMs)
	}
	return call, found
}

// ageMs reads the hhmm, in UTC, at which a position was valid. 8888 means that it is not known. The age is in whole minutes.
// A radio keeps a position for up to 23.5 hours, so a time that seems older than that is of a clock that is ahead.
func ageMs(hhmm string, heardMs int64) int64 {
	const minuteMs, minutesPerDay = 60_000, 24 * 60
	const freshMinutes, oldestMinutes = 1, minutesPerDay - 30 // a fresh position may be of the minute before
	digits, err := strconv.ParseUint(hhmm, 10, 16)
	hour, minute := int64(digits/100), int64(digits%100)
	if err != nil || len(hhmm) != 4 || hour >= 24 || minute >= 60 {
		return 0
	}
	minutes := (heardMs/minuteMs + minutesPerDay - 60*hour - minute) % minutesPerDay
	if minutes <= freshMinutes || minutes > oldestMinutes {
		return 0
	}
	return minutes * minuteMs
}

func read(s *nmea.Sentence) (call api.Call, found bool) {
	call = api.Call{Kind: api.DSCCall, MMSI: mmsiOf(s.Field(addressField))}
	sender, casualty := call.MMSI, mmsiOf(s.Field(casualtyField))
	switch {
	case s.Field(formatField) == distress:
		if call.Text = natureOf(cmp.Or(s.Field(natureField), s.Field(relayedNatureField))); casualty != 0 {
			call = about(call, casualty, casualty == sender)
		}
	case s.Field(categoryField) == distress:
		call.Text = natureOf(s.Field(relayedNatureField))
		call = about(call, casualty, casualty == sender && casualty != 0 && s.Field(commandField) == acknowledgement)
	case s.Field(categoryField) == urgency:
		call.Text = "urgency (PAN-PAN)"
	default:
		return api.Call{}, false
	}
	call.Lat, call.Lon = positionOf(s.Field(positionField))
	return call, true
}

// about turns a sender's call into one about a casualty. A vessel cancels its alert by acknowledging it itself.
func about(call api.Call, casualty uint32, cancels bool) api.Call {
	switch sender := call.MMSI; {
	case cancels:
		call.Kind = api.CancelCall
	case casualty == 0 && sender != 0: // only the sender can be called back
		call.Text += fmt.Sprintf(", as MMSI %09d reports", sender)
	case sender != 0 && sender != casualty:
		call.Text += ", as another station reports"
	}
	call.MMSI = casualty
	return call
}

func natureOf(code string) string { return cmp.Or(natures[code], "undesignated distress") }

// withShortCodes allows for radios that write the whole symbol: 112 for 12.
func withShortCodes(s nmea.Sentence) *nmea.Sentence {
	fields := make([]string, len(s.Fields))
	for i, field := range s.Fields {
		if fields[i] = field; len(field) == 3 && field[0] == '1' {
			fields[i] = field[1:]
		}
	}
	s.Fields = fields
	return &s
}

// mmsiOf reads an address, which is an MMSI and a tenth digit.
func mmsiOf(address string) uint32 {
	mmsi, _ := strconv.ParseUint(address[:min(len(address), 9)], 10, 32) // 0 for none
	return uint32(mmsi)
}

// positionOf reads a quadrant (NE, NW, SE or SW, from 0), ddmm and dddmm. Ten nines mean that it is not known.
// Ten zeros are taken for a radio that has had no fix.
func positionOf(text string) (lat, lon api.Optional[float64]) {
	digits, err := strconv.ParseUint(text, 10, 64)
	quadrant, latDigits, lonDigits := digits/1e9, digits/1e5%1e4, digits%1e5
	if err != nil || len(text) != 10 || digits == 0 || quadrant > 3 || latDigits > 9000 || lonDigits > 18000 || max(latDigits%100, lonDigits%100) >= 60 {
		return lat, lon
	}
	degrees := func(digits, negative uint64) api.Optional[float64] {
		return api.Some(math.Copysign(float64(digits/100)+float64(digits%100)/60, 0.5-float64(negative)))
	}
	return degrees(latDigits, quadrant/2), degrees(lonDigits, quadrant%2)
}

// refine reads a DSE's pairs of a code and its data. Code 00 adds four decimals to the minutes of latitude, and four to those of longitude.
func (l *Listener) refine(s *nmea.Sentence) (call api.Call, found bool) {
	const senderField, firstCodeField, stepsPerDegree = 3, 4, 600_000
	if call = l.stated; !call.Located() || mmsiOf(s.Field(senderField)) != l.sender {
		return call, false
	}
	for i := firstCodeField; i < len(s.Fields); i += 2 {
		if digits, err := strconv.ParseUint(s.Field(i+1), 10, 32); s.Field(i) == "00" && len(s.Field(i+1)) == 8 && err == nil {
			call.Lat.Value += math.Copysign(float64(digits/1e4)/stepsPerDegree, call.Lat.Value)
			call.Lon.Value += math.Copysign(float64(digits%1e4)/stepsPerDegree, call.Lon.Value)
			return call, true
		}
	}
	return call, false
}
