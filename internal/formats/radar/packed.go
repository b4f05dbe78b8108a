package radar

import (
	"cmp"
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// A TTD packs its targets as AIS packs a message. The first two bits of each give its length: version 1 tells only of collisions.
var packedBits = map[uint32]int{0: 90, 1: 42}

// readPacked reads a TTD. It states no time.
func (r *Reader) readPacked(s *nmea.Sentence, receivedMs, arrivedMs int64) (fixes []fix.Fix, err error) {
	message, timeMs, err := r.assembler.Add(s, cmp.Or(receivedMs, arrivedMs))
	if message == nil || err != nil {
		return nil, err
	}
	if timeMs == fix.Untimed {
		return nil, fix.ErrUntimed
	}
	var length int
	for at := 0; at+2 <= message.Length; at += length {
		version := message.Unsigned(at, 2)
		if length = packedBits[version]; length == 0 || at+length > message.Length {
			return nil, fmt.Errorf("the target at bit %d is cut short, or its protocol, %d, is not known", at, version)
		}
		if version != 0 {
			continue
		}
		f := fix.Fix{TimeMs: timeMs, SentMs: timeMs, HoldMs: holdMs, ByArrival: receivedMs == 0}
		given, targetErr := r.unpack(&f, func(start, width int) uint32 { return message.Unsigned(at+start, width) })
		if err = cmp.Or(err, targetErr); given {
			fixes = append(fixes, f)
		}
	}
	return fixes, err
}

// unpack reads one target of protocol 0, and reports whether that gives a fix.
func (r *Reader) unpack(f *fix.Fix, field func(start, width int) uint32) (given bool, err error) {
	const idle, acquiring, lost = 0, 1, 2
	const echo = 4095 // in place of a heading; a broadcast that has none gives 4094
	const fullCircle, noSpeed, noDistance, rangeStepM = 3600, 4095, 16383, nmea.MetresPerMile / 100
	number, bearing, heading, status, distance := field(2, 10), field(12, 12), field(48, 12), field(60, 3), field(64, 14)
	if number == 0 {
		return false, nil
	}
	f.Label = r.sources.label(r.sources.newest, int(number)) // only the first part of a message need name it
	t := r.target(f)
	switch {
	case status == idle || status == lost: // some radars list their free numbers at each turn
		f.Ends, f.Label, t.packedMs = t.packedMs != 0, t.packedAs, 0
		return f.Ends, nil
	case field(63, 1) == 1:
		r.Omit(fix.Unreal)
		return false, nil
	case f.TimeMs-t.trackedMs < holdMs: // its TTM has more digits
		r.Omit(fix.Superseded)
		return false, nil
	case bearing >= fullCircle || distance == noDistance:
		return false, fmt.Errorf("target %d has no bearing or no distance", number)
	}
	r.marksEchoes = r.marksEchoes || heading == echo
	broadcast := heading != echo && (heading > 0 || r.marksEchoes)
	unsettled := status == acquiring && !broadcast // of a broadcast, the same code means "sleeping": nobody has selected it
	tenths := func(value, limit uint32) float64 {
		if value >= limit || unsettled {
			return math.NaN()
		}
		return float64(value) / 10
	}
	f.Lat, f.Lon = r.sensor.Locate(float64(distance)*rangeStepM, float64(bearing)/10)
	r.sensor.AddPositionError(f, rangeStepM, 0.1)
	knots := tenths(field(24, 12), noSpeed)
	if r.sensor.Moving && field(78, 2) != 0 { // it is relative to the ship, or to the water
		knots = math.NaN()
	}
	t.SetMotion(&r.sensor, f, knots*nmea.MetresPerSecondPerKnot, tenths(field(36, 12), fullCircle))
	if f.AddTimeError(fix.ArrivalSigmaS); broadcast {
		f.Label = api.ViaAIS + f.Label
	}
	f.AllowForRelay()
	if f.Existence, t.packedMs, t.packedAs = trackedExistence, f.TimeMs, f.Label; unsettled {
		f.Existence = acquiringExistence
	}
	return true, nil
}
