package world

import (
	"math"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// formation is a block of vessels, in rows across its course. The first row leads.
type formation struct {
	scenario.Gathering
	centre, ahead plane.Vector
	abreast       int
	apartM        float64
	untidiness    float64 // the most that a vessel is off its station, as a share of apartM
}

func (w *World) gather(gatherings []scenario.Gathering) {
	for i, g := range gatherings {
		random := chance.New(w.seed, "gathering", i)
		f := formation{
			Gathering: g, apartM: random.In(g.ApartM), untidiness: random.Between(0.05, 0.3),
			abreast: int(math.Ceil(math.Sqrt(float64(g.Vessels) * random.Between(0.5, 2)))),
		}
		switch g.Kind {
		case scenario.FishingFleet:
			w.sendOutFleet(f, random)
		case scenario.Convoy:
			w.sailConvoy(f, random)
		case scenario.Anchorage:
			w.anchorTogether(f, random)
		}
	}
}

func (f formation) rows() int { return (f.Vessels + f.abreast - 1) / f.abreast }

func (f formation) radiusM() float64 {
	return f.apartM * math.Hypot(float64(f.abreast), float64(f.rows())) / 2
}

func (f formation) station(i int, own chance.Stream) plane.Vector {
	offsetM := func(place, of int) float64 {
		return f.apartM * (float64(of-1)/2 - float64(place) + own.Between(-f.untidiness, f.untidiness))
	}
	return f.centre.Plus(f.ahead.Times(offsetM(i/f.abreast, f.rows()))).Plus(f.ahead.Right().Times(offsetM(i%f.abreast, f.abreast)))
}

// sendOutFleet draws how alike the boats' courses and speeds are: from a block that holds its shape to one that fans out.
func (w *World) sendOutFleet(f formation, random chance.Stream) {
	const lastLeavesS = 90
	harbourX := -w.Sea.lengthM / 4
	if len(w.Sea.harbours) > 0 {
		harbourX = w.Sea.harbours[0].centre.X
	}
	f.centre = w.Sea.fairway(harbourX, 0).Minus(plane.Vector{Y: f.radiusM()})
	grounds := w.Sea.fairway(harbourX-math.Copysign(min(8000, w.Sea.lengthM/3), harbourX), random.Between(0.4, 0.9))
	var passageM float64
	f.ahead, passageM = grounds.Minus(f.centre).Polar()
	speedMps, spread, waitingShare := random.Between(3, 5.5), random.Between(0.01, 0.08), max(0, random.Between(-0.3, 0.5))
	for i := range f.Vessels {
		own := w.nextStream()
		leg := plane.Heading(f.ahead.Bearing() + spread*own.NormFloat64()).Times(passageM)
		p := newPilotOnRoute(fishing, f.station(i, own), []plane.Vector{leg, {}}, speedMps*(1+spread*own.NormFloat64()), own)
		if behind := float64(i/f.abreast)/float64(f.rows()) - (1 - waitingShare); behind > 0 {
			p.wait(1 + int(lastLeavesS*behind/waitingShare))
		}
		w.add(p, fishing, f.DarkShare, own)
	}
}

func (w *World) sailConvoy(f formation, random chance.Stream) {
	const legs = 6
	f.abreast = max(1+random.IntN(3), int(math.Ceil(2*f.apartM*float64(f.Vessels)/w.Sea.lengthM)))
	f.ahead = plane.Vector{X: random.Sign()}
	f.centre = w.Sea.fairway(-f.ahead.X*w.Sea.lengthM*random.Between(0, 0.2), 0.5)
	speedMps, legM, zigzag := random.Between(5, 9), random.Between(500, 1200), max(0, random.Between(-0.2, 0.5))
	route := make([]plane.Vector, legs+1) // the last leads home
	for k := range legs {
		route[k] = f.ahead.Times(legM * float64(k+1)).Plus(f.ahead.Right().Times(legM * zigzag * float64(k%2)))
	}
	for i := range f.Vessels {
		own := w.nextStream()
		w.add(newPilotOnRoute(cargo, f.station(i, own), route, speedMps, own), cargo, f.DarkShare, own)
	}
}

func (w *World) anchorTogether(f formation, random chance.Stream) {
	const shipsNeedM = 400
	c := yacht
	if f.apartM >= shipsNeedM {
		c = cargo
	}
	f.centre, f.ahead = w.Sea.fairway(w.Sea.lengthM*random.Between(-0.3, 0.3), 0).Minus(plane.Vector{Y: f.radiusM()}), random.Direction()
	for i := range f.Vessels {
		own := w.nextStream()
		at := f.station(i, own)
		if v := w.add(newPilot(c, anchored(at), own), c, f.DarkShare, own); v.Hull != nil {
			w.dropAnchor(v, at, own)
		}
	}
}

// newPilotOnRoute starts a vessel at full speed round a route, whose points are taken from its start.
func newPilotOnRoute(c class, start plane.Vector, route []plane.Vector, speedMps float64, own chance.Stream) *pilot {
	p, next := newPilot(c, anchored(start), own), 0
	p.voyage = func() waypoint {
		next++
		return waypoint{at: start.Plus(route[(next-1)%len(route)]), pace: 1}
	}
	p.to, p.mooredForS, p.cruiseMps, p.speedMps, p.heading = p.voyage(), 0, speedMps, speedMps, route[0].Bearing()
	p.motion.Velocity = plane.Heading(p.heading).Times(speedMps)
	return p
}

// wait moors a vessel where it is, before it goes on.
func (p *pilot) wait(seconds int) {
	first, rest := p.to, p.voyage
	p.to, p.mooredForS, p.motion.Velocity = waypoint{at: p.motion.Position}, seconds, plane.Vector{}
	p.voyage = func() waypoint {
		p.voyage = rest
		return first
	}
}
