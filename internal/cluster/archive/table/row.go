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
	r.Integers[sequenceColumn], r.Integers[placeColumn] = int64(scan.sequence), int64(at.place)
	r.Integers[loggedColumn], r.Integers[timeColumn] = scan.stampMs, scan.timeMs
	r.Integers[mmsiColumn] = int64(report.mmsi)
	r.Texts[siteColumn], r.Texts[labelColumn] = scan.site.name, scan.site.labels[report.label].text
	r.Texts[verdictColumn] = string(g.verdicts[report.verdict])
	r.Integers[seenColumn] = report.seenMs
	if scan.fixesMs != nil {
		r.Integers[fixColumn] = scan.fixesMs[at.place]
	}
	r.Integers[hasHeadingColumn], r.Integers[headingColumn] = bit(report.hasHeading), int64(report.heading)
	r.Integers[hasStatusColumn], r.Integers[statusColumn] = bit(report.status.Given), int64(report.status.Value)
	if report.particulars > 0 {
		r.setParticulars(g.particulars[report.particulars-1])
	}
	for i, digits := range report.fixed {
		r.Integers[fixed[i].column] = int64(digits)
	}
	for i, digits := range report.digits {
		r.Integers[digitsColumns+i], r.Integers[exponentColumns+i] = int64(digits), int64(report.exponents[i])
	}
	remainders := scan.remainders[:report.remaindersEnd]
	if at.place > 0 {
		remainders = remainders[scan.reports[at.place-1].remaindersEnd:]
	}
	r.Texts[remaindersColumn] = string(remainders)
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
