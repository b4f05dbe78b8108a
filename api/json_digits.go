package api

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
)

// Pictures and scans are mostly short decimals, and strconv, which must be ready for any number, took most of the time of writing them.
const leastPlain, mostShort = 1e-6, 1e6

// appendShort appends x, for leastPlain ≤ x < mostShort, if it has at most nine decimal places. With so few digits no other
// decimal reads back as the same number, so the text is strconv's.
func appendShort(b []byte, x float64) (_ []byte, ok bool) {
	billionths := int64(float64(x*1e9) + 0.5)
	if float64(billionths)/1e9 != x {
		return b, false
	}
	// Whole words are written, and then cut to length.
	at, whole, fraction := len(b), uint64(billionths)/1e9, uint64(billionths)%1e9
	b = slices.Grow(b, 24)[:at+24]
	if whole < 10 {
		b[at], at = byte('0'+whole), at+1
	} else {
		digits := eightDigits(whole)
		leading := bits.TrailingZeros64(digits^zeros) / 8
		binary.LittleEndian.PutUint64(b[at:], digits>>(8*leading&63))
		at += 8 - leading
	}
	if fraction == 0 {
		return b[:at], true
	}
	digits := eightDigits(fraction % 1e8)
	b[at], b[at+1] = '.', byte('0'+fraction/1e8)
	binary.LittleEndian.PutUint64(b[at+2:], digits)
	return b[:at+10-bits.LeadingZeros64(digits^zeros)/8], true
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

// eightDigits spells a number below 10⁸, first digit in the lowest byte. It divides by 10⁴, then both
// halves by 100 at once, and then all four quarters by 10.
func eightDigits(n uint64) uint64 {
	fours := n/1e4 | n%1e4<<32
	hundreds := fours * 10486 >> 20 & 0x7f_0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (twos-10*tens)<<8 | zeros
}
