package draw

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A tracker that trails its vessel, or has lost it, goes on stating an ordinary ellipse. This is allowed for after fusion, so it moves no track.

// widenForLosing adds to a fused covariance the ways in which a vessel's trackers may have parted from it. Few tracks that may be lost
// are, but those are far out. So the ellipse allows for some seconds' run, and the rest is returned for the bound.
func (f *fuser) widenForLosing(cov *gaussian.Matrix, v *state.Vessel, weights []float64, echoes, sensors float64) (ifLost gaussian.Plane) {
	const usualRunS, longRunS, partedS = 4, 10, 7 // a lost track has been out by its error of speed for the last
	// Sites whose ellipses prove to allow for hulls are taken to allow for hard turns too.
	lost := f.turnOfFastCraft(weights).Plus(echoes*f.now.Hulls.Assumed, lagInTurns(v))
	heldMs := f.heldMs(v)
	run := gaussian.Round(chanceLost(v, cov.Speed(), sensors, heldMs) * latestSpeed2(&v.Latest))
	// Relays hand a lost track round for twice as long as its tracker would keep it. One that is far older than its group has run on
	// through other groups, and so may be as long lost, though only one copy is left.
	if len(f.inputs) > 1 && v.Feeds < state.Corroborated || v.Dark && heldMs-(f.timeMs-v.FoundedMs) >= state.YoungMs {
		run = run.Plus(3*portable.Ramp(math.Sqrt(latestSpeed2(&v.Latest)), state.ShipMps, state.CraftMps), run)
	}
	lost, ifLost = lost.Plus(usualRunS*usualRunS, run), ifLost.Plus(longRunS*longRunS, run)
	if v.Dark && v.Feeds < state.Corroborated {
		// A tracker starts a track from a few echoes, and from a guess that it is slow.
		const guessMps, settledMs = 3, 20_000
		cov.AddRound(0, float64(sensors*portable.Ramp(float64(f.timeMs-v.FoundedMs), settledMs, settledMs/2)*guessMps*guessMps))
	}
	cov.AddPosition(lost)
	cov.AddRound(0, float64((lost.EE+lost.NN)/(2*partedS*partedS)))
	return ifLost
}

// turnOfFastCraft returns what to allow for a hard turn since a fast craft's reports were made. A tracker that cuts its corners
// takes it for a slow one, and so gets the weight. The fastest source tells what it can do.
func (f *fuser) turnOfFastCraft(weights []float64) gaussian.Plane {
	const sigmas = 2
	const turnPerS, widestTurn = 0.2, 1.5 // in radians
	var topMps, ageS float64
	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None {
			ageS += weights[in.fused] * float64(max(0, f.timeMs-in.TimeMs)) / 1000
			if speed2 := in.Report.Speed2(); speed2 > state.ShipMps*state.ShipMps {
				_, sigmaMps := in.Report.Sigmas()
				topMps = max(topMps, math.Sqrt(speed2)-float64(sigmas*sigmaMps))
			}
		}
	}
	asideM := topMps * min(widestTurn, turnPerS*ageS) * ageS / 2
	return gaussian.Round(portable.Ramp(topMps, state.ShipMps, state.CraftMps) * asideM * asideM)
}

// heldMs returns for how long some tracker has held a vessel's track. A lost one founds a new group each time that it leaves a vessel on its way.
func (f *fuser) heldMs(v *state.Vessel) int64 {
	sinceMs := v.FoundedMs
	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None {
			sinceMs = min(sinceMs, in.SinceMs)
		}
	}
	return f.timeMs - sinceMs
}

// chanceLost returns how far, from 0 to 1, a track may have lost its vessel, and be running on through clutter or other vessels' echoes.
// A dark one may if one feed has it and its existence is in doubt, or if it is old and its velocity is still vague in every direction, so that
// it gets few echoes.
func chanceLost(v *state.Vessel, speed gaussian.Plane, sensors float64, heldMs int64) float64 {
	if v.Conflict { // trackers lose a fast craft at each hard turn, and nothing says which track with its MMSI it has left
		return portable.Ramp(math.Sqrt(latestSpeed2(&v.Latest)), state.ShipMps, state.CraftMps)
	}
	if !v.Dark {
		return 0
	}
	const usualMps, starvedMps, youngMs, oldMs = 2, 3, 15_000, 40_000
	const certain, questioned, sure, doubtful = 0.998, 0.97, 0.85, 0.6
	sharpest2 := 2 * speed.Det() / (speed.EE + speed.NN) // the harmonic mean of its variances, since a camera is always vague along its bearing
	age := portable.Ramp(float64(heldMs), youngMs, oldMs)
	chance := sensors * age * age * portable.Ramp(sharpest2, usualMps*usualMps, starvedMps*starvedMps)
	if v.Feeds < state.Corroborated || v.WholeID != 0 { // a ship's spare echoes keep the lost tracks of several feeds alive
		return max(chance, portable.Ramp(v.Existence, sure, doubtful))
	}
	return chance * portable.Ramp(v.Existence, certain, questioned) // the feeds may all be relays, while sites that should see it do not
}
