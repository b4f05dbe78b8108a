package packed

import (
	"encoding/binary"

	"coastpic/api"
)

// A report is its required fields, a word of these bits, and the optional fields that the word names.
const (
	hasParticulars = 1 << iota
	hasHeading
	hasStatus
	hasSeen
	hasMoreParticulars // those that the contract's first version lacked
)

func optionalFields(r *api.Report) (has uint32) {
	if r.HeadingDeg.Given {
		has |= hasHeading
	}
	if r.Status.Given {
		has |= hasStatus
	}
	if r.SeenMs != 0 {
		has |= hasSeen
	}
	if r.Particulars != nil {
		has |= hasParticulars | hasMoreParticulars
	}
	return has
}

func appendReport(b []byte, r *api.Report, timeMs int64) []byte {
	b = appendUnsigned(b, len(r.Label))
	for _, x := range [...]float64{r.Lat, r.Lon, r.Ve, r.Vn, r.Existence} {
		b = appendNumber(b, x)
	}
	for _, x := range r.Cov {
		b = appendNumber(b, x)
	}
	has := optionalFields(r)
	b = appendUnsigned(b, r.MMSI, has)
	if has&hasHeading != 0 {
		b = appendNumber(b, r.HeadingDeg.Value)
	}
	if has&hasStatus != 0 {
		b = appendUnsigned(b, int(r.Status.Value))
	}
	if has&hasSeen != 0 {
		b = binary.AppendVarint(b, timeMs-r.SeenMs)
	}
	if has&hasParticulars != 0 {
		b = appendParticulars(b, r.Particulars)
	}
	return b
}

func appendParticulars(b []byte, p *api.Particulars) []byte {
	b = appendUnsigned(b, p.ShipType, p.LengthM, p.BeamM)
	b = appendUnsigned(b, len(p.Name), len(p.CallSign), len(p.Destination))
	for _, x := range [...]float64{p.ToBowM, p.ToSternM, p.ToPortM, p.ToStarboardM, p.DraughtM} {
		b = appendNumber(b, x)
	}
	return appendUnsigned(b, p.IMO)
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
