package world

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// beat is the stretch of fairway that a vessel keeps to, so that a run without end keeps its densities.
type beat struct {
	sea        *Sea
	west, east float64
	random     chance.Stream
}

// longestLegM is short enough for a straight leg to stay in the curved fairway.
const longestLegM = 1500

func (b beat) anywhere() (x, across float64) {
	return b.random.Between(b.west, b.east), b.random.Between(0.02, 0.98)
}

// lane runs to each end of the beat in turn, keeping to starboard.
func (b beat) lane() voyage {
	x, _ := b.anywhere()
	eastward, offset := b.random.Sign(), b.random.Between(0.04, 0.26)
	return func() waypoint {
		to := waypoint{at: b.sea.fairway(x, 0.5+eastward*offset), pace: 1}
		if next := x + eastward*longestLegM*b.random.Between(0.6, 1); next < b.west || next > b.east {
			eastward = -eastward
		} else {
			x = next
		}
		return to
	}
}

// crossing goes from side to side, over the lanes.
func (b beat) crossing() voyage {
	x, _ := b.anywhere()
	side := b.random.Sign()
	return func() waypoint {
		side = -side
		return waypoint{at: b.sea.fairway(x+b.random.Between(-200, 200), 0.5+0.46*side), pace: b.random.Between(0.85, 1)}
	}
}

// roaming makes short legs at changing speeds, as fishing and pleasure boats do.
func (b beat) roaming(legM span) voyage {
	at := b.sea.fairway(b.anywhere())
	heading := b.random.Direction().Bearing()
	return func() waypoint {
		heading += b.random.NormFloat64() * 70 * plane.Radian
		at = at.Plus(plane.Heading(heading).Times(b.random.In(legM)))
		x := reflect(at.X, b.west, b.east)
		at = b.sea.fairway(x, reflect((b.sea.northEdge(x)-at.Y)/b.sea.widthAt(x), 0.02, 0.98))
		return waypoint{at: at, pace: b.random.Between(0.6, 1)}
	}
}

// reflect bounces a value off the ends of an interval.
func reflect(value, least, most float64) float64 {
	return least + math.Abs(math.Remainder(value-least, 2*(most-least)))
}

// anchored stays at one place.
func anchored(at plane.Vector) voyage {
	return func() waypoint { return waypoint{at: at, stayS: math.MaxInt32} }
}

// outings leave a berth by the harbour's channel, make a round in the fairway, and come back.
func (s *Sea) outings(h harbour, berth plane.Vector, random chance.Stream) voyage {
	const slow, mooredShare = 0.55, 0.8
	inner := h.centre.Minus(plane.Vector{Y: h.radiusM - channelHalfM/2})
	mouth, starboard := s.fairway(h.centre.X, 0.02), plane.Vector{X: random.Between(20, 100)}
	outside := func() plane.Vector { return s.fairway(h.centre.X+random.Between(-700, 700), random.Between(0.08, 0.3)) }
	round := []waypoint{
		{at: berth, pace: slow, stayS: 3600 + random.IntN(14_400)},
		{at: inner.Minus(starboard), pace: slow},
		{at: mouth.Minus(starboard), pace: 0.8},
		{at: outside(), pace: 1},
		{at: outside(), pace: 1},
		{at: mouth.Plus(starboard), pace: 1},
		{at: inner.Plus(starboard), pace: slow},
	}
	next := 0
	if !random.Happens(mooredShare) {
		next = 1 + random.IntN(len(round)-1)
	}
	return func() waypoint {
		next++
		return round[(next-1)%len(round)]
	}
}
