// Package asterix speaks EUROCONTROL's ASTERIX. It reads and writes category 062 (system tracks), edition 1.19,
// and reads a single radar's tracks in categories 048 and 010, with its state in 034.
package asterix

import "slices"

// Category is the first byte of a data block. Two bytes of length follow, which count all three.
const (
	Category    = 62
	headerBytes = 3
)

// Item is a data item, numbered by its place in a record, from 1.
type Item int

// The items that this package gives a meaning to.
const (
	Source           Item = 1  // I062/010: system area code and system identification code
	TimeOfTrack      Item = 4  // I062/070: since midnight, UTC
	Position         Item = 5  // I062/105: latitude and longitude
	Velocity         Item = 7  // I062/185: east and north
	ModeThreeCode    Item = 9  // I062/060: an aircraft transponder's
	Identification   Item = 10 // I062/245: eight characters to write beside the track
	TrackNumber      Item = 12 // I062/040
	Status           Item = 13 // I062/080
	UpdateAges       Item = 14 // I062/290: the track's age, then the time since each kind of sensor saw it
	FlightLevel      Item = 17 // I062/136: as the transponder measures it, in units of 25 feet
	Altitude         Item = 18 // I062/130: over the ellipsoid, in units of 6.25 feet
	PressureAltitude Item = 19 // I062/135: in units of 25 feet, in the low 15 bits
	Size             Item = 22 // I062/270: length, true orientation and width, each in the high seven bits of a byte
	VehicleFleet     Item = 23 // I062/300: what kind of airport vehicle it is, or 0
	Accuracies       Item = 27 // I062/500, made of the subitems below
)

// The subitems of Accuracies. Each is a standard deviation.
const (
	PositionSigmas Item = 1 // APC: x and y
	PositionCross  Item = 2 // COV: the root of the xy covariance's size, with its sign
	DegreeSigmas   Item = 3 // APW: latitude and longitude
	VelocitySigmas Item = 6 // ATV: x and y
)

// The first subitems of UpdateAges.
const (
	TrackAge Item = 1 // TRK
	RadarAge Item = 2 // PSR
	// BroadcastAge is ADS, the only one of two bytes. It can state the three minutes between a moored ship's broadcasts.
	BroadcastAge Item = 5
)

// The worth of each item's least bit.
const (
	TicksPerSecond     = 128
	DegreesPerUnit     = 180.0 / (1 << 25)
	MetresPerUnit      = 0.5
	AgeMsPerUnit       = 250
	OrientationPerUnit = 360.0 / 128 // degrees
	VelocityPerUnit    = 0.25        // m/s
)

// Record is one track: the bytes of each item that is present.
type Record map[Item][]byte

// profile lists how long each item of a record is. An item carries no tag, so a reader must know
// the length of all, even of those that only aircraft use, to find the ones that follow. A spare is nil.
var profile = []shape{
	fixed(2), nil, fixed(1), fixed(3), fixed(8), fixed(6), fixed(4), // 010, spare, 015, 070, 105, 100, 185
	fixed(2), fixed(2), fixed(7), compound(aircraftData), fixed(2), extended(1), compound(updateAges), // 210, 060, 245, 380, 040, 080, 290
	fixed(1), compound(dataAges), fixed(2), fixed(2), fixed(2), fixed(2), compound(flightPlan), // 200, 295, 136, 130, 135, 220, 390
	extended(1), fixed(1), compound(modeFive), fixed(2), extended(3), compound(accuracies), compound(measured), // 270, 300, 110, 120, 510, 500, 340
	nil, nil, nil, nil, nil, explicit, explicit, // spares, reserved expansion, special purpose
}

var (
	aircraftData = []shape{
		fixed(3), fixed(6), fixed(2), fixed(2), fixed(2), fixed(2), fixed(2),
		extended(1), repeated(15), fixed(2), fixed(2), fixed(7), fixed(2), fixed(2),
		fixed(2), fixed(2), fixed(2), fixed(2), fixed(1), fixed(8), fixed(1),
		fixed(6), fixed(2), fixed(1), repeated(8), fixed(2), fixed(2), fixed(2),
	}
	flightPlan = []shape{
		fixed(2), fixed(7), fixed(4), fixed(1), fixed(4), fixed(1), fixed(4),
		fixed(4), fixed(3), fixed(2), fixed(2), repeated(4), fixed(6), fixed(1),
		fixed(7), fixed(7), fixed(2), fixed(7),
	}
	updateAges = allFixed(1, 1, 1, 1, 2, 1, 1, 1, 1, 1)
	dataAges   = allFixed(slices.Repeat([]int{1}, 31)...)
	modeFive   = allFixed(1, 4, 6, 2, 2, 1, 1)
	accuracies = allFixed(4, 2, 4, 1, 1, 2, 2, 1)
	measured   = allFixed(2, 4, 2, 2, 2, 1)
)
