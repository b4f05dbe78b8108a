package radar

import (
	"cmp"
	"errors"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// ErrMoving refuses a radar whose targets would be measured from a place where it is not.
var ErrMoving = errors.New("the radar says that it is moving, or is not at --antenna: only a radar that stands there is supported")

// platform is what a radar's own-ship sentences say of it. Each kind's last word stands.
type platform struct {
	underWay, displaced bool
	first               *api.State // of the positions that it has stated
}

// Where each sentence has its status, latitude and speed, or -1.
var ownShipLayouts = map[string]struct{ status, position, speed int }{
	"GLL": {5, 0, -1}, "GGA": {5, 1, -1}, "GNS": {5, 1, -1}, "RMC": {1, 2, 6}, "VTG": {8, -1, 4}, "OSD": {-1, -1, 4},
}

// hear takes a sentence, if it is of the radar's own ship, and returns ErrMoving while that moves.
func (p *platform) hear(s *nmea.Sentence, antenna *api.State) error {
	// A satellite receiver at rest wanders by less than the first two. It may stand some way from the radar, but not the third.
	const leastKnots, wanderM, apartM = 2, 100, 1000
	layout, ownShip := ownShipLayouts[s.Type]
	if !ownShip {
		return nil
	}
	if layout.status >= 0 {
		if status := s.Field(layout.status); status == "V" || status == "0" || status == "N" { // it has no fix
			return p.refusal()
		}
	}
	in := &fields{Sentence: s}
	if layout.position >= 0 {
		at := &api.State{Lat: in.angle(layout.position, 90, "N", "S"), Lon: in.angle(layout.position+2, 180, "E", "W")}
		if in.err == nil && (at.Lat != 0 || at.Lon != 0) {
			p.first = cmp.Or(p.first, at)
			awayM := math.Hypot(fix.Offset(antenna, at))
			p.displaced = awayM > apartM || min(awayM, math.Hypot(fix.Offset(p.first, at))) > wanderM
		}
	}
	if layout.speed >= 0 && s.Field(layout.speed) != "" {
		p.underWay = in.required(layout.speed, "the speed", math.MaxFloat64) > leastKnots // or km/h, in some OSDs
	}
	return p.refusal()
}

func (p *platform) refusal() error {
	if p.underWay || p.displaced {
		return ErrMoving
	}
	return nil
}
