package asterix

import (
	"encoding/binary"
	"math"

	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/geo"
)

// The categories of a single radar.
const surfaceTracks, radarService, radarTracks = 10, 34, 48

const (
	anglePerUnit = 360.0 / (1 << 16)
	speedPerUnit = nmea.MetresPerMile / (1 << 14)
)

var (
	// Category 048 has had these items since edition 1.14.
	radarProfile = []shape{
		fixed(2), fixed(3), extended(1), fixed(4), fixed(2), fixed(2), compound(allFixed(1, 1, 1, 1, 1, 1, 1)), // 010, 140, 020, 040, 070, 090, 130
		fixed(3), fixed(6), repeated(8), fixed(2), fixed(4), fixed(4), extended(1), // 220, 240, 250, 161, 042, 200, 170
		fixed(4), extended(1), fixed(2), fixed(4), fixed(2), compound([]shape{fixed(2), repeated(6)}), fixed(2), // 210, 030, 080, 100, 110, 120, 230
		fixed(7), fixed(1), fixed(2), fixed(1), fixed(2), explicit, explicit, // 260, 055, 050, 065, 060, special purpose, reserved expansion
	}
	// Category 010, edition 1.1.
	surfaceProfile = []shape{
		fixed(2), fixed(1), extended(1), fixed(3), fixed(8), fixed(4), fixed(4), // 010, 000, 020, 140, 041, 040, 042
		fixed(4), fixed(4), fixed(2), extended(1), fixed(2), fixed(3), fixed(7), // 200, 202, 161, 170, 060, 220, 245
		repeated(8), fixed(1), fixed(2), fixed(2), extended(1), fixed(1), fixed(1), // 250, 300, 090, 091, 270, 550, 310
		fixed(4), repeated(2), fixed(1), fixed(2), nil, explicit, explicit, // 500, 280, 131, 210, spare, special purpose, reserved expansion
	}
)

// target is what a record of category 048 or 010 says. A number that it lacks is NaN, and an item nil.
type target struct {
	source, number, clock []byte
	degrees, size, code   []byte

	rangeM, bearing float64
	roundM          float64 // the error that it states, or that its rounding adds, in any direction
	speed, course   float64
	feet            float64

	tentative, coasting, ends bool
	unreal, noEcho, broadcast bool
	aircraft, noVessel        bool // by the class that the radar states
}

func newTarget(source, number, clock []byte) *target {
	return &target{source: source, number: number, clock: clock, rangeM: math.NaN(), speed: math.NaN(), course: math.NaN()}
}

func readRadarTarget(record Record) *target {
	const clock, descriptor, polar, code, level, number, cartesian, velocity, status, quality, height = 2, 3, 4, 5, 6, 11, 12, 13, 14, 15, 19
	const classes, unitM = 16, nmea.MetresPerMile / 128
	t := newTarget(record[Source], record[number], record[clock])
	t.locate(record[polar], unitM/2, record[cartesian], unitM)
	t.move(record[velocity])
	if sigmas := record[quality]; sigmas != nil {
		t.roundM = max(t.roundM, float64(max(sigmas[0], sigmas[1]))*unitM)
	}
	if kind := record[descriptor]; kind != nil {
		detection := kind[0] >> 5
		t.coasting, t.noEcho = detection == 0, detection == 2 || detection == 4 || detection == 5 // a transponder's reply alone
	}
	t.code, t.feet = record[code], max(feet14(record[level]), feet14(record[height]))
	t.tentative, t.ends = isSet(record[status], 0, 0x80), isSet(record[status], 1, 0x80)
	t.unreal = isSet(record[descriptor], 0, 0x12) || isSet(record[descriptor], 1, 0x80) || isSet(record[status], 1, 0x40) // SIM, RAB; TST; GHO
	t.classify(record[classes])
	return t
}

// classify reads I048/030. A code that only casts doubt, such as "angel" or "perhaps a wind turbine", rules out no vessel.
func (t *target) classify(codes []byte) {
	const roadVehicle, bird, flock, helicopter = 6, 19, 20, 24
	for _, code := range codes {
		switch code >> 1 {
		case helicopter:
			t.aircraft = true
		case roadVehicle, bird, flock:
			t.noVessel = true
		}
	}
}

func readSurfaceTarget(record Record) *target {
	const descriptor, clock, degrees, polar, cartesian, velocity, number, status, code, level, size, sigmas = 3, 4, 5, 6, 7, 8, 10, 11, 12, 17, 19, 22
	t := newTarget(record[Source], record[number], record[clock])
	t.locate(record[polar], 1, record[cartesian], 1)
	t.move(record[velocity]) // I010/202 is not read, since decoders differ by four times on its unit
	if stated := record[sigmas]; stated != nil {
		t.roundM = max(t.roundM, float64(max(stated[0], stated[1]))/4)
	}
	if kind := record[descriptor]; kind != nil {
		sensor := kind[0] >> 5
		t.broadcast = sensor == 2
		t.noEcho = sensor != 3 && sensor < 6 // 3 is a primary radar, and 6 and 7 leave it open
	}
	t.degrees, t.size, t.code, t.feet = record[degrees], record[size], record[code], feet14(record[level])
	t.tentative, t.ends, t.coasting = isSet(record[status], 0, 0x80), isSet(record[status], 0, 0x40), isSet(record[status], 0, 0x30)
	t.unreal = isSet(record[descriptor], 1, 0xE0) || isSet(record[status], 2, 0x80) // SIM, TST, RAB; GHO
	t.classifyOnSurface(record)
	return t
}

// classifyOnSurface reads I010/020, 091 and 300. The format has no class for a vessel, so a plain "ground vehicle" may be one.
func (t *target) classifyOnSurface(record Record) {
	const descriptor, fleet, height, feetPerUnit = 3, 16, 18, 6.25
	t.aircraft = isSet(record[descriptor], 1, 0x02) // TOT is 1 for an aircraft, and 3 for a helicopter
	t.noVessel = isSet(record[fleet], 0, 0xFF)
	if record[height] != nil {
		t.feet = max(t.feet, feetPerUnit*signed16(record[height]))
	}
}

// locate prefers the measured range and bearing. Some trackers send zeros for those while they coast.
func (t *target) locate(polar []byte, rangeUnitM float64, cartesian []byte, unitM float64) {
	switch {
	case polar != nil && unsigned16(polar) > 0 && unsigned16(polar) < math.MaxUint16:
		t.rangeM, t.bearing, t.roundM = unsigned16(polar)*rangeUnitM, unsigned16(polar[2:])*anglePerUnit, rangeUnitM/2
	case cartesian != nil:
		eastM, northM := signed16(cartesian)*unitM, signed16(cartesian[2:])*unitM
		t.rangeM, t.bearing, t.roundM = math.Hypot(eastM, northM), math.Atan2(eastM, northM)/geo.RadiansPerDegree, unitM/2
	}
}

func (t *target) move(velocity []byte) {
	if velocity != nil {
		t.speed, t.course = unsigned16(velocity)*speedPerUnit, unsigned16(velocity[2:])*anglePerUnit
	}
}

// feet14 reads a height in units of 25 feet from the low 14 bits of an item, if that is present.
func feet14(item []byte) float64 {
	if item == nil {
		return 0
	}
	return 25 * float64(int16(binary.BigEndian.Uint16(item)<<2)>>2)
}

func isSurfaceStatus(record Record) bool {
	const kind, targetReport = 2, 1
	return record[kind] != nil && record[kind][0] != targetReport
}
