package packed

import (
	"encoding/binary"
	"math"

	"coastpic/api"
)

// Logs that earlier versions wrote hold scans report by report, in varints: the letters of all its strings, and then its fields.

// A report is its required fields, a word of these bits, and the optional fields that the word names.
const (
	hasParticulars = 1 << iota
	hasHeading
	hasStatus
	hasSeen
	hasMoreParticulars // those that the contract's first version lacked
)

func decodeByRows(b []byte) (*api.Scan, error) {
	r := reader{record: b}
	r.takeLetters()
	scan := &api.Scan{Site: r.text(), TimeMs: r.signed(), Tracks: make([]api.Report, r.count())}
	particulars := make([]api.Particulars, 0, r.count())
	for i := range scan.Tracks {
		particulars = r.report(&scan.Tracks[i], scan.TimeMs, particulars)
	}
	if r.failed || len(r.rest())+len(r.letters) > 0 {
		return nil, errDamaged
	}
	return scan, nil
}

func (r *reader) takeLetters() {
	count := r.count()
	r.letters, r.at = string(r.rest()[:count]), r.at+count
}

func (r *reader) text() (text string) {
	length := r.unsigned()
	if length > uint64(len(r.letters)) {
		r.fail()
		return ""
	}
	text, r.letters = r.letters[:length], r.letters[length:]
	return text
}

// report reads one report, whose particulars it appends to the scan's.
func (r *reader) report(to *api.Report, timeMs int64, particulars []api.Particulars) []api.Particulars {
	to.Label = r.text()
	to.Lat, to.Lon, to.Ve, to.Vn, to.Existence = r.number(), r.number(), r.number(), r.number(), r.number()
	for i := range to.Cov {
		to.Cov[i] = r.number()
	}
	to.MMSI = uint32(r.unsigned())
	has := r.unsigned()
	if has&hasHeading != 0 {
		to.HeadingDeg = api.Some(r.number())
	}
	if has&hasStatus != 0 {
		to.Status = api.Some(uint8(r.unsigned()))
	}
	if has&hasSeen != 0 {
		to.SeenMs = timeMs - r.signed()
	}
	if has&hasParticulars != 0 {
		particulars = append(particulars, r.particulars(has&hasMoreParticulars != 0))
		to.Particulars = &particulars[len(particulars)-1]
	}
	return particulars
}

func (r *reader) particulars(more bool) (p api.Particulars) {
	p.ShipType, p.LengthM, p.BeamM = uint32(r.unsigned()), uint32(r.unsigned()), uint32(r.unsigned())
	p.Name, p.CallSign = r.text(), r.text()
	if more {
		p.Destination = r.text()
		p.ToBowM, p.ToSternM, p.ToPortM, p.ToStarboardM, p.DraughtM = r.number(), r.number(), r.number(), r.number(), r.number()
		p.IMO = uint32(r.unsigned())
	}
	return p
}

// number reads a varint of digits and a count of decimal places, or of a count that says that all its bits follow.
func (r *reader) number() float64 {
	const placesBits, whole, mostPlaces = 5, 31, 22
	word := r.signed()
	if places := int(word & whole); places <= mostPlaces {
		return float64(word>>placesBits) / math.Pow10(places)
	}
	if word != whole || len(r.rest()) < 8 {
		r.fail()
		return 0
	}
	bits := binary.LittleEndian.Uint64(r.rest())
	r.at += 8
	return math.Float64frombits(bits)
}
