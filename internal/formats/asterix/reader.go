package asterix

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"coastpic/internal/formats/fix"
)

// Reader reads one feed, which may carry the tracks of several systems.
type Reader struct {
	fix.Omissions
	sensor   Sensor
	calendar fix.Calendar
}

// NewReader returns a reader that falls back on the sensor's errors where a track states none.
func NewReader(sensor Sensor) *Reader { return &Reader{sensor: sensor} }

// ForgetTimes has nothing to forget: each track states its own.
func (r *Reader) ForgetTimes() {}

// Read takes one data block. Those of other categories, which often share a feed, give nothing.
// A track that lacks what a report needs is an error, but the block's other tracks are returned with it.
func (r *Reader) Read(block []byte, arrivedMs int64) (fixes []fix.Fix, err error) {
	if len(block) >= headerBytes && block[0] != Category && blockLength(block) == len(block) {
		return nil, nil
	}
	records, err := Split(block)
	for _, record := range records {
		f, trackErr := r.track(record, arrivedMs)
		if trackErr != nil {
			err = trackErr
		} else if why, omitted := omission(&f, record); omitted {
			r.Omit(why)
		} else {
			fixes = append(fixes, f)
		}
	}
	return fixes, err
}

// omission says why a track is not a vessel that a radar has measured, if it is not. The end of any track is passed on.
func omission(f *fix.Fix, record Record) (why fix.Reason, omitted bool) {
	switch {
	case simulated.in(record):
		return fix.Unreal, true
	case f.Ends:
		return 0, false
	case flies(f, record):
		return fix.Aircraft, true
	}
	return fix.Unmeasured, noRadar.in(record) || f.UnseenMs > longestUnseenMs
}

// flies goes by height and speed. A warship may have a transponder too, so a code alone is not enough.
func flies(f *fix.Fix, record Record) bool {
	const fastestWithCode, highestMastFeet, highestSeaFeet = 25, 200, 300 // the sea stands that far over the ellipsoid in places
	var feet float64
	switch {
	case record[FlightLevel] != nil:
		feet = 25 * signed16(record[FlightLevel])
	case record[PressureAltitude] != nil:
		feet = 25 * float64(int16(binary.BigEndian.Uint16(record[PressureAltitude])<<1)>>1)
	case record[Altitude] != nil && record[ModeThreeCode] != nil: // without one it may be a lake's, or the tracker's assumption
		feet = 6.25*signed16(record[Altitude]) - highestSeaFeet
	}
	speed := math.Hypot(f.Ve, f.Vn)
	hasCode := record[ModeThreeCode] != nil && binary.BigEndian.Uint16(record[ModeThreeCode])&0o7777 != 0
	return feet > highestMastFeet || speed > fastestVessel || hasCode && speed > fastestWithCode
}

func (r *Reader) track(record Record, arrivedMs int64) (fix.Fix, error) {
	source, clock, number := record[Source], record[TimeOfTrack], record[TrackNumber]
	if source == nil || clock == nil || number == nil {
		return fix.Fix{}, errors.New("a track lacks I062/010, I062/040 or I062/070, which are mandatory")
	}
	f := fix.Fix{HoldMs: holdMs, Begins: first.in(record), Ends: last.in(record)}
	f.Label = fmt.Sprintf("%d.%d.%d", source[0], source[1], binary.BigEndian.Uint16(number))
	sinceMidnightMs := (int64(clock[0])<<16 | int64(binary.BigEndian.Uint16(clock[1:]))) * 1000 / TicksPerSecond
	if sinceMidnightMs > fix.DayMs+1000 { // a leap second is allowed
		return f, fmt.Errorf("track %s has a time after the end of the day", f.Label)
	}
	f.TimeMs = r.calendar.Date(sinceMidnightMs, arrivedMs)
	if f.SentMs = f.TimeMs; f.Ends {
		return f, nil
	}
	position := record[Position]
	if position == nil {
		return f, fmt.Errorf("track %s has no I062/105: set the tracker to send WGS84 positions", f.Label)
	}
	f.Lat = float64(int32(binary.BigEndian.Uint32(position))) * DegreesPerUnit
	f.Lon = float64(int32(binary.BigEndian.Uint32(position[4:]))) * DegreesPerUnit
	if math.Abs(f.Lat) > 90 || math.Abs(f.Lon) > 180 {
		return f, fmt.Errorf("track %s is at %.4f, %.4f, which is not on the Earth", f.Label, f.Lat, f.Lon)
	}
	if velocity := record[Velocity]; velocity != nil {
		f.Ve, f.Vn = signed16(velocity)*VelocityPerUnit, signed16(velocity[2:])*VelocityPerUnit
	}
	r.sensor.assess(&f, record)
	readAge(&f, record)
	readSize(&f, record[Size])
	return f, nil
}

// A statusFlag is one bit of I062/080.
type statusFlag struct {
	part int
	mask byte
}

var (
	tentative = statusFlag{0, 0x02} // CNF
	simulated = statusFlag{1, 0x80} // SIM
	last      = statusFlag{1, 0x40} // TSE
	first     = statusFlag{1, 0x20} // TSB
	coasting  = statusFlag{3, 0x80} // CST
	noRadar   = statusFlag{3, 0x40} // PSR: no radar plot lately
)

func (f statusFlag) in(record Record) bool {
	return f.part < len(record[Status]) && record[Status][f.part]&f.mask != 0
}

func signed16(data []byte) float64 { return float64(int16(binary.BigEndian.Uint16(data))) }
