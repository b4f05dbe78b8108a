// Package portable has elementary functions that give the same bits on every processor.
//
// Those of package math do not: some are written in assembly for one architecture, and the rest
// are compiled with fused multiply-add where there is one. Replicas must agree on every byte, so
// these use only operations that IEEE 754 defines exactly. Go never fuses a product that is
// wrapped in float64(), which is why the pure packages wrap each product that feeds a sum.
package portable

import "math"

// Log returns the natural logarithm of a positive, normal x, to about 1e-11.
func Log(x float64) float64 {
	const mantissaBits, halfRoot2 = 52, 0x3fe6a09e667f3bcd
	bits := math.Float64bits(x)
	exponent := int64(bits-halfRoot2) >> mantissaBits
	m := math.Float64frombits(bits - uint64(exponent)<<mantissaBits)
	// ln m = 2 artanh z, with m in [1/√2, √2).
	z := (m - 1) / (m + 1)
	z2 := z * z
	z4 := z2 * z2
	low, high := 1+float64(z2*(1./3))+float64(z4*(1./5+float64(z2*(1./7)))), 1./9+float64(z2*(1./11))+float64(z4*(1./13))
	return float64(float64(exponent)*math.Ln2) + float64(2*z*(low+float64(z4*z4*high)))
}

// Exp returns e to the power x, to about 1e-12 of its value.
func Exp(x float64) float64 {
	const most, mantissaBits, bias = 700, 52, 1023
	if math.Abs(x) > most {
		x = math.Copysign(most, x)
	}
	exponent := math.Round(float64(x * math.Log2E))
	// The result is always a normal number, so this product is exact.
	return float64(series(x-float64(exponent*math.Ln2), expSeries[:]) * math.Float64frombits(uint64(int64(exponent)+bias)<<mantissaBits))
}

// SinCos returns the sine and cosine of an angle within ±π/2, to about 1e-12.
func SinCos(radians float64) (sin, cos float64) {
	square := radians * radians
	return float64(radians * series(square, sinSeries[:])), series(square, cosSeries[:])
}

// series returns Σ coefficients[k] xᵏ.
func series(x float64, coefficients []float64) float64 {
	sum := 0.0
	for k := len(coefficients) - 1; k >= 0; k-- {
		sum = float64(sum*x) + coefficients[k]
	}
	return sum
}

var (
	expSeries = [...]float64{1, 1, 1. / 2, 1. / 6, 1. / 24, 1. / 120, 1. / 720, 1. / 5040, 1. / 40320, 1. / 362880, 1. / 3628800}
	sinSeries = [...]float64{1, -1. / 6, 1. / 120, -1. / 5040, 1. / 362880, -1. / 39916800, 1. / 6227020800, -1. / 1307674368000, 1. / 355687428096000}
	cosSeries = [...]float64{1, -1. / 2, 1. / 24, -1. / 720, 1. / 40320, -1. / 3628800, 1. / 479001600, -1. / 87178291200, 1. / 20922789888000}
)
