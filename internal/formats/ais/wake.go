package ais

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/geo"
)

// Some transponders state no speed or course, though their ships move. Those get the velocity of their wake. A satellite fix is far
// steadier than an echo, so a short leg will do, where a radar's target needs a long one (journal/field-inputs.md).

// wake is where a holder has lately been, oldest first. Few need one.
type wake []wakePoint

// wakePoint is a position, with the velocity on the leg that ends there.
type wakePoint struct {
	api.State
	timeMs int64
	known  bool // there is such a leg
	// The sigmas of that velocity, as that at the leg's end.
	along, across float64
}

func (p *wakePoint) speed() float64 { return math.Hypot(p.Ve, p.Vn) }

func (w wake) newest() *wakePoint { return &w[len(w)-1] }

// Below this speed, in m/s, a vessel's own word bounds its velocity better than its wake does.
const slowestWake = 1

func (p *position) lacksVelocity() bool {
	return math.IsNaN(p.speed) || math.IsNaN(p.course) && p.speed > slowestWake
}

// followWake takes the next position before the holder does. It drops a table's speed that the wake does not bear out.
func (h *holder) followWake(p *position, sentMs int64) {
	if !p.lacksVelocity() && p.unit == inKnots || p.flies || p.longRange || !p.measured() {
		h.wake = nil
		return
	}
	if h.mistimed {
		h.wake = nil
	} else if h.wake == nil && h.sentMs != 0 && h.position.measured() && !h.position.longRange {
		h.wake = h.wake.with(&h.position, h.sentMs)
	}
	h.wake = h.wake.with(p, sentMs)
	const mostTimesFaster = 3 // than the way made. Tenths of a knot make it ten
	made := h.wake.newest()
	belied := made.known && p.speed > mostTimesFaster*made.speed()
	if p.unit != inKnots && !p.still() && (belied || p.unit == unstatedUnit && !made.known) {
		p.speed = math.NaN()
	}
}

// with returns the wake as far as another position.
func (w wake) with(p *position, sentMs int64) wake {
	const shortestLegMs, longestLegMs, mostPoints = 9000, 200_000, 16
	timeMs, timeSigmaS := p.time(sentMs)
	end := wakePoint{State: api.State{Lat: p.lat, Lon: p.lon}, timeMs: timeMs}
	w = slices.DeleteFunc(w, func(at wakePoint) bool { return at.timeMs >= timeMs || timeMs-at.timeMs > longestLegMs })
	for i, start := range slices.Backward(w) {
		if timeMs-start.timeMs >= shortestLegMs {
			end.measure(&start, timeSigmaS)
			w = w[i:]
			break
		}
	}
	return append(w[max(0, len(w)+1-mostPoints):], end)
}

// measure takes the velocity of a leg. That is the velocity of its middle, and the vessel may have turned or slowed since.
func (p *wakePoint) measure(start *wakePoint, timeSigmaS float64) {
	const jitterM, turnPerS, gainPerS = 4, 1 * geo.RadiansPerDegree, 0.03
	const mostJitterS = 5 // a greater doubt about the time is that of a wrong clock, which is the same at both ends
	seconds := float64(p.timeMs-start.timeMs) / 1000
	eastM, northM := fix.Offset(&start.State, &p.State)
	p.Ve, p.Vn, p.known = eastM/seconds, northM/seconds, true
	round := math.Hypot(math.Sqrt2*jitterM/seconds, gainPerS*seconds/2)
	if start.known { // a manoeuvre that has begun goes on
		round = math.Hypot(round, math.Hypot(p.Ve-start.Ve, p.Vn-start.Vn)/2)
	}
	p.along = math.Hypot(round, p.speed()*math.Sqrt2*min(timeSigmaS, mostJitterS)/seconds)
	p.across = math.Hypot(round, p.speed()*turnPerS*seconds/2)
}

// sailsByItsWake reports whether the holder's velocity is that of its wake.
func (h *holder) sailsByItsWake() bool {
	return h.wake != nil && h.wake.newest().known && h.position.lacksVelocity()
}

func (p *wakePoint) setMotion(f *fix.Fix) {
	f.Ve, f.Vn = p.Ve, p.Vn
	f.AddVelocityError(math.Atan2(p.Ve, p.Vn)/geo.RadiansPerDegree, p.along, p.across)
}

// speedUnit is how sure it is that a speed is in knots. Some archives give whole tenths of one.
type speedUnit uint8

const (
	inKnots      speedUnit = iota
	likelyKnots            // believed until the positions belie it
	unstatedUnit           // believed once they bear it out
)
