package table

import (
	"encoding/binary"
	"errors"
	"math"

	"coastpic/api"
)

// row is one report as the columns hold it.
type row struct {
	integers [integerColumns]int64
	texts    [stringColumns]string
}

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

// rounded is a report's numbers in decimal. They fit, since roundAt gives zero for any that would not.
type rounded struct {
	fixed     [len(fixed)]int32
	heading   int32
	digits    [len(covNames)]int32
	exponents [len(covNames)]int8
}

// round takes a report's numbers, and appends their remainders unless all are zero.
func (r *rounded) round(report *api.Report, packed []byte) []byte {
	var rest remainders
	for i, field := range fixedFields(report) {
		d := roundAt(*field, -fixed[i].places)
		r.fixed[i], rest[i] = int32(d.digits), d.remainder(*field)
	}
	for i, x := range report.Cov {
		var d decimal
		d, rest[len(fixed)+i] = roundSignificant(x)
		r.digits[i], r.exponents[i] = int32(d.digits), int8(d.exponent)
	}
	heading := roundAt(report.HeadingDeg.Value, -headingPlaces)
	r.heading, rest[headingRemainder] = int32(heading.digits), heading.remainder(report.HeadingDeg.Value)
	if rest != (remainders{}) {
		for _, remainder := range rest {
			packed = binary.AppendVarint(packed, remainder)
		}
	}
	return packed
}

// set fills the row with one of a gathering's reports.
func (r *row) set(g *gathering, at position) {
	scan := &g.scans[at.scan]
	report := &scan.reports[at.place]
	*r = row{}
	r.integers[sequenceColumn], r.integers[placeColumn] = int64(scan.sequence), int64(at.place)
	r.integers[loggedColumn], r.integers[timeColumn] = scan.stampMs, scan.timeMs
	r.integers[mmsiColumn] = int64(report.mmsi)
	r.texts[siteColumn], r.texts[labelColumn] = scan.site.name, scan.site.labels[report.label].text
	r.texts[verdictColumn] = string(g.verdicts[report.verdict])
	r.integers[seenColumn] = report.seenMs
	r.integers[hasHeadingColumn], r.integers[headingColumn] = bit(report.hasHeading), int64(report.heading)
	r.integers[hasStatusColumn], r.integers[statusColumn] = bit(report.status.Given), int64(report.status.Value)
	if report.particulars > 0 {
		r.setParticulars(&g.particulars[report.particulars-1])
	}
	for i, digits := range report.fixed {
		r.integers[fixed[i].column] = int64(digits)
	}
	for i, digits := range report.digits {
		r.integers[digitsColumns+i], r.integers[exponentColumns+i] = int64(digits), int64(report.exponents[i])
	}
	remainders := scan.remainders[:report.remaindersEnd]
	if at.place > 0 {
		remainders = remainders[scan.reports[at.place-1].remaindersEnd:]
	}
	r.texts[remaindersColumn] = string(remainders)
}

func (r *row) setParticulars(p *api.Particulars) {
	r.integers[hasParticularsColumn], r.integers[shipTypeColumn], r.integers[imoColumn] = 1, int64(p.ShipType), int64(p.IMO)
	r.integers[lengthColumn], r.integers[beamColumn] = int64(p.LengthM), int64(p.BeamM)
	r.texts[nameColumn], r.texts[callSignColumn], r.texts[destinationColumn] = p.Name, p.CallSign, p.Destination
	for i, field := range sizeFields(p) {
		r.integers[sizeColumns+i] = int64(math.Float64bits(*field))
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
	for i, packed := 0, []byte(r.texts[remaindersColumn]); len(packed) > 0; i++ {
		remainder, n := binary.Varint(packed)
		if n <= 0 || i == len(rest) {
			return errors.New("a report's remainders are malformed")
		}
		rest[i], packed = remainder, packed[n:]
	}
	report.Label, report.MMSI = r.texts[labelColumn], uint32(r.integers[mmsiColumn])
	for i, field := range fixedFields(report) {
		*field = decimal{r.integers[fixed[i].column], -fixed[i].places}.plus(rest[i])
	}
	for i := range report.Cov {
		report.Cov[i] = decimal{r.integers[digitsColumns+i], int(r.integers[exponentColumns+i])}.plus(rest[len(fixed)+i])
	}
	if r.integers[hasHeadingColumn] != 0 {
		report.HeadingDeg = api.Some(decimal{r.integers[headingColumn], -headingPlaces}.plus(rest[headingRemainder]))
	}
	if r.integers[hasStatusColumn] != 0 {
		report.Status = api.Some(uint8(r.integers[statusColumn]))
	}
	report.SeenMs = r.integers[seenColumn]
	if r.integers[hasParticularsColumn] != 0 {
		report.Particulars = r.particulars()
	}
	return nil
}

func (r *row) particulars() *api.Particulars {
	p := &api.Particulars{
		Name: r.texts[nameColumn], CallSign: r.texts[callSignColumn], Destination: r.texts[destinationColumn],
		ShipType: uint32(r.integers[shipTypeColumn]), IMO: uint32(r.integers[imoColumn]),
		LengthM: uint32(r.integers[lengthColumn]), BeamM: uint32(r.integers[beamColumn]),
	}
	for i, field := range sizeFields(p) {
		*field = math.Float64frombits(uint64(r.integers[sizeColumns+i]))
	}
	return p
}
