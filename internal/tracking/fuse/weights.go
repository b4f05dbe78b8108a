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
	// Anchors is whether the next estimates could be of different vessels. See anchor.
	Anchors bool

	estimates []Estimate
	scratch   []float64
	shares    []float64
	sharpest  []float64 // the shares of about the least area
	spread    []float64 // aᵢ²/wᵢ, in the place of sharpest once that has served
	copies    []float64 // 1 over each worth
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
	f.estimates, f.scratch = estimates, slices.Grow(f.scratch[:0], 4*n)[:4*n]
	f.shares, f.sharpest, f.copies, f.roots = f.scratch[:n], f.scratch[n:2*n], f.scratch[2*n:3*n], f.scratch[3*n:]
	if n == 1 {
		f.shares[0] = 1
		cov.SetInverse(estimates[0].Info)
		cov.Scale(rounding)
		return estimates[0].Mean, cov, f.shares
	}
	least := float64(f.leastArea())
	if area, most := f.trade(budget*least), float64(slack*budget*least); area > most {
		f.retreat((area - most) / (area - least))
	}
	f.discount()
	if f.Anchors {
		f.anchor()
	}
	weights, f.spread = f.weigh(), f.sharpest
	var pull gaussian.Vector
	for i, share := range f.shares {
		f.spread[i] = share * share / weights[i]
		pull = pull.Plus(share, estimates[i].Info.Times(estimates[i].Mean))
	}
	var inner gaussian.Matrix
	information(&inner, estimates, f.spread)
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
	estimates, shares, total := f.estimates, f.sharpest[:len(f.estimates)], 0.0
	for i := range estimates { // the sharpest have a head start
		shares[i] = float64(estimates[i].Worth * estimates[i].Info.PositionDet())
		total += shares[i]
	}
	least, bound := math.Inf(1), 0.0
	var gradient gaussian.Matrix
	for step := 0; step < mostSteps && least > closeEnough*bound; step++ {
		area, steepest := f.intersect(normalise(shares, total), &gradient), 0.0
		total = 0
		for i := range estimates {
			g := slope(&gradient, estimates[i].Info)
			if steepest = max(steepest, g); step%2 == 0 {
				g *= g * g
			}
			shares[i] = float64(shares[i] * g)
			total += shares[i]
		}
		least, bound = min(least, area), max(bound, 2*area/steepest)
	}
	normalise(shares, total)
	return math.Sqrt(least * max(bound, least/likelyGap))
}

// trade sets the shares that make ln area + price · ln error least, and returns their area. The error is what it would be if only
// copies were correlated. The price is steered so that the area comes near a target. Each step multiplies a share by the cube of
// what it gains over what it costs, which is in proportion to gᵢ over √gᵢ / Σ aⱼ√gⱼ + price · (aᵢgᵢ/worthᵢ) / Σ aⱼ²gⱼ/worthⱼ.
func (f *Fuser) trade(target float64) (area float64) {
	const steps, firstPrice = 3, 0.8
	shares, copies, total := f.shares[:len(f.roots)], f.copies[:len(f.roots)], 0.0
	for i := range shares {
		worth := f.estimates[i].Worth
		shares[i], copies[i], total = worth, 1/worth, total+worth
	}
	price := firstPrice
	for step := 0; ; step++ {
		normalise(shares, total)
		if area = f.measure(); step == steps {
			return area
		}
		price *= target / area * math.Sqrt(target/area)
		perRoot, perError := 1/f.rootSum, price/f.errorSum
		total = 0
		for i, root := range f.roots {
			ratio := root / (perRoot + float64(perError*root*shares[i]*copies[i]))
			shares[i] = float64(shares[i] * ratio * ratio * ratio)
			total += shares[i]
		}
	}
}

// retreat takes the shares some part of the way back to the sharpest, and measures them.
func (f *Fuser) retreat(way float64) {
	for i := range f.shares {
		f.shares[i] += float64(way * (f.sharpest[i] - f.shares[i]))
	}
	f.measure()
}

// discount takes each estimate's Discount off its share, whatever that costs in area. Any shares give a valid bound.
func (f *Fuser) discount() {
	total, changed := 0.0, false
	for i := range f.shares {
		discount := f.estimates[i].Discount
		f.shares[i] = float64(f.shares[i] * (1 - discount))
		total, changed = total+f.shares[i], changed || discount > 0
	}
	if changed {
		normalise(f.shares, total)
		f.measure()
	}
}

// measure returns the area, over π, of the bound that the shares give with their best weights.
func (f *Fuser) measure() float64 {
	var gradient gaussian.Matrix
	area, rootSum, errorSum := f.intersect(f.shares, &gradient), 0.0, 0.0
	estimates, roots, copies := f.estimates[:len(f.shares)], f.roots[:len(f.shares)], f.copies[:len(f.shares)]
	for i := range estimates { // apart, so that the square roots overlap
		roots[i] = slope(&gradient, estimates[i].Info)
	}
	for i, share := range f.shares {
		root := math.Sqrt(roots[i])
		part := float64(share * root)
		roots[i], rootSum, errorSum = root, rootSum+part, errorSum+float64(part*part*copies[i])
	}
	f.rootSum, f.errorSum = rootSum, errorSum
	return area * rootSum * rootSum / 2
}

// intersect sets the covariance to the intersection with some shares, and returns the area of its position's ellipse, over π.
// It sets the gradient G to that covariance less the inverse of its information's speed block.
func (f *Fuser) intersect(shares []float64, gradient *gaussian.Matrix) float64 {
	var info gaussian.Matrix
	information(&info, f.estimates, shares)
	f.cov.SetInverse(&info)
	speed := info.Speed().Inverse()
	*gradient = f.cov
	gradient[gaussian.UU] -= speed.EE
	gradient[gaussian.UV] -= speed.EN
	gradient[gaussian.VV] -= speed.NN
	return math.Sqrt(f.cov.PositionDet())
}

// slope returns gᵢ = tr(G Yᵢ). Σ aᵢgᵢ = 2.
func slope(gradient, info *gaussian.Matrix) float64 {
	const least = 1e-9 // so that rounding cannot make it negative
	if g := gradient.TraceWith(info); g > least {
		return g
	}
	return least
}

// normalise makes some shares sum to 1, and none so small that nothing can be divided by it.
func normalise(shares []float64, total float64) []float64 {
	const leastShare = 1e-12
	r := 1 / total
	for i := range shares {
		shares[i] = float64(shares[i]*r) + leastShare
	}
	return shares
}

// anchor keeps most of the weight off bearings, where another estimate says better which vessel a track is of. A camera sharpens a
// radar's echo, but fits every vessel for hundreds of metres along its bearing. Any weights give a valid bound, and the mean stays as it is.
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
	for i, share := range f.shares {
		if part := float64(share * f.roots[i]); isBearing(i) {
			bearings += part
		} else {
			rest += part
		}
	}
	if bearings <= mostOnBearings*f.rootSum || bearings > 2*rest { // beyond that it would cost too much area
		return
	}
	for i := range f.roots {
		if isBearing(i) {
			f.roots[i] *= mostOnBearings * f.rootSum / bearings
		} else {
			f.roots[i] *= (1 - mostOnBearings) * f.rootSum / rest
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

// weigh returns the weights that make the bound least, wᵢ ∝ aᵢ√gᵢ. They are whole millionths, which are short to write, and none is 0.
func (f *Fuser) weigh() []float64 {
	weights, whole := f.roots, max(1_000_000, 2*len(f.roots))
	left, heaviest, unitsPerPart := whole, 0, float64(whole-len(weights))/f.rootSum
	for i, share := range f.shares {
		units := 1 + int(share*f.roots[i]*unitsPerPart)
		if weights[i], left = float64(units), left-units; weights[i] > weights[heaviest] {
			heaviest = i
		}
	}
	weights[heaviest] += float64(left)
	for i := range weights {
		weights[i] /= float64(whole)
	}
	return weights
}
