package fuse

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
)

// Any weights that sum to 1 are safe. Those that give the least area rest on two or three reports and
// throw the others away, although spreading the weight averages their errors. So the search starts
// from even weights, heads for the least area, and stops as soon as it is within a budget of it.
const (
	// AreaBudget is how much larger than the least possible an ellipse may be, for the sake of accuracy.
	AreaBudget = 1.13

	maxSteps = 8
	// The search ends early once its certificate is this good, or when a step gains less than the second.
	closeEnough, littleGain = 1.02, 1.04
	// The least area is taken to be no further than this below the best that the search found.
	likelyGap = 1.08
	// A weight below this share of an even one is dropped.
	negligible = 0.004
)

// Weigher chooses weights. It keeps its scratch space between calls.
type Weigher struct {
	path  []float64 // the weights before the first step and after each, end to end
	areas []float64 // beside them
}

// Weights returns weights for the estimates, valid until the next call, and a certificate: a bound
// on their ellipse's area over the least that any weights give.
func (w *Weigher) Weights(estimates []Estimate) (weights []float64, certificate float64) {
	n := len(estimates)
	if n == 1 {
		w.path = append(w.path[:0], 1)
		return w.path, 1
	}
	least, bound := w.search(estimates)
	target := float64(AreaBudget * math.Sqrt(least*max(bound, least/likelyGap)))
	step := 0
	for step < len(w.areas)-1 && w.areas[step] > target {
		step++
	}
	weights = w.path[step*n:][:n]
	area := w.areas[step]
	if step > 0 && area < target {
		// The area is convex in the weights, so it stays within the target on the way back.
		back := (target - area) / (w.areas[step-1] - area)
		for i := range weights {
			weights[i] += float64(back * (w.path[(step-1)*n+i] - weights[i]))
		}
		area = target
	}
	for i := range weights {
		if weights[i] < negligible/float64(n) {
			weights[i] = 0
		}
	}
	normalise(weights)
	return weights, area / bound
}

// search follows wᵢ ← wᵢ gᵢ, where gᵢ is how fast weight on report i shrinks the ellipse: the
// multiplicative algorithm of optimal design (Silvey, Titterington and Torsney 1978). Every other step
// is twice as long; if all were, two crossing ellipses would pass the weight to and fro for ever.
// It returns the least area that it met, and a bound that no weights can beat, area·2/max gᵢ (Kiefer and Wolfowitz 1960).
func (w *Weigher) search(estimates []Estimate) (least, bound float64) {
	w.path, w.areas = w.path[:0], w.areas[:0]
	for i := range estimates {
		w.path = append(w.path, estimates[i].Worth)
	}
	least, n := math.Inf(1), len(estimates)
	var gradient gaussian.Matrix
	for step := 0; step <= maxSteps && least > closeEnough*bound && !w.hasStalled(); step++ {
		w.path = slices.Grow(w.path, n)[:(step+2)*n]
		weights, next := w.path[step*n:][:n], w.path[(step+1)*n:][:n]
		normalise(weights)
		area := areaAndGradient(&gradient, estimates, weights)
		steepest := 0.0
		for i := range estimates {
			g := gradient.TraceWith(estimates[i].Info)
			if g > steepest {
				steepest = g
			}
			if step%2 == 0 {
				g *= g
			}
			next[i] = weights[i] * g
		}
		w.areas = append(w.areas, area)
		least, bound = min(least, area), max(bound, 2*area/steepest)
	}
	return least, bound
}

// hasStalled reports whether the last long step gained little. The first is always taken, with the short one after it.
func (w *Weigher) hasStalled() bool {
	n := len(w.areas)
	return n >= 4 && n%2 == 0 && w.areas[n-2] < littleGain*w.areas[n-1]
}

// areaAndGradient returns the area of the intersection's position ellipse, over π, and sets the matrix G
// for which gᵢ = tr(G Yᵢ). With P = Y⁻¹, G is P less the inverse of Y's speed block, and Σ wᵢgᵢ = 2.
func areaAndGradient(gradient *gaussian.Matrix, estimates []Estimate, weights []float64) (area float64) {
	var info gaussian.Matrix
	information(&info, estimates, weights)
	gradient.SetInverse(&info)
	area = math.Sqrt(gradient.PositionDet())
	r := 1 / (float64(info[gaussian.UU]*info[gaussian.VV]) - float64(info[gaussian.UV]*info[gaussian.UV]))
	gradient[gaussian.UU] -= float64(r * info[gaussian.VV])
	gradient[gaussian.UV] += float64(r * info[gaussian.UV])
	gradient[gaussian.VV] -= float64(r * info[gaussian.UU])
	return area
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
