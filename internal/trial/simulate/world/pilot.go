package world

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// waypoint is the end of one leg of a voyage.
type waypoint struct {
	at    plane.Vector
	pace  float64 // the share of its cruising speed at which the vessel goes there
	stayS int     // how long it moors there
}

// voyage returns the next waypoint, each time that it is called.
type voyage func() waypoint

// pilot steers along a voyage, within the vessel's limits, and is pushed about by wind and waves.
// No tracker's model is true of this: turns are sustained, and begin without warning.
type pilot struct {
	random    chance.Stream
	voyage    voyage
	to        waypoint
	cruiseMps float64
	turnRate  float64 // the greatest, in radians a second
	surgeMps2 float64
	weaveS    float64 // the period of its weaving; 0 if it holds a course

	motion     plane.Motion
	heading    float64
	speedMps   float64
	yawRate    float64
	drift      plane.Vector // the velocity that the weather adds
	mooredForS int
	order      order
}

func newPilot(c class, v voyage, random chance.Stream) *pilot {
	p := &pilot{
		random: random, voyage: v, surgeMps2: c.surgeMps2,
		cruiseMps: random.In(c.speedMps), turnRate: random.In(c.turnDegS) * plane.Radian,
	}
	from := v()
	p.motion.Position, p.to = from.at, from
	if from.stayS > 0 {
		p.mooredForS = 1 + random.IntN(from.stayS)
		return p
	}
	// It starts part of the way along a leg, or the whole fleet would make its first turn together.
	p.to = v()
	leg := p.to.at.Minus(from.at)
	p.heading, p.speedMps = leg.Bearing(), p.cruiseMps*p.to.pace
	p.motion = plane.Motion{Position: from.at.Plus(leg.Times(random.Float64())), Velocity: plane.Heading(p.heading).Times(p.speedMps)}
	return p
}

func (p *pilot) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	var velocity plane.Vector
	if p.mooredForS > 0 {
		velocity = p.swing()
	} else {
		velocity = p.sail(nowMs)
	}
	p.motion = plane.Motion{Position: p.motion.Position.Plus(p.motion.Velocity.Plus(velocity).Times(0.5)), Velocity: velocity}
	return p.motion, p.mooredForS > 0, true
}

func (p *pilot) bearing() (radians float64, known bool) { return p.heading, p.mooredForS == 0 }

// swing is a damped spring about the berth, which keeps the vessel within a few metres of it.
func (p *pilot) swing() plane.Vector {
	const damping, stiffness, gustMps = 0.15, 0.002, 0.025
	pull := p.to.at.Minus(p.motion.Position).Times(stiffness)
	velocity := p.motion.Velocity.Times(1 - damping).Plus(pull).Plus(p.random.Scatter(gustMps))
	if p.mooredForS--; p.mooredForS == 0 {
		p.to = p.voyage()
		p.heading, p.speedMps, p.drift = p.to.at.Minus(p.motion.Position).Bearing(), 0, velocity
	}
	return velocity
}

func (p *pilot) sail(nowMs int64) plane.Vector {
	const (
		helmGain, helmLag = 0.12, 0.4
		weaveRadians      = 40 * plane.Radian
		driftKept, gust   = 0.9, 0.05
	)
	ahead := p.to.at.Minus(p.motion.Position)
	course := ahead.Bearing() + p.order.turn
	if p.weaveS > 0 && p.to.stayS == 0 {
		course += weaveRadians * math.Sin(2*math.Pi*float64(nowMs)/1000/p.weaveS)
	}
	p.yawRate += helmLag * (within(helmGain*math.Remainder(course-p.heading, 2*math.Pi), p.turnRate) - p.yawRate)
	p.heading = math.Remainder(p.heading+p.yawRate, 2*math.Pi)
	p.speedMps += within(p.wantedMps(ahead.Length())*(1-p.order.slowing)-p.speedMps, p.surgeMps2)
	p.drift = p.drift.Times(driftKept).Plus(p.random.Scatter(gust * math.Sqrt(p.speedMps)))
	p.arrive(ahead.Length())
	return plane.Heading(p.heading).Times(p.speedMps).Plus(p.drift)
}

func (p *pilot) wantedMps(distanceM float64) float64 {
	const approachS = 45
	if p.to.stayS > 0 {
		return min(p.cruiseMps*p.to.pace, distanceM/approachS)
	}
	return p.cruiseMps * p.to.pace
}

// arrive ends a leg within the vessel's turning circle of the waypoint, which it could orbit for ever.
func (p *pilot) arrive(distanceM float64) {
	const alongsideM = 8
	switch {
	case p.to.stayS > 0 && distanceM < alongsideM:
		p.mooredForS = p.to.stayS
	case p.to.stayS == 0 && distanceM < alongsideM+1.2*p.speedMps/p.turnRate:
		p.to = p.voyage()
	}
}

func within(value, limit float64) float64 { return max(-limit, min(limit, value)) }
