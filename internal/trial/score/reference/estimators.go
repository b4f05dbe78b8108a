package reference

// Product multiplies the estimates as if they were independent. It is the negative control.
func Product(estimates []Information) Gaussian {
	var total Information
	for i := range estimates {
		total.Add(1, &estimates[i])
	}
	return total.Gaussian()
}

// Intersect returns the covariance intersection: Y = Σ wᵢYᵢ, x = Y⁻¹ Σ wᵢYᵢxᵢ.
func Intersect(estimates []Information, weights []float64) Gaussian {
	var total Information
	for i, weight := range weights {
		if weight > 0 {
			total.Add(weight, &estimates[i])
		}
	}
	return total.Gaussian()
}

// Sharpest returns the index of the estimate with the smallest position ellipse.
func Sharpest(estimates []Information) int {
	best, leastSpread := 0, 0.0
	for i := range estimates {
		if spread := assess(&estimates[i].matrix).spread; i == 0 || spread < leastSpread {
			best, leastSpread = i, spread
		}
	}
	return best
}
