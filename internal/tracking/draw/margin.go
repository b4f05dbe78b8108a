package draw

import (
	"math"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Intersection holds if each source is honest, and all are of one vessel. These margins are for when that is not quite so.
// They are added after fusion, so they move no track.

// wayToFix returns what to add for the chance that echoes which have drawn a track far from its broadcast are a neighbour's.
// A fix that is old or in a turn is vague enough to fit them, but the track still bears that sender's name.
// A fix whose receiver is displaced lands on a neighbour's echoes, so the track also reaches the place that it was sent from.
func (f *fuser) wayToFix(v *state.Vessel, mean gaussian.Vector) gaussian.Plane {
	const chance, usualM, farM = 0.12, 80, 160 // beyond its length
	var way, displacement gaussian.Vector
	leastM2 := math.Inf(1)
	for k := range f.inputs {
		if in := &f.inputs[k]; in.broadcast && in.fused != scene.None {
			if d := f.estimates[in.fused].Mean.Plus(-1, mean); d.LengthM2() < leastM2 {
				way, leastM2 = d, d.LengthM2()
				displacement = f.now.Knowledge.Site(int(in.Site), &f.now.Sites[in.Site]).Record.Displacement()
			}
		}
	}
	spread := gaussian.Plane{}.Plus(chance*portable.Ramp(math.Sqrt(way.LengthM2())-v.Hull.LengthM, usualM, farM), gaussian.Outer(way.E, way.N))
	if displacement == (gaussian.Vector{}) {
		return spread
	}
	return spread.Plus(doubt.EitherWay, gaussian.Outer(way.E-displacement.E, way.N-displacement.N))
}

// marginForTails returns the share that is added to a track's variance, since among hulls errors have long tails. A broadcast that
// another feed bears out waits for a sign of hulls.
func marginForTails(now *state.Moment, v *state.Vessel) float64 {
	const margin = 0.2
	if v.Feeds < state.Corroborated || v.Dark {
		return margin * now.Hulls.Assumed
	}
	return margin * now.Hulls.Suspected
}

// weightOfSensors returns the share of the weights that is on sources with any sign of a sensor behind them: corrections,
// a filter's covariance, or being reckoned on between looks. A script has no noise to allow for.
func (f *fuser) weightOfSensors(weights []float64) (share float64) {
	for k := range f.inputs {
		in := &f.inputs[k]
		if in.fused != scene.None && (f.memory.Sites[in.Site].Origin.Tracker || in.Idleness.Corrections > 0 || in.Report.Filtering() > 0 || in.UpdatedMs < in.TimeMs) {
			share += weights[in.fused]
		}
	}
	return min(1, share)
}

// wayCrept returns what lets a track's ellipse reach back to its fixes, since the echo may be a tender's that has left an unseen yacht.
func (f *fuser) wayCrept() (widest gaussian.Plane) {
	for k := range f.inputs {
		if in := &f.inputs[k]; !in.Guest && !in.spare && in.Creep.Plainly > 0 {
			if spread := in.Creep.Spread(); spread.EE+spread.NN > widest.EE+widest.NN {
				widest = spread
			}
		}
	}
	return widest.Plus(1, widest) // with room for the errors of both ends
}

// doubtAfterSilence returns what is added to a track's covariance until the audit has looked again at its sites that were long silent.
// A clock may have gone wrong, and an echo that nobody bears out may be out of line. So may a fix that has lost its name to another.
func (f *fuser) doubtAfterSilence(v *state.Vessel, weights []float64) (spread gaussian.Plane) {
	const enoughLooks, clockS, offsetM = 3, 1.5, 80
	for k := range f.inputs {
		in := &f.inputs[k]
		if in.fused == scene.None || f.memory.Sites[in.Site].ResumedMs == 0 {
			continue
		}
		if f.now.Knowledge.Site(int(in.Site), &f.now.Sites[in.Site]).Record.Looks >= enoughLooks {
			continue
		}
		spread = spread.Plus(weights[in.fused]*clockS*clockS, gaussian.Outer(in.Report.Ve, in.Report.Vn))
		if (!in.broadcast || v.Dark) && v.Feeds < state.Corroborated {
			spread = spread.Plus(weights[in.fused], gaussian.Round(offsetM*offsetM))
		}
	}
	return spread
}
