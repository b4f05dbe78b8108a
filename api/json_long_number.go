package api

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"strings"
	"sync"
)

// Where its quick method fails, strconv takes time in proportion to a number's exponent: 5e-324 takes 300 times
// as long as 5e-024. A site's allowance is in bytes, so numbers that are far from 1 are worked out here instead.
const (
	// Beyond these powers of ten, a number is infinite or zero.
	greatestPower, leastPower = 310, -330
	// Within these, strconv is never slow.
	ordinaryPower = 40
	// No float64, nor any point halfway between two, has more significant digits.
	mostDigits = 800
)

var bigPowersOfTen = sync.OnceValue(func() []*big.Int {
	powers := []*big.Int{big.NewInt(1)}
	for range mostDigits - leastPower {
		powers = append(powers, new(big.Int).Mul(powers[len(powers)-1], big.NewInt(10)))
	}
	return powers
})

// longNumber returns the value of a text without a sign. That is its digits, with any point left out, times a power of ten.
func longNumber(text, digits []byte, power int) float64 {
	digits = bytes.TrimLeft(digits, "0.")
	whole, fraction, _ := bytes.Cut(digits, []byte("."))
	switch size := len(whole) + len(fraction) + power; {
	case len(digits) == 0, size < leastPower:
		return 0
	case size > greatestPower:
		return math.Inf(1)
	case -ordinaryPower <= size && size <= ordinaryPower && len(digits) < mostDigits:
		value, _ := strconv.ParseFloat(string(text), 64) // its form has been checked
		return value
	}
	return scaled(string(whole)+string(fraction), power)
}

// scaled returns the float64 nearest to some digits times a power of ten.
func scaled(digits string, power int) float64 {
	inexact := false
	if extra := len(digits) - mostDigits; extra > 0 {
		inexact = strings.Trim(digits[mostDigits:], "0") != ""
		digits, power = digits[:mostDigits], power+extra
	}
	n, _ := new(big.Int).SetString(digits, 10)
	shift := 0
	if power >= 0 {
		n.Mul(n, bigPowersOfTen()[power])
	} else {
		// The quotient gets at least 64 bits. Its last records any remainder, which settles ties.
		divisor, remainder := bigPowersOfTen()[-power], new(big.Int)
		shift = max(0, 65+divisor.BitLen()-n.BitLen())
		if n.QuoRem(n.Lsh(n, uint(shift)), divisor, remainder); inexact || remainder.Sign() != 0 {
			n.SetBit(n, 0, 1)
		}
	}
	exact := new(big.Float).SetInt(n)
	value, _ := exact.SetMantExp(exact, -shift).Float64()
	return value
}
