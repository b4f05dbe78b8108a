package draw

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/state"
)

// An echo may lie anywhere on a hull, and an antenna near either end. Where nothing tells a vessel's length, its ellipse must
// therefore allow for the longest ships that there are. Taking the usual length is not enough: a coast with one such ship
// among ten vessels would have a tenth of them outside.
//
// This is added to the fused track. It is no reason to prefer one report to another, and it would blind association and the audit.

// widenForUnmeasuredHull adds to a fused covariance what the reports cannot show of a hull, by the weight that its echoes have.
// It returns the extent: the part of that which some point of the hull does not need.
func widenForUnmeasuredHull(now *state.Moment, cov *gaussian.Matrix, v *state.Vessel, echoes float64) (extent gaussian.Plane) {
	const wanderS = 60 // an echo that wanders along the hull passes for speed
	share := now.Hulls.Assumed
	if extent = extent.Plus(1-offHull, v.Turned); share == 0 {
		cov.AddPosition(extent)
		return extent
	}
	suspected := now.Hulls.Suspected
	anywhere := gaussian.Plane{}.Plus(share*echoes, trustedAxis(v, cov.Speed()).AnyUpTo(longestUnseenM(v, cov.Position(), suspected)))
	const lasting = 0.2                 // a hull that is no larger than its echoes' errors never shows
	if !v.Gauged || !v.Hull.IsKnown() { // its echoes would not show one
		suspected = max(suspected, share*echoes*v.LongestM()/hull.LongestM)
	}
	extent = extent.Plus(1, anywhere).Plus(lasting*suspected, cov.Position())
	cov.AddRound(0, (anywhere.EE+anywhere.NN)/(2*wanderS*wanderS))
	const offKeel = 0.02 // an antenna may stand on a bridge wing
	antenna := unplacedAntenna(v)
	extent = extent.Plus(share*(1-echoes), antenna.Plus(offKeel, gaussian.Round(antenna.EE+antenna.NN)))
	atAnEnd := 1.0
	if !v.Dark { // a broadcast is so only if it is misdescribed. Once hulls are proven the other end is fused with it, and shows that
		atAnEnd = max(echoes, (1-now.Hulls.Proven)/2)
	}
	const aside = 0.12 // the other end has its own error, so the centre need not lie on the line to it
	extent = extent.Plus(atAnEnd, v.EndOf.Plus(aside, gaussian.Round(v.EndOf.EE+v.EndOf.NN)))
	cov.AddPosition(extent)
	return extent
}

// endOn returns what a bound must allow for a hull of unknown length that points at all the masts that see it. Each then follows the
// near end, so their agreeing says nothing of its length, and nor do the coast's other vessels. One mast abeam sees its middle.
func (f *fuser) endOn(v *state.Vessel, speed gaussian.Plane) gaussian.Plane {
	const sigmas = 1.7 // in the way to the end, so that the bound holds the echo's wandering and its noise as well
	if v.Stated || f.now.Hulls.Share == 0 {
		return gaussian.Plane{}
	}
	axis, turned, sine := trustedAxis(v, speed), 1.0, 0.0
	steady, steadySine := hull.AxisOf(api.Optional[float64]{}, v.MeanVe, v.MeanVn), 0.0 // one second's course may be several degrees out
	for k := range f.sightings {
		seen := &f.sightings[k]
		if !seen.Fused || seen.Named || seen.Relayed {
			continue
		}
		sight := f.now.SightOf(seen.Origin, &seen.Place, seen.Scale)
		rangeM := max(1, math.Sqrt(sight.LengthM2()))
		if !axis.IsKnown() { // at worst it points between the masts
			axis, turned = hull.Axis{East: sight.E / rangeM, North: sight.N / rangeM}, 0.5
		}
		sineTo := func(a hull.Axis) float64 { return math.Abs(float64(sight.E*a.North)-float64(sight.N*a.East)) / rangeM }
		sine, steadySine = max(sine, turned*sineTo(axis)), max(steadySine, sineTo(steady))
	}
	if steady.IsKnown() {
		sine = min(sine, steadySine)
	}
	longest := axis.Of(v.LongestM())
	shownM := float64(longest.LengthM*sine) + float64(longest.BeamM*math.Sqrt(max(0, 1-float64(sine*sine))))
	sigmaM := max(0, longest.LengthM/shownM-1) * longest.BeamM / 2 / sigmas
	return gaussian.Plane{}.Plus(f.now.Hulls.Share, gaussian.Outer(sigmaM*axis.East, sigmaM*axis.North))
}

// A ship that has bow for stern is shown beyond its own end. Its antenna lies half of the way to its true centre, so this share of
// the variance for that is needed to reach the hull at all, and is no extent.
const offHull = 0.25

// shareOfBlurOnHull returns the share of the allowance for its echoes' scatter that is extent. A length that only the scatter shows may be a
// row of boats.
func shareOfBlurOnHull(v *state.Vessel) float64 {
	if v.Stated {
		return 1
	}
	return 0.5
}

// shareMisplacedOnHull returns the share of the allowance for a misplaced antenna that is extent. A fix that was never moved lies on the hull.
func shareMisplacedOnHull(v *state.Vessel) float64 {
	if v.Stated {
		return 1 - offHull
	}
	return 1
}

// trustedAxis returns the hull's axis, unless that is only a course, and the velocity is too vague to give one.
func trustedAxis(v *state.Vessel, speed gaussian.Plane) hull.Axis {
	const sigmas = 2
	if !v.Gauged && latestSpeed2(&v.Latest) < sigmas*sigmas*(speed.EE+speed.NN)/2 {
		return hull.Axis{}
	}
	return v.Hull.Axis
}

// unplacedAntenna returns the doubt about a ship whose broadcast does not really say where its antenna is. Echoes that agree with
// its fix may be only those of its bridge.
func unplacedAntenna(v *state.Vessel) gaussian.Plane {
	const shortestM, understated = 20, 2
	switch {
	case !v.Stated && (v.Status.Given || v.CheckedS == 0 && !state.IsBeacon(v.MMSI)): // a status marks a ship, but not every site passes it on
		return v.Hull.Of(max(v.Hull.LengthM, state.LongShipM)).Antenna()
	case hull.IsCentred(v.Particulars, shortestM): // then its length is a guess too
		return v.Hull.Of(max(v.Hull.LengthM, min(understated*v.Hull.LengthM, state.LongShipM))).Antenna()
	}
	return gaussian.Plane{}
}

// longestUnseenM returns the length to allow for, which is the most that a vessel's echoes may not show. Two feeds show any hull that is large
// beside their errors, and a few more give its centre. But among hulls they may all see one side, and the end that faces them lies further out.
func longestUnseenM(v *state.Vessel, fused gaussian.Plane, suspected float64) float64 {
	// A tracker that follows a wandering echo is the less sure of it, the longer the hull. But it may hold one bright part.
	const perRootSigmaM, sigmasByTwo = 92, 11
	const oneSide, nearEnd = 0.6, 0.25
	sigmaM := math.Sqrt((fused.EE + fused.NN) / 2)
	lengthM := max(state.LongShipM, perRootSigmaM*math.Sqrt(sigmaM))
	if v.Gauged {
		lengthM = sigmasByTwo * sigmaM * max(portable.Ramp(v.Feeds, 3+float64(2*suspected), 2), oneSide*suspected)
	}
	return min(v.LongestM(), lengthM) * (1 + float64(nearEnd*suspected))
}
