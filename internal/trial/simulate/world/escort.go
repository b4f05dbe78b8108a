package world

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// escort is the helm of a craft that keeps station on a ship. In each period it closes in, stays, and draws off.
type escort struct {
	world           *World
	self, ship      int32        // the ship is the earlier, so it has moved already
	station         plane.Vector // X to starboard of the ship's centre, and Y forward
	away            plane.Vector // how much further off it goes
	periodS, phaseS float64
	stratum         truth.Strata // while it is on station

	leftOn plane.Vector // the ship's heading when it last drew off: it does not swing round with a ship that is far away
	motion plane.Motion
	afloat bool
}

func (e *escort) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	const onStationM, gain = 20, 0.3
	ship, nowS := &e.world.vessels[e.ship], float64(nowMs)/1000
	if !e.afloat || e.drawnOff(nowS) == 0 {
		e.leftOn = ship.Hull.Bow
	}
	station, away := ship.Hull.place(e.station), e.leftOn.Times(e.away.Y).Plus(e.leftOn.Right().Times(e.away.X))
	wanted := plane.Motion{
		Position: ship.now.Position.Plus(station.Position).Plus(away.Times(e.drawnOff(nowS))),
		Velocity: ship.now.Velocity.Plus(station.Velocity).Plus(away.Times(e.drawnOff(nowS+0.5) - e.drawnOff(nowS-0.5))),
	}
	if e.afloat {
		reached := func() plane.Vector { return e.motion.Position.Plus(e.motion.Velocity.Plus(wanted.Velocity).Times(0.5)) }
		wanted.Velocity = wanted.Velocity.Plus(wanted.Position.Minus(reached()).Times(gain))
		wanted.Position = reached()
	}
	e.motion, e.afloat = wanted, ship.exists
	strata := &e.world.vessels[e.self].Strata
	if *strata &^= e.stratum; away.Length()*e.drawnOff(nowS) < onStationM {
		*strata |= e.stratum
	}
	return e.motion, ship.moored, ship.exists
}

// drawnOff is 0 for half of each period, and rises smoothly to 1 and back in the other half.
func (e *escort) drawnOff(nowS float64) float64 {
	swell := max(math.Sin(2*math.Pi*(nowS+e.phaseS)/e.periodS), 0)
	return swell * swell
}

// attend puts a tug at a ship's side for good, or a pilot boat that comes and goes.
func (w *World) attend(ship int32) {
	const fenderM = 1
	random := w.nextStream()
	hull, side := w.vessels[ship].Hull, random.Sign()
	e, c := w.newEscort(ship, truth.Alongside, random), tug
	if random.Happens(0.4) {
		c, e.away = pilotBoat, plane.Vector{X: side * random.Between(150, 300), Y: -random.Between(0, 200)}
	}
	own := w.add(e, c, w.darkShare*w.darkShare*w.darkShare, random).Hull // few are dark, unless all vessels are
	e.station = plane.Vector{X: side * (fenderM + (hull.BeamM+own.BeamM)/2), Y: hull.LengthM * random.Between(-0.4, 0.4)}
}

// shadow puts a dark craft close abeam of a ship, or astern of it.
func (w *World) shadow(ship int32) {
	random := w.nextStream()
	hull, side, gapM := w.vessels[ship].Hull, random.Sign(), random.Between(30, 150)
	e := w.newEscort(ship, truth.Shadowing, random)
	e.station = plane.Vector{X: side * (hull.BeamM/2 + gapM), Y: hull.LengthM * random.Between(-0.5, 0.3)}
	if random.Happens(0.3) {
		e.station = plane.Vector{X: side * random.Between(0, 30), Y: -hull.LengthM/2 - gapM}
	}
	e.away = plane.Vector{X: side * random.Between(0, 19)}
	if random.Happens(0.3) { // it breaks away, and comes back
		e.away.X = side * random.Between(200, 400)
	}
	w.add(e, skiff, 1, random)
}

// newEscort returns the helm of the next vessel to be added.
func (w *World) newEscort(ship int32, stratum truth.Strata, random chance.Stream) *escort {
	periodS := random.Between(500, 900)
	return &escort{world: w, self: int32(len(w.vessels)), ship: ship, stratum: stratum, periodS: periodS, phaseS: random.Between(0, periodS)}
}
