// Package radar speaks the sentences in which a marine radar tells of its targets: TTM and TTD, by range and
// bearing, and TLL, by latitude and longitude (IEC 61162-1).
package radar

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/geo"
)

// Reader reads the feed of one radar.
type Reader struct {
	fix.Omissions
	sensor     Sensor
	platform   platform // of a radar that stands still
	ship       ownShip  // of one that moves
	sources    sources
	calendar   fix.Calendar
	targets    map[string]*target // by number, so at most 100,000
	pruneAt    int                // so many targets
	assembler  nmea.Assembler
	accuracies accuracy.Pending
	// marksEchoes means that its TTD has marked one as the standard says, so a heading of 0 is not a field left blank.
	marksEchoes bool
}

type target struct {
	trackedMs int64  // of its last TTM
	packedMs  int64  // of its last TTD
	packedAs  string // the label that its last TTD gave
	Wake             // of its fixes that state no course
	heardMs   int64
}

// NewReader returns a reader for a radar.
func NewReader(sensor Sensor) *Reader { return &Reader{sensor: sensor, targets: map[string]*target{}} }

// ForgetTimes drops the places that velocities are measured from.
func (r *Reader) ForgetTimes() {
	clear(r.targets)
	r.ship.earlier, r.ship.measured, r.ship.lost = timedPlace{}, false, true
}

// Where the fields that both sentences have are.
var layouts = map[string]struct{ status, time int }{"TTM": {11, 13}, "TLL": {7, 6}}

const acquisitionField = 14 // of a TTM

// isCoasting tells a doubtful target that is stated for when it was last measured from one of a radar whose clock is in another zone.
func isCoasting(ageMs int64) bool { return ageMs > holdMs && ageMs < 900_000 }

// Read takes one line.
func (r *Reader) Read(line []byte, arrivedMs int64) ([]fix.Fix, error) {
	s, err := nmea.Parse(line)
	receivedMs, _ := s.ReceivedMs() // a radar's own time will do
	if accuracy.Is(&s) {
		return nil, r.accuracies.Hear(&s)
	}
	_, wanted := layouts[s.Type]
	nowMs := cmp.Or(arrivedMs, receivedMs)
	if !wanted && s.Type != "TTD" {
		return nil, cmp.Or(err, r.hearOwnShip(&s, nowMs))
	}
	if r.sensor.IsAnothers(&s) {
		return nil, nil
	}
	if err := cmp.Or(r.placeSensor(nowMs), r.sources.checkAntenna(&s, nowMs)); err != nil {
		return nil, err
	}
	read := r.readTarget
	if s.Type == "TTD" {
		read = r.readPacked
	}
	fixes, err := read(&s, receivedMs, arrivedMs)
	for i := 0; i < len(fixes) && r.sensor.Moving; i++ {
		r.ship.allowForWay(&fixes[i], nowMs)
	}
	return fixes, err
}

func (r *Reader) hearOwnShip(s *nmea.Sentence, nowMs int64) error {
	if r.sensor.Moving {
		return r.ship.hear(s, nowMs)
	}
	return r.platform.hear(s, &api.State{Lat: r.sensor.Lat, Lon: r.sensor.Lon}, nowMs)
}

// placeSensor says why targets cannot be measured from the sensor's place now, if they cannot.
func (r *Reader) placeSensor(nowMs int64) error {
	if r.sensor.Moving {
		return r.ship.carry(&r.sensor, nowMs)
	}
	return r.platform.refusal(nowMs)
}

// readTarget reads a TTM or a TLL.
func (r *Reader) readTarget(s *nmea.Sentence, receivedMs, arrivedMs int64) ([]fix.Fix, error) {
	in, layout := &fields{Sentence: s}, layouts[s.Type]
	f := fix.Fix{HoldMs: holdMs}
	number := int(in.required(0, "the target's number", 99_999))
	f.Label = r.sources.label(s.Tags["s"], number)
	stated, isOfPicture := r.accuracies.Take(accuracy.OfNumber(number))
	timeSigmaS := r.readTime(in, layout.time, &f, receivedMs, arrivedMs)
	t := r.target(&f)
	if s.Type == "TTM" && s.Field(acquisitionField) == "R" { // "reported"
		t.trackedMs, f.Label = f.TimeMs, api.ViaAIS+f.Label // its TLL does not say so
		t = r.target(&f)
	}

	status := s.Field(layout.status)
	acquiring := status == "Q" && !f.IsViaAIS() // a broadcast needs no settling
	switch {
	case status == "L":
		f.Ends, *t = true, target{}
	case s.Type == "TLL" && status == "Q" && isCoasting(arrivedMs-f.TimeMs):
		r.Omit(fix.Unmeasured)
		return nil, in.err
	case s.Type == "TTM":
		if r.readTracked(in, t, &f, acquiring); in.err == nil {
			t.trackedMs = f.TimeMs
		}
	case f.TimeMs-max(t.trackedMs, t.packedMs) < holdMs:
		r.Omit(fix.Superseded)
		return nil, in.err // its TTM or TTD says the same, and the velocity too
	case isOfPicture:
		r.readPlace(in, &f)
		f.Ve, f.Vn = stated.Ve, stated.Vn
		stated.Widen(&f)
	default:
		if r.readPlace(in, &f); in.err == nil {
			t.EstimateVelocity(&f)
			stated.Widen(&f)
		}
	}
	if in.err != nil {
		return nil, in.err
	}
	f.AddTimeError(timeSigmaS)
	f.AllowForRelay()
	if f.Existence = trackedExistence; acquiring {
		f.Existence = acquiringExistence
	}
	return []fix.Fix{f}, nil
}

