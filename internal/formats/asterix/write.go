package asterix

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/display"
	"coastpic/internal/tracking/geo"
)

// TrackNumbers is how many tracks one system can tell apart, from 1.
const TrackNumbers = math.MaxUint16

// Identity names the system that sends the tracks.
type Identity struct{ Area, System uint8 }

// Update is the news of one track.
type Update struct {
	*api.Track
	TimeMs      int64
	Number      uint16
	First, Last bool
}

// Blocks writes updates as data blocks of at most mostBytes each.
func Blocks(sender Identity, updates []Update, mostBytes int) (blocks [][]byte) {
	for _, u := range updates {
		record := u.record(sender).join()
		if len(blocks) == 0 || len(blocks[len(blocks)-1])+len(record) > mostBytes {
			blocks = append(blocks, append(make([]byte, 0, mostBytes), Category, 0, 0))
		}
		block := &blocks[len(blocks)-1]
		*block = append(*block, record...)
		binary.BigEndian.PutUint16((*block)[1:], uint16(len(*block)))
	}
	return blocks
}

// join writes the list of which items are present, and then the items.
func (r Record) join() []byte {
	items := slices.Sorted(maps.Keys(r))
	b := make([]byte, (items[len(items)-1]+6)/7, 64)
	for i := range len(b) - 1 {
		b[i] = 1 // another byte follows
	}
	for _, item := range items {
		b[(item-1)/7] |= 0x80 >> ((item - 1) % 7)
		b = append(b, r[item]...)
	}
	return b
}

func (u Update) record(sender Identity) Record {
	const msPerDay = 24 * 3600 * 1000
	lat, lon := display.Nearest(u.Lat, DegreesPerUnit), display.Nearest(u.Lon, DegreesPerUnit)
	if lon == 180 {
		lon = -180 // the range stops short of it
	}
	ve, vn := display.Nearest(u.Ve, VelocityPerUnit), display.Nearest(u.Vn, VelocityPerUnit)
	position, velocity := display.PositionSpread(&u.State, lat, lon), display.VelocitySpread(&u.State, ve, vn)
	record := Record{
		Source:         {sender.Area, sender.System},
		TimeOfTrack:    wholeNumbers(3, float64(u.TimeMs%msPerDay*TicksPerSecond/1000)),
		Position:       wholeNumbers(4, lat/DegreesPerUnit, lon/DegreesPerUnit),
		Velocity:       wholeNumbers(2, ve/VelocityPerUnit, vn/VelocityPerUnit),
		Identification: label(u.ID),
		TrackNumber:    wholeNumbers(2, float64(u.Number)),
		Status:         u.status(),
		Accuracies:     roundOutward(position, velocity, geo.ScaleAt(u.Lat)).join(),
	}
	u.addOptional(record)
	return record
}

// roundOutward states accuracies that hold the exact ones. Where a subitem has no cross term beside
// it, its ellipse must hold the exact one without.
func roundOutward(position, velocity display.Spread, scale geo.Scale) Record {
	// Down, so that the cross term never outgrows the variances.
	root := math.Copysign(min(math.MaxInt16, math.Floor(math.Sqrt(math.Abs(position.EN))/MetresPerUnit)), position.EN)
	tilted := position.WithCross(root * math.Abs(root) * MetresPerUnit * MetresPerUnit)
	upright, speeds := position.WithCross(0), velocity.WithCross(0)
	return Record{
		PositionSigmas: sigmas(2, MetresPerUnit, tilted.EE, tilted.NN),
		PositionCross:  wholeNumbers(2, root),
		DegreeSigmas:   sigmas(2, DegreesPerUnit, upright.NN/(scale.NorthM*scale.NorthM), upright.EE/(scale.EastM*scale.EastM)),
		VelocitySigmas: sigmas(1, VelocityPerUnit, speeds.EE, speeds.NN),
	}
}

// sigmas rounds the roots of two variances up. The format's greatest value means "this or more".
func sigmas(bytesEach int, unit, first, second float64) []byte {
	greatest := float64(int(1)<<(8*bytesEach) - 1)
	up := func(variance float64) float64 { return min(greatest, math.Ceil(math.Sqrt(variance)/unit)) }
	return wholeNumbers(bytesEach, up(first), up(second))
}

func wholeNumbers(bytesEach int, values ...float64) (b []byte) {
	for _, value := range values {
		for i := bytesEach - 1; i >= 0; i-- {
			b = append(b, byte(int64(math.Round(value))>>(8*i)))
		}
	}
	return b
}

// label holds a track's id, whose letters and digits are sent as the low six bits of their ASCII.
func label(id string) []byte {
	const letters, notFromTheTarget = 8, 0b01 << 6
	var packed int64
	for _, letter := range []byte(id + "        ")[:letters] {
		packed = packed<<6 | int64(letter&63)
	}
	return append([]byte{notFromTheTarget}, wholeNumbers(6, float64(packed))...)
}

// status is I062/080. Its fourth byte says which kinds of sensor have not seen the track lately.
func (u Update) status() []byte {
	const more, noSecondaryRadar, noModeS, generalEmergency = 0x01, 0x20, 0x10, 0x08
	oneSite := !slices.ContainsFunc(u.Sources, func(s api.Source) bool { return s.Site != u.Sources[0].Site })
	when := func(condition bool, bit byte) byte {
		if condition {
			return bit
		}
		return 0
	}
	flagged := func(flag api.Flags, bit byte) byte { return when(u.Flags&flag != 0, bit) }
	return []byte{
		when(oneSite, 0x80) | more,                      // MON
		when(u.Last, 0x40) | when(u.First, 0x20) | more, // TSE, TSB
		more,
		flagged(api.Coasting|api.Manual|api.Remote, 0x80) | flagged(api.Unconfirmed, 0x40) | // CST, PSR
			noSecondaryRadar | noModeS | flagged(api.Dark, 0x08) | more, // ADS
		flagged(api.Distress, generalEmergency), // EMS
	}
}
