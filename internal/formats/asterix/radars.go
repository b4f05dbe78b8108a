package asterix

import (
	"errors"
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/radar"
)

var (
	errOutOfService = errors.New("the radar says that it is out of service (NOGO)")
	errOnlyPlots    = errors.New("the radar sends plots, and has sent no track: turn its tracker on")
	errNoAntenna    = errors.New("a radar's targets are measured from its antenna: give --antenna LAT,LON, or have it send I034/120")
	errSharedFeed   = errors.New("two radars share the feed, and --antenna can be only one's: give each its own site, or have them send I034/120")
)

// Category 034, edition 1.27 or later.
var serviceProfile = []shape{
	fixed(2), fixed(1), fixed(3), fixed(1), fixed(2), // 010, 000, 030, 020, 041
	compound([]shape{fixed(1), nil, nil, fixed(1), fixed(1), fixed(2)}), // 050
	compound([]shape{fixed(1), nil, nil, fixed(1), fixed(1), fixed(1)}), // 060
	repeated(2), fixed(8), fixed(1), fixed(8), fixed(2), explicit, explicit, // 070, 100, 110, 120, 090, reserved expansion, special purpose
}

// radars is what is known of the single radars in a feed.
type radars struct {
	stations map[Identity]*station
	wakes    map[string]*radar.Wake // by label, of tracks that come without a velocity

	unplaced          *station // the last that has stated no place of its own,
	unplacedMs, twoMs int64    // when that was, and when another last did
}

type station struct {
	antenna       *api.State // as it first stated
	moved, tracks bool
	outOfService  bool // as it last said. The standard then has all its data discarded
}

func (s *station) standsAt(given radar.Sensor) bool {
	const sameMastM = 1000
	return s.antenna != nil && math.Hypot(fix.Offset(s.antenna, &api.State{Lat: given.Lat, Lon: given.Lon})) <= sameMastM
}

func (r *radars) station(source []byte) *station {
	id := Identity{source[0], source[1]}
	if r.stations == nil {
		r.stations = map[Identity]*station{}
	}
	if r.stations[id] == nil {
		r.stations[id] = &station{}
	}
	return r.stations[id]
}

// hearService takes a record of category 034.
func (r *radars) hearService(record Record) error {
	const configuration, position, degreesPerUnit, wanderM = 6, 11, 180.0 / (1 << 23), 100
	degrees := func(b []byte) float64 { return (256*signed16(b) + float64(b[2])) * degreesPerUnit }
	if stated := record[position]; stated != nil && record[Source] != nil {
		s, at := r.station(record[Source]), &api.State{Lat: degrees(stated[2:]), Lon: degrees(stated[5:])}
		switch {
		case at.Lat == 0 && at.Lon == 0 || math.Abs(at.Lat) > 90: // nobody has set it
		case s.antenna == nil:
			s.antenna = at
		default:
			if s.moved = math.Hypot(fix.Offset(s.antenna, at)) > wanderM; s.moved {
				return radar.ErrMoving
			}
		}
	}
	state := record[configuration]
	return r.noteService(record[Source], isSet(state, 0, 0x80), isSet(state, 1, 0x80))
}

// hearSurfaceStatus takes a record of category 010 that is no target's.
func (r *radars) hearSurfaceStatus(record Record) error {
	const systemStatus = 20
	return r.noteService(record[Source], record[systemStatus] != nil, isSet(record[systemStatus], 0, 0x80))
}

// noteService keeps a radar's state until it states another, since not every message has it. Its heartbeat is refused meanwhile too.
func (r *radars) noteService(source []byte, stated, out bool) error {
	s := &station{}
	if source != nil {
		s = r.station(source)
	}
	if stated {
		s.outOfService = out
	}
	if s.outOfService {
		return errOutOfService
	}
	return nil
}

// sensorOf returns the given sensor at a radar's place, which is NaN if that is not known. The place that was given goes before
// one near it that the radar states. One further off is another radar's.
func (r *radars) sensorOf(s *station, given radar.Sensor, timeMs int64) (radar.Sensor, error) {
	switch {
	case s.moved:
		return given, radar.ErrMoving
	case s.antenna != nil:
		if !s.standsAt(given) {
			given.Lat, given.Lon = s.antenna.Lat, s.antenna.Lon
		}
	case !math.IsNaN(given.Lat):
		for _, other := range r.stations {
			if other.standsAt(given) {
				return given, errSharedFeed
			}
		}
		if r.unplaced != s {
			r.twoMs = r.unplacedMs
		}
		if r.unplaced, r.unplacedMs = s, timeMs; max(timeMs-r.twoMs, r.twoMs-timeMs) < holdMs {
			return given, errSharedFeed
		}
	}
	return given, nil
}

func (r *radars) wake(label string) *radar.Wake {
	const mostWakes = 20_000 // five radars' numbers; beyond it velocities are measured afresh
	if r.wakes[label] == nil {
		if r.wakes == nil || len(r.wakes) >= mostWakes {
			r.wakes = map[string]*radar.Wake{}
		}
		r.wakes[label] = &radar.Wake{}
	}
	return r.wakes[label]
}

// radarTrack makes a fix of a single radar's target, unless that is no vessel's track.
func (r *Reader) radarTrack(t *target, arrivedMs int64) (f fix.Fix, given bool, err error) {
	if t.number == nil && t.source != nil {
		if !r.radars.station(t.source).tracks {
			return f, false, errOnlyPlots
		}
		r.Omit(fix.Plot)
		return f, false, nil
	}
	if f, err = r.begin(t.source, t.number, t.clock, arrivedMs); err != nil {
		return f, false, err
	}
	s := r.radars.station(t.source)
	switch s.tracks = true; {
	case t.ends:
		f.Ends = true
		delete(r.radars.wakes, f.Label)
		return f, true, nil
	case s.outOfService:
		return f, false, errOutOfService
	case t.unreal:
		r.Omit(fix.Unreal)
	case t.aircraft || flies(t.feet, t.speed, t.code):
		r.Omit(fix.Aircraft)
	case t.noVessel:
		r.Omit(fix.NoVessel)
	case t.noEcho && !t.broadcast:
		r.Omit(fix.Unmeasured)
	default:
		if err = r.measure(&f, t, s); t.broadcast {
			markViaAIS(&f)
		}
		return f, err == nil, err
	}
	return f, false, nil
}

// measure gives a fix its state, covariance and existence.
func (r *Reader) measure(f *fix.Fix, t *target, s *station) error {
	sensor, err := r.radars.sensorOf(s, r.sensor.Radar, f.TimeMs)
	switch {
	case err != nil:
	case t.degrees != nil:
		err = place(f, t.degrees, 180.0/(1<<31))
	case math.IsNaN(t.rangeM):
		err = fmt.Errorf("track %s has no position, or is beyond the range that the format can state", f.Label)
	case math.IsNaN(sensor.Lat):
		err = errNoAntenna
	default:
		f.Lat, f.Lon = sensor.Locate(t.rangeM, t.bearing)
	}
	if err != nil {
		return err
	}
	if math.IsNaN(sensor.Lat) {
		f.AddPositionError(0, r.sensor.PositionSigmaM, r.sensor.PositionSigmaM)
	} else {
		sensor.AddPositionError(f, 0, 0)
	}
	f.AddPositionError(0, t.roundM, t.roundM)
	if f.Existence, f.Coasting = confirmedExistence, t.coasting; t.coasting {
		f.Existence = coastingExistence
		f.AddPositionError(0, coastingFactor*r.sensor.PositionSigmaM, coastingFactor*r.sensor.PositionSigmaM)
	}
	if t.tentative {
		f.Existence = tentativeExistence
	}
	if math.IsNaN(t.speed) || t.tentative { // a tracker that has not settled may send zero
		r.radars.wake(f.Label).EstimateVelocity(f)
	} else {
		sensor.SetMotion(f, t.speed, t.course)
	}
	readSize(f, t.size)
	return nil
}