// readTime gives a fix the time in some field, or else that of its arrival. It returns the sigma of that.
func (r *Reader) readTime(in *fields, field int, f *fix.Fix, receivedMs, arrivedMs int64) float64 {
	if sinceMidnightMs, timed := in.timeOfDay(field); timed {
		f.TimeMs = r.calendar.Date(sinceMidnightMs, cmp.Or(arrivedMs, receivedMs))
	}
	timeSigmaS := statedTimeSigmaS
	if f.TimeMs == 0 {
		f.TimeMs, f.ByArrival, timeSigmaS = cmp.Or(receivedMs, arrivedMs), receivedMs == 0, fix.ArrivalSigmaS
	}
	if f.SentMs = f.TimeMs; f.TimeMs == fix.Untimed {
		in.fail(fix.ErrUntimed)
	}
	return timeSigmaS
}

func (r *Reader) target(f *fix.Fix) *target {
	const fewTargets, forgetAfterMs = 1024, 60_000
	if r.targets[f.Label] == nil {
		if len(r.targets) >= r.pruneAt {
			maps.DeleteFunc(r.targets, func(_ string, t *target) bool { return f.TimeMs-t.heardMs > forgetAfterMs })
			r.pruneAt = fewTargets + 2*len(r.targets)
		}
		r.targets[f.Label] = &target{}
	}
	r.targets[f.Label].heardMs = f.TimeMs
	return r.targets[f.Label]
}

var metresPer = map[string]float64{"N": nmea.MetresPerMile, "K": 1000, "S": 1609.344}

// readTracked reads a TTM: number, distance, bearing, T or R, speed, course, T or R, two fields about
// collisions, and the unit.
func (r *Reader) readTracked(in *fields, t *target, f *fix.Fix, acquiring bool) {
	const farthest, fastest = 500, 200 // in any of the units
	unitM, known := metresPer[cmp.Or(in.Field(9), "N")]
	if !known {
		in.fail(fmt.Errorf("the unit is %q, not N, K or S", in.Field(9)))
	}
	rangeM, bearing := in.required(1, "the distance", farthest)*unitM, in.required(2, "the bearing", 360)
	speed, course := in.optional(4, "the speed", fastest)*unitM/3600, in.optional(5, "the course", 360)
	if in.Field(3) == "R" {
		if bearing += r.sensor.Heading; math.IsNaN(r.sensor.Heading) && r.sensor.Moving {
			in.fail(errNoHeading)
		} else if math.IsNaN(r.sensor.Heading) {
			in.fail(errors.New("the bearing is relative: say where the radar's zero points"))
		}
	}
	if in.Field(6) == "R" && r.sensor.Heading != 0 {
		course = math.NaN() // makers differ on whether it is measured from north or from the heading
	}
	if acquiring {
		speed = math.NaN() // the tracker has not settled, and many send zero meanwhile
	}
	if in.Field(6) == "R" && r.sensor.Moving {
		speed = math.NaN() // it includes the ship's own
	}
	if in.err != nil {
		return
	}
	f.Lat, f.Lon = r.sensor.Locate(rangeM, bearing)
	r.sensor.AddPositionError(f, in.step(1)*unitM, in.step(2))
	if in.Field(3) == "R" && r.sensor.Moving {
		const yawDegrees = 3 // between the heading's time and the bearing's
		f.AddPositionError(bearing, 0, rangeM*yawDegrees*geo.RadiansPerDegree)
	}
	t.SetMotion(&r.sensor, f, speed, course)
}

// readPlace reads a TLL: number, latitude, N or S, longitude, E or W.
func (r *Reader) readPlace(in *fields, f *fix.Fix) {
	f.Lat, f.Lon = in.angle(1, 90, "N", "S"), in.angle(3, 180, "E", "W")
	if in.err == nil {
		r.sensor.AddPositionError(f, 0, 0)
		stepM := max(in.step(1), in.step(3)) * nmea.MetresPerMile // a minute of arc
		f.AddPositionError(0, stepM/2, stepM/2)
	}
}
