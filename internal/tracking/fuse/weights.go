package fuse

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
)

// The weights of least area rest on two or three reports and throw the others away, although spreading the gains
// averages their errors. But gains need not be the weights. For any gains Kᵢ that sum to the identity, and any
// weights wᵢ that sum to 1, Σ KᵢPᵢKᵢ'/wᵢ bounds the error under any correlation, and is no smaller than the intersection
// with those weights. Here Kᵢ = C aᵢYᵢ, with C = (Σ aᵢYᵢ)⁻¹, and the shares aᵢ are as even as a budget of area allows.

// Fuser fuses one vessel after another, with one scratch space.
type Fuser struct {
	estimates                    []Estimate
	least, even, shares, weights []float64
}

// Fuse returns the fusion of some estimates, and its weights, which are valid until the next call. Its ellipse is about
// budget times as large as the least that any weights give, or smaller if more would buy nothing.
func (f *Fuser) Fuse(estimates []Estimate, budget float64) (mean gaussian.Vector, cov gaussian.Matrix, weights []float64) {
	// Honest estimates seldom disagree by more than this. The other factor leaves room above the floor for rounding.
	const honest, rounding = 8, 1.0002
	f.estimates = estimates
	for _, list := range [...]*[]float64{&f.least, &f.even, &f.shares, &f.weights} {
		*list = slices.Grow((*list)[:0], len(estimates))[:len(estimates)]
	}
	if len(estimates) == 1 {
		f.shares[0], f.weights[0] = 1, 1
		cov.SetInverse(estimates[0].Info)
	} else {
		f.spend(&cov, budget*f.search())
	}
	mean, _ = Intersect(estimates, f.shares)
	cov.Scale(max(rounding, Disagreement(estimates, f.shares, &mean)/honest))
	return mean, cov, f.weights
}

// search heads from even weights towards the least area, and returns its estimate of that area. It follows wᵢ ← wᵢ gᵢ,
// where gᵢ is how fast weight on report i shrinks the ellipse: the multiplicative algorithm of optimal design (Silvey,
// Titterington and Torsney 1978). Every other step is twice as long; if all were, two crossing ellipses would pass the
// weight to and fro for ever. No weights can beat area·2/max gᵢ (Kiefer and Wolfowitz 1960).
func (f *Fuser) search() float64 {
	const mostSteps, closeEnough, likelyGap = 6, 1.02, 1.08
	for i := range f.estimates {
		f.even[i] = f.estimates[i].Worth
	}
	normalise(f.even)
	copy(f.least, f.even)
	least, bound := math.Inf(1), 0.0
	var gradient gaussian.Matrix
	for step := 0; step < mostSteps && least > closeEnough*bound; step++ {
		area, steepest := areaAndGradient(&gradient, f.estimates, f.least), 0.0
		for i := range f.estimates {
			g := max(gradient.TraceWith(f.estimates[i].Info), leastGradient)
			if steepest = max(steepest, g); step%2 == 0 {
				g *= g
			}
			f.least[i] *= g
		}
		normalise(f.least)
		least, bound = min(least, area), max(bound, 2*area/steepest)
	}
	return math.Sqrt(least * max(bound, least/likelyGap))
}

// leastGradient keeps rounding from making a weight negative, or so small that nothing can be divided by it.
const leastGradient = 1e-9

// spend sets the shares that come nearest to a target of area, by false position, with their weights and covariance.
func (f *Fuser) spend(cov *gaussian.Matrix, target float64) {
	const mostSteps, closeEnough = 3, 0.01
	low, high := 0.0, 1.0
	highArea := f.bound(cov, high)
	if highArea <= target {
		return
	}
	lowArea := f.bound(cov, low)
	for step := 0; step < mostSteps && lowArea < target; step++ {
		evenness := low + (high-low)*(target-lowArea)/(highArea-lowArea)
		switch area := f.bound(cov, evenness); {
		case math.Abs(area/target-1) < closeEnough:
			return
		case area > target:
			high, highArea = evenness, area
		default:
			low, lowArea = evenness, area
		}
	}
}

// bound sets the shares to some part of the way from the weights of least area to even ones. It sets the weights that
// suit them, wᵢ ∝ aᵢ√gᵢ, and the covariance C (Σ aᵢ²/wᵢ Yᵢ) C, and returns its area.
func (f *Fuser) bound(cov *gaussian.Matrix, evenness float64) float64 {
	for i := range f.shares {
		f.shares[i] = f.least[i] + float64(evenness*(f.even[i]-f.least[i]))
	}
	var info, outer, inner gaussian.Matrix
	information(&info, f.estimates, f.shares)
	outer.SetInverse(&info)
	gradient := gradientAt(&outer, &info)
	for i := range f.weights {
		f.weights[i] = f.shares[i] * math.Sqrt(max(gradient.TraceWith(f.estimates[i].Info), leastGradient))
	}
	normalise(f.weights)
	for i, share := range f.shares {
		inner.AddScaled(share*share/f.weights[i], f.estimates[i].Info)
	}
	cov.SetSandwich(&outer, &inner)
	return math.Sqrt(cov.PositionDet())
}

// areaAndGradient returns the area of the intersection's position ellipse, over π, and sets its gradient.
func areaAndGradient(gradient *gaussian.Matrix, estimates []Estimate, weights []float64) float64 {
	var info, cov gaussian.Matrix
	information(&info, estimates, weights)
	cov.SetInverse(&info)
	*gradient = gradientAt(&cov, &info)
	return math.Sqrt(cov.PositionDet())
}

// gradientAt returns the matrix G for which gᵢ = tr(G Yᵢ): the covariance, less the inverse of its information's
// speed block. Then Σ wᵢgᵢ = 2.
func gradientAt(cov, info *gaussian.Matrix) gaussian.Matrix {
	gradient, speed := *cov, info.Speed().Inverse()
	gradient[gaussian.UU] -= speed.EE
	gradient[gaussian.UV] -= speed.EN
	gradient[gaussian.VV] -= speed.NN
	return gradient
}

func normalise(weights []float64) {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	r := 1 / sum
	for i := range weights {
		weights[i] = float64(weights[i] * r)
	}
}
