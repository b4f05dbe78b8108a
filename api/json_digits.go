package api

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// A picture is mostly numbers of 17 digits, and strconv, which must be ready for any exponent, took
// most of the time of writing one. Between these sizes one exact multiplication gives the same text.
const leastPlain, mostQuick = 1e-6, 1e15

var powersOfFive = func() (powers [24]uint64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 5 * powers[i-1]
	}
	return powers
}()

// appendQuick appends the shortest decimal that reads back as x, for leastPlain ≤ x < mostQuick.
func appendQuick(b []byte, x float64) []byte {
	const mantissaBits, exponentBias = 52, 1023
	word := math.Float64bits(x)
	exponent := int(word>>mantissaBits) - exponentBias
	magnitude := exponent * 78913 >> 18 // ⌊log₁₀x⌋ or one less: log₁₀2 ≈ 78913 / 2¹⁸
	digits, places := shortest(word&(1<<mantissaBits-1)|1<<mantissaBits, exponent-mantissaBits, 16-magnitude)

	// Copies of a fixed size are a few instructions, and others a call. So both parts are copied with
	// whatever follows them, and then cut to length.
	const size = 24
	var text [2 * size]byte
	binary.LittleEndian.PutUint64(text[0:], digits/1e16%10<<56|digits/1e17<<48|zeros)
	binary.LittleEndian.PutUint64(text[8:], eightDigits(digits/1e8%1e8))
	binary.LittleEndian.PutUint64(text[16:], eightDigits(digits%1e8))
	point := size - places
	start := point - max(1, magnitude+2)
	if start < point-1 && text[start] == '0' {
		start++
	}
	room := slices.Grow(b, 2*size)[:len(b)+2*size]
	whole := len(b) + point - start
	*(*[size]byte)(room[len(b):]), room[whole] = [size]byte(text[start:]), '.'
	*(*[size]byte)(room[whole+1:]) = [size]byte(text[point:])
	return room[:whole+places+min(places, 1)]
}

const zeros = 0x3030_3030_3030_3030

// appendMilliseconds appends a time, which from 2001 to 2286 has 13 digits.
func appendMilliseconds(b []byte, timeMs int64) []byte {
	if timeMs < 1e12 || timeMs >= 1e13 {
		return strconv.AppendInt(b, timeMs, 10)
	}
	b = binary.LittleEndian.AppendUint64(b, eightDigits(uint64(timeMs)/1e5))
	return binary.LittleEndian.AppendUint64(b, eightDigits(uint64(timeMs)%1e5)>>24)[:len(b)+5]
}

// shortest returns the fewest digits that lie within half a step of mantissa × 2^exponent, and of
// those the nearest (Steele and White 1990). It starts from places enough for 17 digits.
//
// Below a power of two the step is smaller. That does not matter here, where each is a short decimal.
func shortest(mantissa uint64, exponent, places int) (digits uint64, placesLeft int) {
	five, shift := powersOfFive[places], uint(-exponent-places)
	scale := func(n uint64, shift uint) (whole uint64, inexact bool) {
		high, low := bits.Mul64(n, five)
		return high<<((64-shift)&63) | low>>(shift&63), low<<((64-shift)&63) != 0
	}
	// Neither end is a whole number, since each is an odd number over a power of two.
	below, _ := scale(2*mantissa-1, shift+1)
	most, _ := scale(2*mantissa+1, shift+1)
	halves, inexact := scale(2*mantissa, shift)
	digits, unit := halves/2, uint64(1)
	for places >= 4 && most/1e4 > below/1e4 {
		digits, below, most, unit, places = digits/1e4, below/1e4, most/1e4, unit*1e4, places-4
	}
	for places > 0 && most/10 > below/10 {
		digits, below, most, unit, places = digits/10, below/10, most/10, unit*10, places-1
	}
	if over := halves - 2*digits*unit; over > unit || over == unit && (inexact || digits%2 == 1) {
		digits++
	}
	return digits, places
}

// eightDigits spells a number below 10⁸, first digit in the lowest byte. It divides by 10⁴, then both
// halves by 100 at once, and then all four quarters by 10.
func eightDigits(n uint64) uint64 {
	fours := n/1e4 | n%1e4<<32
	hundreds := fours * 10486 >> 20 & 0x7f_0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (twos-10*tens)<<8 | zeros
}
