package alerts

import (
	"math"

	"coastpic/api"
)

// pass is the closest approach of two hulls, if both vessels hold their course and speed.
type pass struct {
	hulls      [2]hull
	way, along vector // from the first centre to the second, and the unit vector of the second's relative motion
	closingMps float64
	missM      float64 // between their centres, at right angles to that
	gapM       float64 // between their hulls, then. It is negative if they overlap
}

func passOf(a, b *glance, hulls [2]hull) pass {
	velocity := b.velocity.minus(a.velocity)
	p := pass{hulls: hulls, way: a.to(b.point), closingMps: max(velocity.length(), 1e-3)}
	p.along = velocity.times(1 / p.closingMps)
	p.missM = math.Abs(p.way.dot(p.along.right()))
	p.gapM = p.missM - p.reachM(p.along.right())
	return p
}

func (p *pass) reachM(u vector) float64 { return p.hulls[0].reachM(u) + p.hulls[1].reachM(u) }

// apartM is the water between the hulls, once the second has run some way past the first.
func (p *pass) apartM(runM float64) float64 {
	return max(0, gapBetween(p.hulls[0], p.hulls[1], p.way.plus(p.along.times(runM))))
}

// inS is the time until the hulls first touch, or are first at about their closest. It is false if that is past, or beyond a time.
func (p *pass) inS(aheadS float64) (seconds float64, foreseen bool) {
	const slackM, halvings = 1, 10
	centresM, reachM := -p.way.dot(p.along), p.reachM(p.along)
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
	partA, partB, across, helmM := a.WithoutExtent(), b.WithoutExtent(), p.along.right(), helmMps*inS
	variance := varianceAlong(&partA, across, inS) + varianceAlong(&partB, across, inS) + float64(helmM*helmM)
	return math.Sqrt(max(variance, 1))
}

// chance is that of the hulls' passing within a gap, after some seconds.
func (p *pass) chance(a, b *api.Track, gapM, inS float64, sighted bool) float64 {
	limitM, sigmaM := gapM+p.reachM(p.along.right()), p.sigmaM(a, b, inS)
	chance := chanceWithin(limitM, p.missM, sigmaM)
	// A doubted broadcast widens an ellipse until every pass is unlikely, however close. So a pass that is predicted
	// within the limit is also judged as between tracks of ordinary errors, however wide they are, unless that is only for want of fixes.
	const ordinaryM = 50
	if sighted && p.missM < limitM && sigmaM > ordinaryM {
		return max(chance, chanceWithin(limitM, p.missM, ordinaryM))
	}
	return chance
}
