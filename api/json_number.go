package api

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
)

// maxExact is the end of the whole numbers that a float64 holds without gaps.
const maxExact = 1 << 53

// Any number of fewer digits than this has entries fits in a uint64.
var powersOfTen = [...]uint64{
	1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19,
}

// number reads a number if one is next, correctly rounded. NaN and Infinity are not JSON, but
// Python writes them, so they are read as numbers that are not finite and spoil only their report.
func (j *jsonReader) number() (value float64, ok bool) { return j.readNumber(true) }

// skipNumber is number for a value that is not wanted, and checks only its form.
func (j *jsonReader) skipNumber() (ok bool) {
	_, ok = j.readNumber(false)
	return ok
}

func (j *jsonReader) readNumber(wanted bool) (value float64, ok bool) {
	sign := 0
	if j.peek() == '-' {
		sign = 1
	}
	data, first := j.data, j.at+sign
	mantissa, point := readDigits(data, first, 0)
	if point == first {
		return math.NaN(), j.takeWord("NaN") || j.takeWord("Infinity") || j.takeWord("-Infinity")
	}
	end, decimals := point, 0
	if end < len(data) && data[end] == '.' {
		mantissa, end = readDigits(data, point+1, mantissa)
		decimals = end - point - 1
	}
	if end == point+1 || data[first] == '0' && point > first+1 {
		return 0, false
	}
	if hasExponent := end < len(data) && data[end]|0x20 == 'e'; hasExponent || point-first+decimals >= len(powersOfTen) {
		exponent := 0
		if j.at = end; hasExponent {
			if exponent, ok = j.exponent(); !ok {
				j.at = first - sign
				return 0, false
			}
		}
		if wanted {
			value = longNumber(data[first:j.at], data[first:end], exponent-decimals)
		}
	} else {
		j.at, value = end, divide(mantissa, powersOfTen[decimals])
	}
	return math.Float64frombits(math.Float64bits(value) | uint64(sign)<<63), true
}

// divide returns the float64 nearest to n over a power of ten.
func divide(n, power uint64) float64 {
	if n <= maxExact && power <= math.MaxInt64 { // signed numbers convert faster
		return float64(int64(n)) / float64(int64(power)) // both are exact, so this rounds once (Clinger 1990)
	}
	if n == 0 {
		return 0
	}
	// The quotient gets at least 63 bits. Its last records any remainder, which settles ties.
	nShift, powerShift := bits.LeadingZeros64(n), bits.LeadingZeros64(power)
	quotient, remainder := bits.Div64(n<<nShift>>1, n<<nShift<<63, power<<powerShift)
	const exponentBias, mantissaBits = 1023, 52
	scale := math.Float64frombits(uint64(exponentBias+powerShift-nShift-63) << mantissaBits)
	return float64(quotient|min(remainder, 1)) * scale
}

func readDigits(data []byte, at int, value uint64) (_ uint64, end int) {
	for ; at < len(data) && data[at]-'0' <= 9; at++ {
		value = value*10 + uint64(data[at]-'0')
	}
	return value, at
}

// exponent reads one, from its letter on. It is held to a size at which any body's number is zero or infinite.
func (j *jsonReader) exponent() (exponent int, ok bool) {
	sign := 1
	if j.at++; j.at < len(j.data) && (j.data[j.at] == '+' || j.data[j.at] == '-') {
		if j.data[j.at] == '-' {
			sign = -1
		}
		j.at++
	}
	for ; j.at < len(j.data) && j.data[j.at]-'0' <= 9; j.at++ {
		exponent, ok = min(10*exponent+int(j.data[j.at]-'0'), 1<<40), true
	}
	return sign * exponent, ok
}

func (j *jsonReader) double(name string) float64 {
	value, ok := j.number()
	if !ok {
		j.unwanted(name, "a number")
	} else if !finite(value) {
		j.fail(errNotFinite(name))
	}
	return value
}

func (j *jsonReader) doubles(name string, into []float64) {
	count := 0
	for ok := j.open('[', ']', name, "a list"); ok; ok = j.take(',') || j.more(']') {
		if count < len(into) {
			into[count] = j.double(name)
		} else {
			j.skip()
		}
		count++
	}
	j.fail(checkLength(name, count, len(into)))
}

// integer also takes a whole number that is written as 12.0 or 1.2e1.
func (j *jsonReader) integer(name string) int64 {
	j.peek()
	start := j.at
	value := j.double(name)
	if math.Abs(value) < maxExact && value == math.Trunc(value) {
		return int64(value)
	}
	exact, err := strconv.ParseInt(string(j.data[start:j.at]), 10, 64)
	if err != nil {
		j.fail(fmt.Errorf("%q must be a whole number that fits in 64 bits", name))
	}
	return exact
}

func (j *jsonReader) optional(name string) Optional[float64] {
	if j.null() {
		return Optional[float64]{}
	}
	return Some(j.double(name))
}

// unsigned reads an optional field, in which null stands for none.
func (j *jsonReader) unsigned(name string) uint32 {
	if j.null() {
		return 0
	}
	value := j.double(name)
	if value < 0 || value > math.MaxUint32 || value != math.Trunc(value) {
		j.fail(errNotUnsigned(name))
		return 0
	}
	return uint32(value)
}

func finite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }
