package radar

import (
	"errors"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/geo"
)

// A radar that moves measures its targets from wherever its ship is, so the feed must carry the ship's own sentences too.
// The errors of those go into the scan's origin. What is added here is only that of their being a little old.

var (
	errNoPlace   = errors.New("the radar moves, and no GLL, GGA, GNS or RMC has said in the last 10 s where it is: send its ship's position on the same feed")
	errNoHeading = errors.New("the bearing is relative, and no HDT, THS or OSD has given the ship's heading in the last 3 s")
)

const placeLastsMs, headingLastsMs = 10_000, 3000

// ownShip is where a radar that moves is.
type ownShip struct {
	place, earlier timedPlace // its velocity is measured between them
	ve, vn         float64
	measured       bool // its velocity has been
	lost           bool // its receiver has had no fix since
	headingDeg     float64
	headingMs      int64
	throughWater   bool // its OSD says that true speeds leave out the tide
}

type timedPlace struct {
	api.State
	timeMs int64
}

// hear takes a sentence, if it is of the radar's own ship.
func (o *ownShip) hear(s *nmea.Sentence, nowMs int64) error {
	in := &fields{Sentence: s}
	switch s.Type {
	case "OSD":
		o.throughWater = s.Field(5) != "P" && s.Field(5) != "B" // by a positioning system, or by bottom tracking
		o.hearHeading(in, s.Field(1) == "A", nowMs)
	case "HDT":
		o.hearHeading(in, true, nowMs)
	case "THS":
		o.hearHeading(in, s.Field(1) == "A", nowMs)
	}
	layout, known := ownShipLayouts[s.Type]
	if !known || layout.position < 0 {
		return in.err
	}
	if layout.saysNoFix(s) {
		o.lost = true
		return errNoPlace
	}
	if at := layout.placeIn(in); at != nil {
		o.moveTo(timedPlace{*at, nowMs})
	}
	return in.err
}

func (o *ownShip) hearHeading(in *fields, valid bool, nowMs int64) {
	if o.headingMs = 0; valid {
		if degrees := in.optional(0, "the heading", 360); in.err == nil && !math.IsNaN(degrees) {
			o.headingDeg, o.headingMs = degrees, nowMs
		}
	}
}

func (o *ownShip) moveTo(p timedPlace) {
	const shortestMs, fastestMps = 2500, 300
	switch sinceMs := p.timeMs - o.earlier.timeMs; {
	case sinceMs < 0 || sinceMs > placeLastsMs+shortestMs:
		o.earlier, o.measured = p, false
	case sinceMs >= shortestMs:
		eastM, northM := fix.Offset(&o.earlier.State, &p.State)
		o.earlier, o.ve, o.vn = p, 1000*eastM/float64(sinceMs), 1000*northM/float64(sinceMs)
		o.measured = math.Hypot(o.ve, o.vn) <= fastestMps
	}
	if o.place, o.lost = p, false; !o.measured {
		o.ve, o.vn = 0, 0
	}
}

// carry puts a sensor where the ship is now.
func (o *ownShip) carry(s *Sensor, nowMs int64) error {
	if nowMs == fix.Untimed {
		return fix.ErrUntimed
	}
	if o.lost || !isWithin(o.place.timeMs, nowMs, placeLastsMs) {
		return errNoPlace
	}
	seconds, scale := float64(nowMs-o.place.timeMs)/1000, geo.ScaleAt(o.place.Lat)
	s.Lat, s.Lon = max(-90, min(90, o.place.Lat+seconds*o.vn/scale.NorthM)), geo.WrapLon(o.place.Lon+seconds*o.ve/scale.EastM)
	if s.Heading = math.NaN(); isWithin(o.headingMs, nowMs, headingLastsMs) {
		s.Heading = o.headingDeg
	}
	return nil
}

func isWithin(thenMs, nowMs, mostMs int64) bool {
	return thenMs != 0 && max(nowMs-thenMs, thenMs-nowMs) <= mostMs
}

// allowForWay widens a fix that was measured from the ship. The antenna passed its target at some moment of its last turn, and
// the ship may have turned since its last position.
func (o *ownShip) allowForWay(f *fix.Fix, nowMs int64) {
	const turnS, swerveShare, tideMps = 1.5, 0.3, 1
	ageS, speed := math.Abs(float64(nowMs-o.place.timeMs))/1000, math.Hypot(o.ve, o.vn)
	if o.measured {
		f.AddPositionError(math.Atan2(o.ve, o.vn)/geo.RadiansPerDegree, speed*(turnS+swerveShare*ageS), speed*swerveShare*ageS)
	} else {
		f.AddPositionError(0, fix.UnknownSpeed*(turnS+ageS), fix.UnknownSpeed*(turnS+ageS))
	}
	if o.throughWater {
		f.AddVelocityError(0, tideMps, tideMps)
	}
}

// Origin returns where a radar that moves last was. It is nil for one that stands still, or has yet to say.
func (r *Reader) Origin() *api.Origin {
	if r.ship.place.timeMs == 0 {
		return nil
	}
	return &api.Origin{Lat: r.ship.place.Lat, Lon: r.ship.place.Lon, SigmaM: api.Some(r.sensor.PlaceSigmaM), HeadingSigmaDeg: api.Some(r.sensor.HeadingSigmaDegrees)}
}
