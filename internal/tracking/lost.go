package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// A tracker that trails its vessel, or has lost it, goes on stating an ordinary ellipse. This is allowed for after fusion, so it moves no track.

// widenForLosing adds to a fused covariance the ways in which a vessel's trackers may have parted from it.
func (p *painter) widenForLosing(cov *gaussian.Matrix, v *vessel, weights []float64, echoes, noisy float64) {
	const amongFew, partedS = 3, 7 // a lost track may be a third of a quiet coast's picture; and it is out by its error of speed for so long
	// Sites whose ellipses prove to allow for hulls are taken to allow for hard turns too.
	lost := v.lostInTurn().Plus(echoes*p.now.known.solidity.assumed(), v.lagInTurns()).Plus(1, p.turnOfFastCraft(weights))
	if v.dark && v.feeds < corroborated {
		lost = lost.Plus(1, v.runningOn()).Plus(noisy, v.starved(cov.Speed(), p.timeMs))
		// A tracker starts a track from a few echoes, and from a guess that it is slow.
		const guessMps, guessM, settledMs = 3, 15, 20_000
		young := noisy * ramp(float64(p.timeMs-v.foundedMs), settledMs, settledMs/2)
		lost = lost.Plus(young*p.fewness, gaussian.Round(guessM*guessM))
		cov.AddRound(0, float64(young*guessMps*guessMps))
	}
	cov.AddPosition(gaussian.Plane{}.Plus(1+float64(amongFew*p.fewness*noisy), lost))
	cov.AddRound(0, float64((lost.EE+lost.NN)/(2*partedS*partedS)))
}

// turnOfFastCraft returns what to allow for a hard turn since a fast craft's reports were made. A tracker that cuts its corners
// takes it for a slow one, and so gets the weight. The fastest source tells what it can do.
func (p *painter) turnOfFastCraft(weights []float64) gaussian.Plane {
	const shipMps, craftMps, sigmas = 12, 18, 2
	const turnPerS, widestTurn = 0.2, 1.5 // in radians
	var topMps, ageS float64
	for k := range p.inputs {
		if in := &p.inputs[k]; in.fused != none {
			ageS += weights[in.fused] * float64(max(0, p.timeMs-in.timeMs)) / 1000
			if speed2 := in.report.speed2(); speed2 > shipMps*shipMps {
				_, sigmaMps := in.report.sigmas()
				topMps = max(topMps, math.Sqrt(speed2)-float64(sigmas*sigmaMps))
			}
		}
	}
	asideM := topMps * min(widestTurn, turnPerS*ageS) * ageS / 2
	return gaussian.Round(ramp(topMps, shipMps, craftMps) * asideM * asideM)
}

// starved returns what to allow for a lone track that is old, and whose velocity is still vague in every direction.
// It gets few echoes, and those may be clutter or other vessels', however sure the site is that it exists.
func (v *vessel) starved(speed gaussian.Plane, timeMs int64) gaussian.Plane {
	const usualMps, starvedMps, youngMs, oldMs = 2, 3, 15_000, 40_000
	const lostS, anyWay = 10, 0.5
	sharpest2 := 2 * speed.Det() / (speed.EE + speed.NN) // the harmonic mean of its variances, since a camera is always vague along its bearing
	run, seconds := gaussian.Outer(v.latest.ve, v.latest.vn), lostS*ramp(float64(timeMs-v.foundedMs), youngMs, oldMs)
	chance := ramp(sharpest2, usualMps*usualMps, starvedMps*starvedMps)
	return gaussian.Plane{}.Plus(chance*seconds*seconds, run.Plus(anyWay, gaussian.Round(run.EE+run.NN)))
}

// lostInTurn returns what to allow for a fast craft whose MMSI is on another track too. Trackers lose such a craft at each hard turn,
// and relays hand the lost track on as news, so nothing says which of them it has left.
func (v *vessel) lostInTurn() gaussian.Plane {
	const shipMps, craftMps, lostS = 12, 18, 10
	if !v.conflict {
		return gaussian.Plane{}
	}
	speed2 := gaussian.Vector{E: v.meanVe, N: v.meanVn}.LengthM2()
	speed2 = max(speed2, gaussian.Vector{E: v.latest.ve, N: v.latest.vn}.LengthM2())
	return gaussian.Round(ramp(speed2, shipMps*shipMps, craftMps*craftMps) * lostS * lostS * speed2)
}

// runningOn returns what to allow for a dark track that one feed has, and whose existence is in doubt. If it is no vessel of its own,
// it is most likely a track that has lost its vessel, and has run on since through clutter or other vessels' echoes.
func (v *vessel) runningOn() gaussian.Plane {
	const sure, doubtful, lostS = 0.85, 0.6, 4
	speed2 := gaussian.Vector{E: v.latest.ve, N: v.latest.vn}.LengthM2()
	return gaussian.Round(ramp(v.existence, sure, doubtful) * lostS * lostS * speed2)
}
