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

// nearest is the nearest integer to a number, or else one that is far from it.
func nearest(x float64) int32 {
	const rounder = 3 << 51 // to add it leaves that in the lowest bits
	return int32(math.Float64bits(float64(x) + rounder))
}

// scale is an exponent, and what goes to its digits and back.
type scale struct {
	exponent             int64
	inverse, times, over float64
}

// scalesOfBinade is for the numbers with one binary exponent: the power of ten that they may reach, and their scales below and from that.
type scalesOfBinade struct {
	step   float64
	scales [2]*scale
}

var usualScales = func() (all [1 << 11]scalesOfBinade) {
	var scales [2*maxExponent + 1]scale
	for i := range scales {
		e := i - maxExponent
		scales[i] = scale{int64(e), powerOfTen(-e), powerOfTen(max(e, 0)), powerOfTen(max(-e, 0))}
	}
	for binary := range all {
		m := (binary - 1023) * 78913 >> 18
		all[binary].step = powerOfTen(m + 1)
		for above := range 2 {
			e := m + above + 1 - usualDigits
			if e < -maxExponent || e > maxExponent {
				e = 0
			}
			all[binary].scales[above] = &scales[e+maxExponent]
		}
	}
	return all
}()

// usualScaleOf returns the scale at which a number has the usual number of digits.
func usualScaleOf(x float64) *scale {
	size := math.Float64bits(x) &^ (1 << 63)
	of := &usualScales[size>>52]
	return of.scales[(math.Float64bits(of.step)-1-size)>>63]
}
