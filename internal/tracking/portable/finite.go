package portable

import "math"

// IsFinite reports whether a number is neither infinite nor NaN.
func IsFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }
