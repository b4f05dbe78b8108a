package world

import (
	"math"

	"coastpic/internal/trial/simulate/plane"
)

// With a lookout, each pilot tries some courses and speeds, and takes the nearest to its own that keeps it clear of all others.
const (
	lookEveryS, lookRangeM = 4, 4000
	// It foresees so many moments, this far apart.
	moments, momentS = 15, 12
	clearM           = 300 // between hulls
	// settleS before a run, the vessels begin to sort out the close quarters that they were launched into.
	settleS = 400
)

// order is what a lookout asks of the helm. Its zero value is to stand on.
type order struct {
	turn    float64 // from the course to the waypoint, in radians to starboard
	slowing float64 // the share of its speed to take off
}

func (w *World) keepLookout() {
	for i := range w.vessels {
		v := &w.vessels[i]
		helm := v.helm
		if doomed, sinks := helm.(sinking); sinks {
			helm = doomed.helm
		}
		if p, steered := helm.(*pilot); steered && v.exists && !v.moored && (w.NowMs/1000+int64(i))%lookEveryS == 0 {
			p.order, v.plan = w.safestOrder(v, p)
		}
	}
}

// plan is how a vessel means to move. Others know it, as they would by radio.
type plan [moments]plane.Motion

// planOf is a straight line for a vessel that takes no orders.
func planOf(v *Vessel) *plan {
	if v.plan != nil && !v.moored {
		return v.plan
	}
	var straight plan
	for k := range straight {
		straight[k] = plane.Motion{Position: v.now.Position.Plus(v.now.Velocity.Times(float64(k+1) * momentS)), Velocity: v.now.Velocity}
	}
	return &straight
}

func (p *pilot) planFor(o order) *plan {
	var planned plan
	at, heading, speedMps := p.motion.Position, p.heading, p.speedMps
	course := p.to.at.Minus(at).Bearing() + o.turn
	for k := range planned {
		turn := within(math.Remainder(course-heading, 2*math.Pi), p.turnRate*momentS)
		speedMps += within(p.wantedMps(p.to.at.Minus(at).Length())*(1-o.slowing)-speedMps, p.surgeMps2*momentS)
		at, heading = at.Plus(plane.Heading(heading+turn/2).Times(speedMps*momentS)), heading+turn
		planned[k] = plane.Motion{Position: at, Velocity: plane.Heading(heading).Times(speedMps)}
	}
	return &planned
}

// hazard is something to keep some room from.
type hazard struct {
	*plan
	roomM float64
}

// hazardsOf leaves out vessels at their berths. Only a vessel that broadcasts heeds the zones.
func (w *World) hazardsOf(v *Vessel) (hazards []hazard) {
	for other := range w.Near(v.now.Position, lookRangeM) {
		if other != v && (!other.moored || w.Sea.isOpen(other.now.Position)) {
			hazards = append(hazards, hazard{planOf(other), clearM + (math.Exp(v.Size)+math.Exp(other.Size))/2})
		}
	}
	for i := 0; i < w.zones.Count && v.transponder != nil; i++ {
		hazards = append(hazards, hazard{planOf(&Vessel{now: plane.Motion{Position: w.zoneCentre(w.zones, i)}}), clearM + w.zones.SideM})
	}
	return hazards
}

func (w *World) safestOrder(v *Vessel, p *pilot) (safest order, planned *plan) {
	const turnStep, turns, weight = 15 * plane.Radian, 8, 60
	hazards, leastCost := w.hazardsOf(v), math.Inf(1)
	for _, slowing := range []float64{0, 0.4, 0.8} {
		for k := range 2*turns + 1 {
			o := order{float64((k+1)/2*(k%2*2-1)) * turnStep, slowing} // outwards, and to starboard first
			cost := math.Abs(o.turn) + slowing
			if cost >= leastCost {
				break
			}
			tried := p.planFor(o)
			if k > 0 && !w.Sea.isOpen(tried[moments/3].Position) {
				continue
			}
			for _, h := range hazards {
				cost += weight * h.dangerTo(tried)
			}
			if cost < leastCost {
				safest, planned, leastCost = o, tried, cost
			}
		}
	}
	return safest, planned
}

// dangerTo is 1 if a plan at some moment heads straight for the hazard, within a minute, and 0 if it always heads clear.
func (h hazard) dangerTo(own *plan) float64 {
	const aheadS = 60
	nearestM2 := h.roomM * h.roomM
	for k := range own {
		way, closing := h.plan[k].Position.Minus(own[k].Position), own[k].Velocity.Minus(h.plan[k].Velocity)
		miss := way.Minus(closing.Times(max(0, min(aheadS, way.Dot(closing)/max(closing.Dot(closing), 1e-6)))))
		nearestM2 = min(nearestM2, miss.Dot(miss))
	}
	closeness := 1 - math.Sqrt(nearestM2)/h.roomM
	return closeness * closeness
}

// isOpen reports whether a place is in the fairway, or in the deep water beside it.
func (s *Sea) isOpen(p plane.Vector) bool {
	return p.Y < s.northEdge(p.X)+shoalM && p.Y > s.fairway(p.X, 1).Y-shoalM
}
