package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
)

// An echo may lie anywhere on a hull, and an antenna near either end. Where nothing tells a vessel's length, its ellipse must
// therefore allow for the longest ships that there are. Taking the usual length is not enough: a coast with one such ship
// among ten vessels would have a tenth of them outside.
//
// This is added to the fused track. It is no reason to prefer one report to another, and it would blind association and the audit.

// widenForUnmeasuredHull adds to a fused covariance what the reports cannot show of a hull, by the weight that its echoes have.
func (m *moment) widenForUnmeasuredHull(cov *gaussian.Matrix, v *vessel, echoes float64) {
	const wanderS = 60 // an echo that wanders along the hull passes for speed
	share := m.known.solidity.assumed()
	if share == 0 {
		return
	}
	const lasting = 0.3 // among hulls errors have long tails and last for minutes, so one vessel's can be a few percent of a small coast's
	likely := m.known.solidity.likely()
	lengthM := v.longestUnseenM(cov.Position(), likely)
	cov.AddPosition(gaussian.Plane{}.Plus(lasting*likely, cov.Position()))
	anywhere := gaussian.Plane{}.Plus(share*echoes, v.hull.AnyUpTo(lengthM))
	cov.AddPosition(anywhere)
	cov.AddRound(0, (anywhere.EE+anywhere.NN)/(2*wanderS*wanderS))
	cov.AddPosition(gaussian.Plane{}.Plus(share*(1-echoes), v.unplacedAntenna()))
}

// unplacedAntenna returns the doubt about a ship whose broadcast does not really say where its antenna is. Echoes that agree with
// its fix may be only those of its bridge.
func (v *vessel) unplacedAntenna() gaussian.Plane {
	const shortestM, longShipM, understated = 20, 200, 2
	switch {
	case v.status.Given && !v.stated: // a ship sends a status, and a boat none
		return v.hull.Of(max(v.hull.LengthM, longShipM)).Antenna()
	case hull.IsCentred(v.particulars, shortestM): // then its length is a guess too
		return v.hull.Of(max(v.hull.LengthM, min(understated*v.hull.LengthM, longShipM))).Antenna()
	}
	return gaussian.Plane{}
}

// longestUnseenM returns how long a vessel may be without its echoes' showing it. Two feeds show any hull that is large
// beside their errors, and a few more give its centre. It takes more of them where hulls are likely.
func (v *vessel) longestUnseenM(fused gaussian.Plane, likely float64) float64 {
	// No tracker that follows a wandering echo is surer of it than a fortieth of the hull.
	const sigmasByOne, sigmasByTwo = 40, 11
	sigmaM := math.Sqrt((fused.EE + fused.NN) / 2)
	if !v.gauged {
		return min(v.longestM(), sigmasByOne*sigmaM)
	}
	enoughFeeds := 3 + float64(2*likely)
	return min(v.longestM(), sigmasByTwo*sigmaM*max(0, min(1, (enoughFeeds-v.feeds)/(enoughFeeds-2))))
}

// longestM returns how long a vessel can be, by what it says and does.
func (v *vessel) longestM() float64 {
	const fastestShipMps, fastCraftM, atAnchorM = 14, 35, 250
	switch {
	case v.stated:
		return v.hull.LengthM
	case float64(v.meanVe*v.meanVe)+float64(v.meanVn*v.meanVn) > fastestShipMps*fastestShipMps:
		return fastCraftM
	case v.crowded: // the crowd may be the ends of ships
		return atAnchorM
	}
	return hull.LongestM
}
