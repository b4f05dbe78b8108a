package api

import (
	"cmp"
	"math"
)

// Particulars is what a vessel broadcasts about itself. Nobody has checked it. Zero or empty is unknown.
type Particulars struct {
	Name     string `json:"name,omitempty"`
	CallSign string `json:"call_sign,omitempty"`
	ShipType uint32 `json:"ship_type,omitempty"` // the AIS code
	LengthM  uint32 `json:"length_m,omitempty"`
	BeamM    uint32 `json:"beam_m,omitempty"`

	// The hull's extent from the antenna.
	ToBowM       float64 `json:"to_bow_m,omitempty"`
	ToSternM     float64 `json:"to_stern_m,omitempty"`
	ToPortM      float64 `json:"to_port_m,omitempty"`
	ToStarboardM float64 `json:"to_starboard_m,omitempty"`

	IMO         uint32  `json:"imo,omitempty"`
	Destination string  `json:"destination,omitempty"`
	DraughtM    float64 `json:"draught_m,omitempty"`
}

// SizeM returns the hull's length and beam, from whichever fields state them, or 0. The particulars may be nil.
func (p *Particulars) SizeM() (length, beam float64) {
	if p == nil {
		return 0, 0
	}
	return cmp.Or(float64(p.LengthM), p.ToBowM+p.ToSternM), cmp.Or(float64(p.BeamM), p.ToPortM+p.ToStarboardM)
}

// OpenEndedLengthM is the greatest length that ASTERIX can state, by which it means "this or more".
const OpenEndedLengthM = 127

// MayBeLonger reports whether the length is only a lower bound. A broadcast gives the hull's extent from the antenna, and a tracker cannot.
func (p *Particulars) MayBeLonger() bool {
	return p != nil && p.LengthM == OpenEndedLengthM && p.ToBowM+p.ToSternM == 0
}

func (p *Particulars) put(b []byte) []byte {
	if p == nil {
		return b
	}
	b, start := openNested(b, 9)
	b = putString(b, 1, p.Name)
	b = putString(b, 2, p.CallSign)
	b = putInteger(b, 3, p.ShipType)
	b = putInteger(b, 4, p.LengthM)
	b = putInteger(b, 5, p.BeamM)
	b = putDouble(b, 6, p.ToBowM)
	b = putDouble(b, 7, p.ToSternM)
	b = putDouble(b, 8, p.ToPortM)
	b = putDouble(b, 9, p.ToStarboardM)
	b = putInteger(b, 10, p.IMO)
	b = putString(b, 11, p.Destination)
	b = putDouble(b, 12, p.DraughtM)
	return closeNested(b, start)
}

func takeParticulars(outer *wireReader, names *arena, earlier *Particulars) *Particulars {
	p, w := names.orNew(earlier), wireReader{rest: outer.bytes()}
	for w.next() {
		switch w.field {
		case 1:
			p.Name = w.text(names, "name")
		case 2:
			p.CallSign = w.text(names, "call_sign")
		case 3:
			p.ShipType = exactUnsigned(float64(w.integer()))
		case 4:
			p.LengthM = exactUnsigned(float64(w.integer()))
		case 5:
			p.BeamM = exactUnsigned(float64(w.integer()))
		case 6:
			p.ToBowM = w.double()
		case 7:
			p.ToSternM = w.double()
		case 8:
			p.ToPortM = w.double()
		case 9:
			p.ToStarboardM = w.double()
		case 10:
			p.IMO = exactUnsigned(float64(w.integer()))
		case 11:
			p.Destination = w.text(names, "destination")
		case 12:
			p.DraughtM = w.double()
		}
	}
	outer.fail(w.err)
	return p
}

func (p *Particulars) write(b []byte) []byte {
	if p == nil {
		return b
	}
	b = append(b, `,"particulars":`...)
	start := len(b)
	b = writeKnown(b, `,"name":`, p.Name, writeString)
	b = writeKnown(b, `,"call_sign":`, p.CallSign, writeString)
	b = writeKnown(b, `,"ship_type":`, p.ShipType, writeInteger)
	b = writeKnown(b, `,"length_m":`, p.LengthM, writeInteger)
	b = writeKnown(b, `,"beam_m":`, p.BeamM, writeInteger)
	b = writeKnown(b, `,"to_bow_m":`, p.ToBowM, writeDouble)
	b = writeKnown(b, `,"to_stern_m":`, p.ToSternM, writeDouble)
	b = writeKnown(b, `,"to_port_m":`, p.ToPortM, writeDouble)
	b = writeKnown(b, `,"to_starboard_m":`, p.ToStarboardM, writeDouble)
	b = writeKnown(b, `,"imo":`, p.IMO, writeInteger)
	b = writeKnown(b, `,"destination":`, p.Destination, writeString)
	b = writeKnown(b, `,"draught_m":`, p.DraughtM, writeDouble)
	if len(b) == start {
		return append(b, "{}"...)
	}
	b[start] = '{' // in place of the first comma
	return append(b, '}')
}

func readParticulars(j *jsonReader, earlier *Particulars) *Particulars {
	if j.null() {
		return earlier
	}
	p := j.orNew(earlier)
	for key := range j.object("particulars") {
		if !j.null() {
			p.readField(j, key)
		}
	}
	return p
}

func (p *Particulars) readField(j *jsonReader, key []byte) {
	switch string(key) {
	case "name":
		p.Name = j.text("name")
	case "call_sign":
		p.CallSign = j.text("call_sign")
	case "ship_type":
		p.ShipType = nearestUnsigned(j.double("ship_type"))
	case "length_m":
		p.LengthM = nearestUnsigned(j.double("length_m"))
	case "beam_m":
		p.BeamM = nearestUnsigned(j.double("beam_m"))
	case "to_bow_m":
		p.ToBowM = j.double("to_bow_m")
	case "to_stern_m":
		p.ToSternM = j.double("to_stern_m")
	case "to_port_m":
		p.ToPortM = j.double("to_port_m")
	case "to_starboard_m":
		p.ToStarboardM = j.double("to_starboard_m")
	case "imo":
		p.IMO = nearestUnsigned(j.double("imo"))
	case "destination":
		p.Destination = j.text("destination")
	case "draught_m":
		p.DraughtM = j.double("draught_m")
	default:
		j.skip()
	}
}

// nearestUnsigned rounds a number, or gives 0, for unknown, if it does not fit.
func nearestUnsigned(value float64) uint32 {
	if value >= 0 && value <= math.MaxUint32 {
		return uint32(math.Round(value))
	}
	return 0
}
