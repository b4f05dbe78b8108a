package fuse

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
)

// The weights of least area rest on two or three reports and throw the others away, although spreading the gains
// averages their errors. But gains need not be the weights. For any gains Kᵢ that sum to the identity, and any
// weights wᵢ that sum to 1, Σ KᵢPᵢKᵢ'/wᵢ bounds the error under any correlation, and is no smaller than the intersection
// with those weights. Here Kᵢ = C aᵢYᵢ, with C = (Σ aᵢYᵢ)⁻¹, and the shares aᵢ trade area for accuracy, within a budget.

// Fuser fuses one vessel after another, with one scratch space.
type Fuser struct {
	estimates []Estimate
	shares    []float64
	sharpest  []float64 // the shares of about the least area
	// What measure last found: √gᵢ for each share, where gᵢ is how fast weight on it shrinks the ellipse;
	// Σ aᵢ√gᵢ and Σ aᵢ²gᵢ/worthᵢ; and the intersection with those shares.
	roots             []float64
	rootSum, errorSum float64
	cov               gaussian.Matrix
}

// Fuse returns the fusion of some estimates, and its weights, which are valid until the next call. Its ellipse is about
// budget times as large as the least that any weights give, or smaller if more would buy little.
func (f *Fuser) Fuse(estimates []Estimate, budget float64) (mean gaussian.Vector, cov gaussian.Matrix, weights []float64) {
	// Honest estimates seldom disagree by more than this. The other factor leaves room above the floor for rounding.
	const honest, rounding = 8, 1.0002
	const slack = 1.02 // over the budget
	n := len(estimates)
	f.estimates, f.shares, f.roots = estimates, slices.Grow(f.shares[:0], n)[:n], slices.Grow(f.roots[:0], n)[:n]
	if n == 1 {
		f.shares[0] = 1
		cov.SetInverse(estimates[0].Info)
		cov.Scale(rounding)
		return estimates[0].Mean, cov, f.shares
	}
	least := float64(f.leastArea())
	f.sharpest = append(f.sharpest[:0], f.shares...)
	if area, most := f.trade(budget*least), float64(slack*budget*least); area > most {
		f.retreat((area - most) / (area - least))
	}
	var inner gaussian.Matrix
	var pull gaussian.Vector
	weights = f.roots
	for i, share := range f.shares {
		weights[i] = share * f.roots[i] / f.rootSum // which makes the bound least
		inner.AddScaled(share*share/weights[i], estimates[i].Info)
		pull = pull.Plus(share, estimates[i].Info.Times(estimates[i].Mean))
	}
	mean = f.cov.Times(pull)
	cov.SetSandwich(&f.cov, &inner)
	cov.Scale(max(rounding, Disagreement(estimates, f.shares, &mean)/honest))
	return mean, cov, weights
}

// leastArea estimates the least area that any weights give. It follows wᵢ ← wᵢ gᵢ, the multiplicative algorithm of optimal
// design (Silvey, Titterington and Torsney 1978). Every other step is longer; if all were, two crossing ellipses would pass
// the weight to and fro for ever. No weights can beat area·2/max gᵢ (Kiefer and Wolfowitz 1960).
func (f *Fuser) leastArea() float64 {
	const mostSteps, closeEnough, likelyGap = 6, 1.03, 1.15
	for i := range f.estimates { // the sharpest have a head start
		f.shares[i] = f.estimates[i].Worth * f.estimates[i].Info.PositionDet()
	}
	normalise(f.shares)
	least, bound := math.Inf(1), 0.0
	for step := 0; step < mostSteps && least > closeEnough*bound; step++ {
		area, steepest := f.measure(), 0.0
		for i, root := range f.roots {
			g := root * root
			if steepest = max(steepest, g); step%2 == 0 {
				g *= g * g
			}
			f.shares[i] *= g
		}
		normalise(f.shares)
		least, bound = min(least, area), max(bound, 2*area/steepest)
	}
	return math.Sqrt(least * max(bound, least/likelyGap))
}

// trade sets the shares that make ln area + price · ln error least, and returns their area. The error is what it would be if only
// copies were correlated. The price is steered so that the area comes near a target. Each step multiplies a share by the cube of
// what it gains over what it costs, which is in proportion to gᵢ over √gᵢ / Σ aⱼ√gⱼ + price · (aᵢgᵢ/worthᵢ) / Σ aⱼ²gⱼ/worthⱼ.
func (f *Fuser) trade(target float64) (area float64) {
	const steps, firstPrice = 3, 0.8
	f.shareByWorth()
	price := firstPrice
	for step := 0; ; step++ {
		area = f.measure() * f.rootSum * f.rootSum / 2
		if step == steps {
			return area
		}
		price *= target / area * math.Sqrt(target/area)
		perRoot, perError := 1/f.rootSum, price/f.errorSum
		for i, root := range f.roots {
			ratio := root / (perRoot + float64(perError*root*f.shares[i]/f.estimates[i].Worth))
			f.shares[i] *= ratio * ratio * ratio
		}
		normalise(f.shares)
	}
}

// retreat takes the shares some part of the way back to the sharpest, and measures them.
func (f *Fuser) retreat(way float64) {
	for i := range f.shares {
		f.shares[i] += float64(way * (f.sharpest[i] - f.shares[i]))
	}
	f.measure()
}

func (f *Fuser) shareByWorth() {
	for i := range f.estimates {
		f.shares[i] = f.estimates[i].Worth
	}
	normalise(f.shares)
}

// measure intersects with the shares, and returns the area of the position's ellipse, over π. With G the covariance less
// the inverse of its information's speed block, gᵢ = tr(G Yᵢ), and Σ aᵢgᵢ = 2.
func (f *Fuser) measure() float64 {
	const leastGradient = 1e-9 // so that rounding cannot make it negative
	var info gaussian.Matrix
	information(&info, f.estimates, f.shares)
	f.cov.SetInverse(&info)
	gradient, speed := f.cov, info.Speed().Inverse()
	gradient[gaussian.UU] -= speed.EE
	gradient[gaussian.UV] -= speed.EN
	gradient[gaussian.VV] -= speed.NN
	rootSum, errorSum := 0.0, 0.0
	for i, share := range f.shares {
		g := max(gradient.TraceWith(f.estimates[i].Info), leastGradient)
		f.roots[i] = math.Sqrt(g)
		rootSum, errorSum = rootSum+float64(share*f.roots[i]), errorSum+share*share*g/f.estimates[i].Worth
	}
	f.rootSum, f.errorSum = rootSum, errorSum
	return math.Sqrt(f.cov.PositionDet())
}

// normalise makes some shares sum to 1, and none so small that nothing can be divided by it.
func normalise(shares []float64) {
	const leastShare = 1e-12
	sum := 0.0
	for _, share := range shares {
		sum += share
	}
	r := 1 / sum
	for i := range shares {
		shares[i] = float64(shares[i]*r) + leastShare
	}
}
