package asterix

import (
	"encoding/binary"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

// longestM is the most that I062/270 can state. It stands for "this or more".
const longestM = api.OpenEndedLengthM

// readAge takes the time since a radar saw the track, if one has lately, or else since any sensor did.
func readAge(f *fix.Fix, record Record) {
	ages, _, _ := splitItems(updateAges, record[UpdateAges]) // Split has checked it; an absent one gives none
	delete(ages, TrackAge)
	switch radar := ages[RadarAge]; {
	case noRadar.in(record), radar != nil && ageMs(radar) > longestUnseenMs:
		f.MarkAsRepeated()
	case radar != nil:
		ages = Record{RadarAge: radar}
	}
	if len(ages) == 0 {
		f.Coasting = coasting.in(record)
		return
	}
	f.UnseenMs = math.MaxInt64
	for _, age := range ages {
		f.UnseenMs = min(f.UnseenMs, ageMs(age))
	}
}

func ageMs(age []byte) int64 {
	if len(age) == 2 {
		return int64(binary.BigEndian.Uint16(age)) * AgeMsPerUnit
	}
	return int64(age[0]) * AgeMsPerUnit
}

func readSize(f *fix.Fix, size []byte) {
	var p api.Particulars
	for i, part := range size {
		switch i {
		case 0:
			p.LengthM = uint32(part >> 1)
		case 1:
			f.HeadingDeg = api.Some(float64(part>>1) * OrientationPerUnit)
		case 2:
			p.BeamM = uint32(part >> 1)
		}
	}
	if p != (api.Particulars{}) {
		f.Particulars = &p
	}
}

// addOptional adds the items for what not every track knows.
func (u Update) addOptional(record Record) {
	if u.SeenMs != 0 {
		units := min(max(u.TimeMs-u.SeenMs+AgeMsPerUnit-1, 0)/AgeMsPerUnit, math.MaxUint8)
		record[UpdateAges] = Record{RadarAge: {byte(units)}}.join()
	}
	const more = 1
	lengthM, beamM := u.Particulars.SizeM()
	metres := func(m float64) byte { return byte(min(math.Round(m), longestM)) << 1 }
	switch {
	case u.HeadingDeg.Given:
		orientation := byte(math.Round(u.HeadingDeg.Value/OrientationPerUnit)) << 1 // a whole turn wraps to 0
		record[Size] = []byte{metres(lengthM) | more, orientation | more, metres(beamM)}
	case lengthM > 0: // the width can only follow an orientation
		record[Size] = []byte{metres(lengthM)}
	}
}
