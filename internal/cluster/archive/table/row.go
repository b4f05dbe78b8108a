package table

import (
	"encoding/binary"
	"errors"
	"math"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
)

// row is one report as the columns hold it.
type row columnar.Row

// fixed lists the columns with a fixed number of decimal places, in the order of their remainders.
var fixed = [...]struct{ column, places int }{
	{latColumn, degreePlaces},
	{lonColumn, degreePlaces},
	{veColumn, speedPlaces},
	{vnColumn, speedPlaces},
	{existenceColumn, existencePlaces},
}

func fixedFields(r *api.Report) [len(fixed)]*float64 {
	return [...]*float64{&r.Lat, &r.Lon, &r.Ve, &r.Vn, &r.Existence}
}

func sizeFields(p *api.Particulars) [len(sizeNames)]*float64 {
	return [...]*float64{&p.ToBowM, &p.ToSternM, &p.ToPortM, &p.ToStarboardM, &p.DraughtM}
}

// remainders has one for each fixed column, then each element of the covariance, then the heading.
type remainders [headingRemainder + 1]int64

const headingRemainder = len(fixed) + len(covNames)

// set fills the row with one of a sheaf's reports.
func (r *row) set(s *sheaf, at position) {
	gathered, scan := &s.scans[at.scan], s.records[at.scan].Scan
	report, to := &scan.Tracks[at.place], (*[integerColumns]int64)(r.Integers)
	to[sequenceColumn], to[placeColumn] = int64(gathered.sequence), int64(at.place)
	to[loggedColumn], to[timeColumn] = gathered.stampMs, scan.TimeMs
	to[mmsiColumn], to[seenColumn], to[fixColumn] = int64(report.MMSI), report.SeenMs, report.FixMs
	to[hasHeadingColumn], to[hasStatusColumn] = bit(report.HeadingDeg.Given), bit(report.Status.Given)
	to[statusColumn] = int64(report.Status.Value)
	r.Texts[siteColumn], r.Texts[labelColumn] = scan.Site, report.Label
	r.Texts[verdictColumn] = string(gathered.verdicts[min(int(at.place), len(gathered.verdicts)-1)])
	if report.Particulars != nil {
		r.setParticulars(report.Particulars)
	}
	if !setShortNumbers(to, report) {
		r.setNumbers(report)
	}
}

// setShortNumbers is setNumbers for what most sites send: it has no branches, and reports whether it has left no remainder.
func setShortNumbers(to *[integerColumns]int64, report *api.Report) bool {
	var differing uint64
	at := func(column int, x, unit float64) {
		digits := nearest(x * unit)
		to[column], differing = int64(digits), differing|(math.Float64bits(float64(digits)/unit)^math.Float64bits(x))
	}
	at(latColumn, report.Lat, degreeUnit)
	at(lonColumn, report.Lon, degreeUnit)
	at(veColumn, report.Ve, speedUnit)
	at(vnColumn, report.Vn, speedUnit)
	at(existenceColumn, report.Existence, existenceUnit)
	at(headingColumn, report.HeadingDeg.Value, headingUnit)
	for i, x := range &report.Cov {
		scale := usualScaleOf(x)
		digits := nearest(x * scale.inverse)
		to[digitsColumns+i], to[exponentColumns+i] = int64(digits), scale.exponent
		differing |= math.Float64bits(float64(digits)*scale.times/scale.over) ^ math.Float64bits(x)
	}
	return differing == 0
}

// setNumbers takes any numbers. They fit their columns, since roundAt gives zero for any that would not.
func (r *row) setNumbers(report *api.Report) {
	var rest remainders
	for i, field := range fixedFields(report) {
		d := roundAt(*field, -fixed[i].places)
		r.Integers[fixed[i].column], rest[i] = d.digits, d.remainder(*field)
	}
	for i, x := range report.Cov {
		var d decimal
		d, rest[len(fixed)+i] = roundSignificant(x)
		r.Integers[digitsColumns+i], r.Integers[exponentColumns+i] = d.digits, int64(d.exponent)
	}
	heading := roundAt(report.HeadingDeg.Value, -headingPlaces)
	r.Integers[headingColumn], rest[headingRemainder] = heading.digits, heading.remainder(report.HeadingDeg.Value)
	if rest == (remainders{}) {
		return
	}
	packed := make([]byte, 0, len(rest)*binary.MaxVarintLen64)
	for _, remainder := range rest {
		packed = binary.AppendVarint(packed, remainder)
	}
	r.Texts[remaindersColumn] = string(packed)
}

func (r *row) setParticulars(p *api.Particulars) {
	r.Integers[hasParticularsColumn], r.Integers[shipTypeColumn], r.Integers[imoColumn] = 1, int64(p.ShipType), int64(p.IMO)
	r.Integers[lengthColumn], r.Integers[beamColumn] = int64(p.LengthM), int64(p.BeamM)
	r.Texts[nameColumn], r.Texts[callSignColumn], r.Texts[destinationColumn] = p.Name, p.CallSign, p.Destination
	for i, field := range sizeFields(p) {
		r.Integers[sizeColumns+i] = int64(math.Float64bits(*field))
	}
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// report is the inverse of set, for the fields of the report itself.
func (r *row) report(report *api.Report) error {
	var rest remainders
	for i, packed := 0, []byte(r.Texts[remaindersColumn]); len(packed) > 0; i++ {
		remainder, n := binary.Varint(packed)
		if n <= 0 || i == len(rest) {
			return errors.New("a report's remainders are malformed")
		}
		rest[i], packed = remainder, packed[n:]
	}
	report.Label, report.MMSI = r.Texts[labelColumn], uint32(r.Integers[mmsiColumn])
	for i, field := range fixedFields(report) {
		*field = decimal{r.Integers[fixed[i].column], -fixed[i].places}.plus(rest[i])
	}
	for i := range report.Cov {
		report.Cov[i] = decimal{r.Integers[digitsColumns+i], int(r.Integers[exponentColumns+i])}.plus(rest[len(fixed)+i])
	}
	if r.Integers[hasHeadingColumn] != 0 {
		report.HeadingDeg = api.Some(decimal{r.Integers[headingColumn], -headingPlaces}.plus(rest[headingRemainder]))
	}
	if r.Integers[hasStatusColumn] != 0 {
		report.Status = api.Some(uint8(r.Integers[statusColumn]))
	}
	report.SeenMs, report.FixMs = r.Integers[seenColumn], r.Integers[fixColumn]
	if r.Integers[hasParticularsColumn] != 0 {
		report.Particulars = r.particulars()
	}
	return nil
}

func (r *row) particulars() *api.Particulars {
	p := &api.Particulars{
		Name: r.Texts[nameColumn], CallSign: r.Texts[callSignColumn], Destination: r.Texts[destinationColumn],
		ShipType: uint32(r.Integers[shipTypeColumn]), IMO: uint32(r.Integers[imoColumn]),
		LengthM: uint32(r.Integers[lengthColumn]), BeamM: uint32(r.Integers[beamColumn]),
	}
	for i, field := range sizeFields(p) {
		*field = math.Float64frombits(uint64(r.Integers[sizeColumns+i]))
	}
	return p
}

// exactPosition adds a row's first two remainders.
func exactPosition(latDigits, lonDigits int64, packed string) (lat, lon float64) {
	var start [2 * binary.MaxVarintLen64]byte
	copy(start[:], packed)
	latRest, n := binary.Varint(start[:])
	lonRest, _ := binary.Varint(start[max(n, 0):])
	return decimal{latDigits, -degreePlaces}.plus(latRest), decimal{lonDigits, -degreePlaces}.plus(lonRest)
}
