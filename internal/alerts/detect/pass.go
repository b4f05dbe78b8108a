package detect

import (
	"math"

	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/portable"
)

// pass is the closest approach of two hulls, if both vessels hold their course and speed.
type pass struct {
	hulls      [2]plane.Hull
	way, along plane.Vector // from the first centre to the second, and the unit vector of the second's relative motion
	closingMps float64
	missM      float64 // between their centres, at right angles to that
	gapM       float64 // between their hulls, then. It is negative if they overlap
}

func passOf(a, b *fleet.Glance, hulls [2]plane.Hull) pass {
	velocity := b.Velocity.Minus(a.Velocity)
	p := pass{hulls: hulls, way: a.To(b.Point), closingMps: max(velocity.Length(), 1e-3)}
	p.along = velocity.Times(1 / p.closingMps)
	p.missM = math.Abs(p.way.Dot(p.along.Right()))
	p.gapM = p.missM - p.reachM(p.along.Right())
	return p
}

func (p *pass) reachM(u plane.Vector) float64 { return p.hulls[0].ReachM(u) + p.hulls[1].ReachM(u) }

// apartM is the water between the hulls, once the second has run some way past the first.
func (p *pass) apartM(runM float64) float64 {
	return max(0, plane.GapBetween(p.hulls[0], p.hulls[1], p.way.Plus(p.along.Times(runM))))
}

// inS is the time until the hulls first touch, or are first at about their closest. It is false if that is past, or beyond a time.
func (p *pass) inS(aheadS float64) (seconds float64, foreseen bool) {
	const slackM, halvings = 1, 10
	centresM, reachM := -p.way.Dot(p.along), p.reachM(p.along)
	if centresM+reachM < 0 || centresM-reachM > float64(aheadS*p.closingMps) {
		return 0, false
	}
	// The distance between two convex shapes is convex in time, so this is false up to one time and true from then on.
	isReached := func(runM float64) bool {
		apartM := p.apartM(runM)
		return apartM <= max(p.gapM, 0)+slackM || p.apartM(runM+slackM) >= apartM
	}
	if isReached(0) {
		return 0, false
	}
	fromM, toM := 0.0, centresM+reachM
	for range halvings {
		if middleM := float64((fromM + toM) / 2); isReached(middleM) {
			toM = middleM
		} else {
			fromM = middleM
		}
	}
	return toM / p.closingMps, toM <= float64(aheadS*p.closingMps)
}

// sigmaM is that of missM, after some seconds. It is convex in those.
func (p *pass) sigmaM(a, b *api.Track, inS float64) float64 {
	const helmMps = 0.2 // the sigma of the speed sideways that a pair may pick up unforeseen
	partA, partB, across, helmM := a.WithoutExtent(), b.WithoutExtent(), p.along.Right(), helmMps*inS
	variance := varianceAlong(&partA, across, inS) + varianceAlong(&partB, across, inS) + float64(helmM*helmM)
	return math.Sqrt(max(variance, 1))
}

// varianceAlong is the variance, along a unit vector, of where a state leads after some seconds.
func varianceAlong(s *api.State, u plane.Vector, seconds float64) float64 {
	c := &s.Cov
	form := func(ee, en, nn float64) float64 {
		return u.Dot(plane.Vector{East: u.Dot(plane.Vector{East: ee, North: en / 2}), North: u.Dot(plane.Vector{East: en / 2, North: nn})})
	}
	position, cross, velocity := form(c[0], c[1]+c[1], c[4]), form(c[2], c[3]+c[5], c[6]), form(c[7], c[8]+c[8], c[9])
	return position + float64(seconds*(cross+cross+float64(seconds*velocity)))
}

// chance is that of the hulls' passing within a gap, after some seconds.
func (p *pass) chance(a, b *api.Track, gapM, inS float64, sighted bool) float64 {
	limitM, sigmaM := gapM+p.reachM(p.along.Right()), p.sigmaM(a, b, inS)
	chance := chanceWithin(limitM, p.missM, sigmaM)
	// A doubted broadcast widens an ellipse until every pass is unlikely, however close. So a pass that is predicted
	// within the limit is also judged as between tracks of ordinary errors, however wide they are, unless that is only for want of fixes.
	const ordinaryM = 50
	if sighted && p.missM < limitM && sigmaM > ordinaryM {
		return max(chance, chanceWithin(limitM, p.missM, ordinaryM))
	}
	return chance
}

// chanceWithin is the chance that a normal variable lies within ±limit. The logistic curve is
// within 0.01 of the normal distribution function.
func chanceWithin(limit, mean, sigma float64) float64 {
	below := func(x float64) float64 { return 1 / (1 + portable.Exp(-1.702*(x-mean)/sigma)) }
	return below(limit) - below(-limit)
}
