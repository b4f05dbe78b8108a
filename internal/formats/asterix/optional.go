package asterix

import (
	"encoding/binary"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

// longestM is the most that I062/270 can state. It stands for "this or more".
const longestM = api.OpenEndedLengthM

// readAge takes the time since a radar saw the track, or else since any sensor did.
func readAge(f *fix.Fix, record Record) {
	ages := agesOf(record)
	if ages[RadarAge] != nil {
		ages = Record{RadarAge: ages[RadarAge]}
	}
	takeLeastAge(f, ages, record)
}

// isHeard reports whether some other sensor than a radar keeps a track up, and takes that one's age.
func isHeard(f *fix.Fix, record Record) bool {
	ages := agesOf(record)
	if len(ages) == 0 {
		return !f.Coasting
	}
	delete(ages, RadarAge)
	takeLeastAge(f, ages, record)
	limitMs := int64(longestUnheardMs)
	if ages[BroadcastAge] != nil && len(ages) == 1 {
		limitMs = longestBetweenBroadcastsMs
	}
	return len(ages) > 0 && f.UnseenMs <= limitMs
}

// hasOnlyOthersAges reports whether a track says when other sensors saw it, and not when a radar did.
func hasOnlyOthersAges(record Record) bool {
	ages := agesOf(record)
	return len(ages) > 0 && ages[RadarAge] == nil
}

func agesOf(record Record) Record {
	ages, _, _ := splitItems(updateAges, record[UpdateAges]) // Split has checked it; an absent one gives none
	delete(ages, TrackAge)
	return ages
}

func takeLeastAge(f *fix.Fix, ages, record Record) {
	if len(ages) == 0 {
		f.Coasting = coasting.in(record)
		return
	}
	f.UnseenMs = math.MaxInt64
	for _, age := range ages {
		units := int64(age[0])
		if len(age) == 2 {
			units = int64(binary.BigEndian.Uint16(age))
		}
		f.UnseenMs = min(f.UnseenMs, units*AgeMsPerUnit)
	}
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
		units := float64(max(u.TimeMs-u.SeenMs+AgeMsPerUnit-1, 0) / AgeMsPerUnit)
		ages := Record{RadarAge: wholeNumbers(1, min(units, math.MaxUint8))}
		if u.Flags&api.Unconfirmed != 0 { // its status says that no radar holds it, so a reader must be told what does
			ages[BroadcastAge] = wholeNumbers(2, min(units, math.MaxUint16))
		}
		record[UpdateAges] = ages.join()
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
