package shown

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
)

// track is one row. A coast has 360,000 in a stretch, so it is small, and what seldom changes is shared.
type track struct {
	*vessel
	seenMs  int64
	numbers [integerColumns - latColumn]int32
}

// vessel never changes. Its particulars are parsed only for a reader.
type vessel struct {
	who
	parsed func() *api.Particulars
}

// who is what a track says about who it is.
type who struct {
	id, was          string // former ids are parted by spaces
	mmsi             uint32
	particulars      string // JSON
	partOf, maybeWas string
}

func (t *track) at(column int) *int32 { return &t.numbers[column-latColumn] }

func (t *track) put(column, places int, x float64) {
	const belowHalf = 0.49999999999999994 // to add it and cut the fraction off is math.Round
	x = float64(x * units[places])
	*t.at(column) = whole(x + math.Copysign(belowHalf, x))
}

var units = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}

func (t *track) get(column, places int) float64 { return float64(*t.at(column)) / units[places] }

func whole(x float64) int32 {
	if math.Abs(x) > math.MaxInt32 {
		x = math.Copysign(math.MaxInt32, x)
	}
	return int32(x)
}

func (t *track) round(from *api.Track) {
	t.seenMs = from.SeenMs
	t.put(latColumn, degreePlaces, from.Lat)
	t.put(lonColumn, degreePlaces, from.Lon)
	t.put(veColumn, speedPlaces, from.Ve)
	t.put(vnColumn, speedPlaces, from.Vn)
	t.put(existenceColumn, existencePlaces, from.Existence)
	*t.at(flagsColumn), *t.at(headingColumn), *t.at(statusColumn) = packFlags(from), absent, absent
	if from.HeadingDeg.Given {
		t.put(headingColumn, headingPlaces, from.HeadingDeg.Value)
		*t.at(headingColumn) %= whole(360 * math.Pow10(headingPlaces))
	}
	if from.Status.Given {
		*t.at(statusColumn) = int32(from.Status.Value)
	}
	*t.at(boundColumn), *t.at(witnessesColumn) = whole(math.Ceil(from.BoundM)), int32(from.Witnesses)
	t.roundUp(&from.Cov)
	t.roundDown(from.Extent)
}

// classShift is where a track's identity lies in the column of flags, as its place in api.Classes counted from 1.
const classShift = 24

func packFlags(t *api.Track) int32 {
	return int32(t.Flags) | int32(slices.Index(api.Classes, t.Identity)+1)<<classShift
}

func unpackFlags(packed int32) (flags api.Flags, class api.Class) {
	if place := int(packed >> classShift); 0 < place && place <= len(api.Classes) {
		class = api.Classes[place-1]
	}
	return api.Flags(packed & (reckonedRow - 1)), class
}

// roundDown keeps an extent that is nowhere larger than the shown one, so that cov less extent is never the smaller.
// The diagonal gives up a whole step, which is more than the other element can be out by.
func (t *track) roundDown(extent [3]float64) {
	unit := math.Pow10(extentPlaces)
	ee, nn := whole(math.Floor(extent[0]*unit)-1), whole(math.Floor(extent[2]*unit)-1)
	if ee > 0 || nn > 0 {
		*t.at(extentColumns), *t.at(extentColumns + 1), *t.at(extentColumns + 2) = ee, whole(extent[1]*unit), nn
	}
}

// sigmaMargin makes up for the rounding of the correlations. Measured in the kept sigmas, the kept covariance less the
// shown one has at least 1 - 1/1.001² = 0.002 on its diagonal, and at most 0.0005 in each of a row's three other places.
// It is diagonally dominant, so the kept covariance is the larger in every direction (Gershgorin).
const sigmaMargin = 1.001

func (t *track) roundUp(cov *[10]float64) {
	var sigmas [len(axes)]float64
	for i, axis := range axes {
		*t.at(sigmaColumns + i) = max(1, whole(math.Ceil(math.Sqrt(cov[axis.place])*sigmaMargin*units[axis.places])))
		sigmas[i] = t.get(sigmaColumns+i, axis.places)
	}
	for i, pair := range pairs {
		t.put(correlationColumns+i, correlationPlaces, cov[pair.place]/(sigmas[pair.a]*sigmas[pair.b]))
	}
}

func (t *track) position() (lat, lon float64) {
	return t.get(latColumn, degreePlaces), t.get(lonColumn, degreePlaces)
}

func (t *track) public() api.Track {
	to := api.Track{ID: t.id, MMSI: t.mmsi, PartOf: t.partOf, Particulars: t.parsed()}
	if t.was != "" {
		to.Was = strings.Fields(t.was)
	}
	if t.maybeWas != "" {
		to.MaybeWas = strings.Fields(t.maybeWas)
	}
	t.unround(&to)
	return to
}

// unround is the inverse of round.
func (t *track) unround(to *api.Track) {
	to.SeenMs = t.seenMs
	to.Flags, to.Identity = unpackFlags(*t.at(flagsColumn))
	to.Lat, to.Lon = t.position()
	to.Ve, to.Vn, to.Existence = t.get(veColumn, speedPlaces), t.get(vnColumn, speedPlaces), t.get(existenceColumn, existencePlaces)
	if *t.at(headingColumn) != absent {
		to.HeadingDeg = api.Some(t.get(headingColumn, headingPlaces))
	}
	if status := *t.at(statusColumn); status != absent {
		to.Status = api.Some(uint8(status))
	}
	var sigmas [len(axes)]float64
	for i, axis := range axes {
		sigmas[i] = t.get(sigmaColumns+i, axis.places)
		to.Cov[axis.place] = sigmas[i] * sigmas[i]
	}
	for i, pair := range pairs {
		to.Cov[pair.place] = t.get(correlationColumns+i, correlationPlaces) * sigmas[pair.a] * sigmas[pair.b]
	}
	for i := range to.Extent {
		to.Extent[i] = t.get(extentColumns+i, extentPlaces)
	}
	to.BoundM, to.Witnesses = float64(*t.at(boundColumn)), int(*t.at(witnessesColumn))
}

func (t *track) fill(row *columnar.Row) {
	row.Integers[mmsiColumn], row.Integers[seenColumn] = int64(t.mmsi), t.seenMs
	for i, number := range t.numbers {
		row.Integers[latColumn+i] = int64(number)
	}
	row.Texts[idColumn], row.Texts[wasColumn], row.Texts[particularsColumn] = t.id, t.was, t.particulars
	row.Texts[partOfColumn], row.Texts[maybeWasColumn] = t.partOf, t.maybeWas
}

// trackIn is the inverse of fill. It shares the vessel of the row before, if it can.
func trackIn(row *columnar.Row, before *vessel) track {
	t := track{vessel: before, seenMs: row.Integers[seenColumn]}
	for i := range t.numbers {
		t.numbers[i] = int32(row.Integers[latColumn+i])
	}
	w := who{row.Texts[idColumn], row.Texts[wasColumn], uint32(row.Integers[mmsiColumn]), row.Texts[particularsColumn], row.Texts[partOfColumn], row.Texts[maybeWasColumn]}
	if before == nil || before.who != w {
		t.vessel = newVessel(w)
	}
	return t
}

func newVessel(w who) *vessel {
	return &vessel{who: w, parsed: sync.OnceValue(func() (p *api.Particulars) {
		_ = json.Unmarshal([]byte(w.particulars), &p) // it was made by json.Marshal
		return p
	})}
}
