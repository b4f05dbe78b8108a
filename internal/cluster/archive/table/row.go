package table

import (
	"encoding/binary"
	"errors"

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

// remainders has one for each fixed column and then each element of the covariance.
type remainders [len(fixed) + len(covNames)]int64

// set fills the row with the report at one place of an entry's scan.
func (r *row) set(entry *Entry, place int) {
	scan := entry.Record.Scan
	report := &scan.Tracks[place]
	*r = row{}
	r.integers[sequenceColumn], r.integers[placeColumn] = int64(entry.Sequence), int64(place)
	r.integers[loggedColumn], r.integers[timeColumn] = entry.StampMs, scan.TimeMs
	r.integers[mmsiColumn] = int64(report.MMSI)
	r.texts[siteColumn], r.texts[labelColumn] = scan.Site, report.Label
	r.texts[verdictColumn] = string(entry.Verdicts[place])
	if entry.Record.Copy {
		r.integers[copyColumn] = 1
	}
	if p := report.Particulars; p != nil {
		r.integers[hasParticularsColumn], r.integers[shipTypeColumn] = 1, int64(p.ShipType)
		r.integers[lengthColumn], r.integers[beamColumn] = int64(p.LengthM), int64(p.BeamM)
		r.texts[nameColumn], r.texts[callSignColumn] = p.Name, p.CallSign
	}
	r.setNumbers(report)
}

func (r *row) setNumbers(report *api.Report) {
	var rest remainders
	for i, field := range fixedFields(report) {
		d := roundAt(*field, -fixed[i].places)
		r.integers[fixed[i].column], rest[i] = d.digits, d.remainder(*field)
	}
	for i, x := range report.Cov {
		var d decimal
		d, rest[len(fixed)+i] = roundSignificant(x)
		r.integers[digitsColumns+i], r.integers[exponentColumns+i] = d.digits, int64(d.exponent)
	}
	if rest != (remainders{}) {
		packed := make([]byte, 0, len(rest)*binary.MaxVarintLen64)
		for _, remainder := range rest {
			packed = binary.AppendVarint(packed, remainder)
		}
		r.texts[remaindersColumn] = string(packed)
	}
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
	if r.integers[hasParticularsColumn] != 0 {
		report.Particulars = &api.Particulars{
			Name: r.texts[nameColumn], CallSign: r.texts[callSignColumn], ShipType: uint32(r.integers[shipTypeColumn]),
			LengthM: uint32(r.integers[lengthColumn]), BeamM: uint32(r.integers[beamColumn]),
		}
	}
	return nil
}
