package portable

import "math"

// Rounded returns the nearest multiple of 1/parts. It is never −0, whose sign the log does not keep.
func Rounded(x, parts float64) float64 { return math.RoundToEven(x*parts)/parts + 0 }

// Ramp rises from 0 at one value to 1 at another, which may be the lower.
func Ramp(value, zero, one float64) float64 {
	if share := (value - zero) / (one - zero); share > 0 {
		return min(1, share)
	}
	return 0
}

// Logistic returns the probability that has some log odds.
func Logistic(logOdds float64) float64 { return 1 / (1 + Exp(-logOdds)) }
