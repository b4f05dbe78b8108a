package table

import "math"

// Sites send numbers that were short in decimal, such as 412.7, and a float64 of one looks like
// 52 bits of noise to a compressor. So a number is kept as its decimal digits, and a remainder
// that makes any float64 exact.

// decimal is digits × 10^exponent.
type decimal struct {
	digits   int64
	exponent int
}

// maxExponent is the last power of ten that a float64 holds exactly. Up to it, one multiplication
// or division gives the same float64 as parsing the decimal text (Clinger 1990).
const maxExponent = 22

// usualDigits is the precision that a covariance is first tried at, and is shown at if none fits.
const usualDigits = 4

// powersOfTen holds math.Pow10 for every exponent that a float64's digits can have, since that divides on each call.
var powersOfTen = func() (powers [2 * widestExponent]float64) {
	for i := range powers {
		powers[i] = math.Pow10(i - widestExponent)
	}
	return powers
}()

const widestExponent = 512

// powerOfTen wraps for an exponent beyond the table, which only a damaged file can hold.
func powerOfTen(exponent int) float64 {
	return powersOfTen[uint(exponent+widestExponent)%uint(len(powersOfTen))]
}

func (d decimal) float() float64 {
	if d.exponent < 0 {
		return float64(d.digits) / powerOfTen(-d.exponent)
	}
	return float64(d.digits) * powerOfTen(d.exponent)
}

// remainder is how many float64s lie between d and x. It wraps, so it is exact for any x.
func (d decimal) remainder(x float64) int64 {
	return int64(math.Float64bits(x) - math.Float64bits(d.float()))
}

// plus is the inverse of remainder.
func (d decimal) plus(remainder int64) float64 {
	return math.Float64frombits(math.Float64bits(d.float()) + uint64(remainder))
}

// roundAt rounds x to a multiple of 10^exponent, or gives zero if the digits overflow a column.
func roundAt(x float64, exponent int) decimal {
	scaled := x * powerOfTen(-exponent)
	if !(math.Abs(scaled) < math.MaxInt32) || exponent < -maxExponent || exponent > maxExponent {
		return decimal{}
	}
	return decimal{int64(math.RoundToEven(scaled)), exponent}
}

// roundSignificant writes x with the fewest significant digits, from the usual number to nine,
// that give it back to within rounding, or else with the usual number.
func roundSignificant(x float64) (d decimal, remainder int64) {
	if x == 0 || math.IsNaN(x) || math.IsInf(x, 0) {
		return d, d.remainder(x)
	}
	first := magnitude(x) + 1
	usual := roundAt(x, first-usualDigits)
	if remainder = usual.remainder(x); near(remainder) || !near(roundAt(x, first-9).remainder(x)) {
		return usual, remainder
	}
	for digits := usualDigits + 1; !near(remainder); digits++ {
		d = roundAt(x, first-digits)
		remainder = d.remainder(x)
	}
	return d, remainder
}

// near allows for senders that round with an inexact power of ten, such as 0.001.
func near(remainder int64) bool { return -2 <= remainder && remainder <= 2 }

// magnitude is ⌊log₁₀|x|⌋, without a logarithm, whose last bit varies between machines.
func magnitude(x float64) int {
	binary := int(math.Float64bits(x)>>52&0x7ff) - 1023
	m := binary * 78913 >> 18 // log₁₀2 ≈ 78913 / 2¹⁸
	if math.Abs(x) >= powerOfTen(m+1) {
		m++
	}
	return m
}
