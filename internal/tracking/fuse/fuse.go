// Package fuse combines the reports of one vessel by generalized covariance intersection.
//
// The rule is the weighted geometric mean of the reports' densities. Whatever they have in common
// comes out with power one, so echoes cannot make the result more certain than it should be.
package fuse

import (
	"coastpic/internal/tracking/gaussian"
)

// Estimate is one report of a vessel, predicted to the picture's time.
type Estimate struct {
	Mean gaussian.Vector  // from an origin that all the estimates share
	Info *gaussian.Matrix // the inverse of its covariance
	// Worth is the weight that it would deserve if only accuracy mattered: 1 for a report of its own,
	// less for one of several copies.
	Worth float64
	// Discount is the part of its share, under 1, that it gives up because it may be of another vessel.
	Discount float64
	// Extent is the part of its covariance that is only for where on the hull it lies.
	Extent gaussian.Plane
}

// Intersect returns the covariance intersection of the estimates: Y = Σ wᵢYᵢ, x = Y⁻¹ Σ wᵢYᵢxᵢ.
// It is consistent under any correlation, provided that the weights sum to 1 (Julier and Uhlmann 1997).
func Intersect(estimates []Estimate, weights []float64) (mean gaussian.Vector, cov gaussian.Matrix) {
	var info gaussian.Matrix
	information(&info, estimates, weights)
	var pull gaussian.Vector
	for i := range estimates {
		if e := &estimates[i]; weights[i] > 0 {
			pull = pull.Plus(weights[i], e.Info.Times(e.Mean))
		}
	}
	cov.SetInverse(&info)
	return cov.Times(pull), cov
}

// information sets sum to Σ wᵢYᵢ. Its ten sums are separate variables, which Go keeps in registers.
func information(sum *gaussian.Matrix, estimates []Estimate, weights []float64) {
	var a, b, c, d, e, f, g, h, i, j float64
	for k, w := range weights[:len(estimates)] {
		y := estimates[k].Info
		a, b, c, d, e = a+float64(w*y[0]), b+float64(w*y[1]), c+float64(w*y[2]), d+float64(w*y[3]), e+float64(w*y[4])
		f, g, h, i, j = f+float64(w*y[5]), g+float64(w*y[6]), h+float64(w*y[7]), i+float64(w*y[8]), j+float64(w*y[9])
	}
	sum[0], sum[1], sum[2], sum[3], sum[4], sum[5], sum[6], sum[7], sum[8], sum[9] = a, b, c, d, e, f, g, h, i, j
}

// Disagreement returns D = Σ wᵢ (xᵢ − x)' Yᵢ (xᵢ − x). For every sample, the fused error's squared
// distance plus D is the weighted mean of the inputs' own, so honest inputs keep D below 4 on average.
func Disagreement(estimates []Estimate, weights []float64, mean *gaussian.Vector) float64 {
	sum := 0.0
	for i := range estimates {
		if weights[i] > 0 {
			sum += float64(weights[i] * estimates[i].Info.Quadratic(estimates[i].Mean.Plus(-1, *mean)))
		}
	}
	return sum
}
