package fuse

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
)

// The weights of least area rest on two or three reports, and throw the others away, although their errors would average out.
// So the mean goes from that intersection's some way δ towards the one in which each report counts by its worth, and the covariance
// is the intersection's, C, plus δδ'. If e is the intersection's error, then in every sample and under any correlation
//
//	(e + δ)' (C + δδ')⁻¹ (e + δ) ≤ e' C⁻¹ e + 1.
//
// That is not enough if vague reports err with a sharp one. Nothing can rule that out, so the covariance also covers it: see common.go.

// Policy says how one vessel's estimates are fused.
type Policy struct {
	// Averaging is the share of the way to the average that the mean goes. More is more accurate if the errors differ, and costs area.
	Averaging float64
	// The search for the least area takes so many long steps, and then so many short ones. Fewer leave the weights more spread.
	LongSteps, ShortSteps int
	// Anchors is whether the estimates could be of different vessels. See anchor.
	Anchors bool
}

// Fuser fuses one vessel after another, with one scratch space.
type Fuser struct {
	estimates      []Estimate
	weights, gains []float64
	cov            gaussian.Matrix // the intersection with the weights
}

// Fuse returns the fusion of some estimates, and its weights, which are valid until the next call.
func (f *Fuser) Fuse(estimates []Estimate, policy Policy) (mean gaussian.Vector, cov gaussian.Matrix, weights []float64) {
	// Honest estimates seldom disagree by more than this. The other factor leaves room above the floor for rounding.
	const honest, rounding = 8, 1.0002
	const slackPerMoved = 0.02 // for the share of the weight that averaging moves
	n := len(estimates)
	f.estimates, f.weights, f.gains = estimates, slices.Grow(f.weights[:0], n)[:n], slices.Grow(f.gains[:0], n)[:n]
	if n == 1 {
		f.weights[0] = 1
		cov.SetInverse(estimates[0].Info)
		cov.Scale(rounding)
		return estimates[0].Mean, cov, f.weights
	}
	f.seekLeastArea(policy)
	for i := range estimates {
		kept := 1 - estimates[i].Discount
		f.weights[i], f.gains[i] = float64(f.weights[i]*kept), float64(estimates[i].Worth*kept)
	}
	normalise(f.gains)
	if normalise(f.weights); policy.Anchors {
		f.anchor()
	}
	roundWeights(f.weights)
	mean, f.cov = Intersect(estimates, f.weights)
	average, averageCov := Intersect(estimates, f.gains)
	way := gaussian.Vector{}.Plus(policy.Averaging, average.Plus(-1, mean))
	mean, cov = mean.Plus(1, way), f.cov
	var common gaussian.Matrix
	f.setCommonError(&common, &averageCov, policy.Averaging)
	moved := 0.0
	for i, weight := range f.weights {
		move := float64(policy.Averaging * (f.gains[i] - weight))
		f.gains[i], moved = weight+move, moved+max(0, move)
	}
	cov.Scale(max(rounding, Disagreement(estimates, f.gains, &mean)/honest))
	cov.AddOuter(1, &way)
	cov.Cover(&common, float64(slackPerMoved*moved)+(rounding-1)/2)
	return mean, cov, f.weights
}

// seekLeastArea sets the weights to about those of least area, times some factor. It follows wᵢ ← wᵢ gᵢ, the multiplicative algorithm
// of optimal design (Silvey, Titterington and Torsney 1978), where gᵢ is how fast weight on an estimate shrinks the ellipse.
// A long step takes up to the cube of gᵢ. Two crossing ellipses pass the weight to and fro in those, so the last must be short.
func (f *Fuser) seekLeastArea(policy Policy) {
	const steepest = 2.3 // their weighted mean is 2
	estimates, weights := f.estimates, f.weights[:len(f.estimates)]
	for i := range estimates { // the sharpest have a head start
		weights[i] = float64(estimates[i].Worth * math.Sqrt(math.Abs(estimates[i].Info.PositionDet())))
	}
	var gradient gaussian.Matrix
	for step := range policy.LongSteps + policy.ShortSteps {
		normalise(weights)
		setGradient(&gradient, estimates, weights)
		for i := range estimates {
			g := slope(&gradient, estimates[i].Info)
			if step < policy.LongSteps {
				limited := min(g, steepest)
				g *= limited * limited
			}
			weights[i] = float64(weights[i] * g)
		}
	}
}

// setGradient sets G to the covariance of an intersection, less the inverse of its information's speed block.
func setGradient(gradient *gaussian.Matrix, estimates []Estimate, weights []float64) {
	var info gaussian.Matrix
	information(&info, estimates, weights)
	gradient.SetInverse(&info)
	speed := info.Speed().Inverse()
	gradient[gaussian.UU] -= speed.EE
	gradient[gaussian.UV] -= speed.EN
	gradient[gaussian.VV] -= speed.NN
}

// slope returns gᵢ = tr(G Yᵢ). Σ wᵢgᵢ = 2.
func slope(gradient, info *gaussian.Matrix) float64 {
	const least = 1e-9 // so that rounding cannot make it negative
	if g := gradient.TraceWith(info); g > least {
		return g
	}
	return least
}

// normalise makes some weights sum to 1, and none so small that it could not grow again.
func normalise(weights []float64) {
	const least = 1e-12
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	r := 1 / total
	for i := range weights {
		weights[i] = float64(weights[i]*r) + least
	}
}

// anchor keeps most of the weight off bearings, where another estimate says better which vessel a track is of. A camera sharpens a
// radar's echo, but fits every vessel for hundreds of metres along its bearing. Any weights give a valid bound.
func (f *Fuser) anchor() {
	const mostOnBearings = 0.45
	const vague = 2 // times the least variance of position
	least := math.Inf(1)
	for i := range f.estimates {
		info := f.estimates[i].Info.Position()
		least = min(least, (info.EE+info.NN)/info.Det())
	}
	isBearing := func(i int) bool {
		info := f.estimates[i].Info.Position()
		trace, det := info.EE+info.NN, info.Det()
		return f.estimates[i].isSlender() && trace > vague*least*det
	}
	var bearings, rest float64
	for i, weight := range f.weights {
		if isBearing(i) {
			bearings += weight
		} else {
			rest += weight
		}
	}
	if bearings <= mostOnBearings || bearings > 2*rest { // beyond that it would cost too much area
		return
	}
	for i := range f.weights {
		if isBearing(i) {
			f.weights[i] *= mostOnBearings / bearings
		} else {
			f.weights[i] *= (1 - mostOnBearings) / rest
		}
	}
}

// isSlender reports whether an estimate is far vaguer one way than the other, as a bearing is.
func (e *Estimate) isSlender() bool {
	const slender = 10 // trace² over determinant, for axes of nearly 3 to 1
	info := e.Info.Position()
	trace := info.EE + info.NN
	return trace*trace > slender*info.Det()
}

// roundWeights makes weights that sum to 1 whole millionths, which are short to write, and none of them 0.
func roundWeights(weights []float64) {
	whole := max(1_000_000, 2*len(weights))
	left, heaviest, shared := whole, 0, float64(whole-len(weights)-1)
	for i, weight := range weights {
		units := 1 + int(weight*shared)
		if weights[i], left = float64(units), left-units; weights[i] > weights[heaviest] {
			heaviest = i
		}
	}
	weights[heaviest] += float64(left)
	for i := range weights {
		weights[i] /= float64(whole)
	}
}
