package packed

import (
	"encoding/binary"
	"math"
)

// Sites send numbers that are short in decimal, such as 412.7. One is written as a varint of its
// digits and its count of decimal places, if dividing them gives back every bit. Any other is written
// whole, after a count of places that stands for that.
const (
	placesBits = 5
	whole      = 1<<placesBits - 1
)

// powersOfTen are all that a float64 holds exactly.
var powersOfTen = [...]float64{
	1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

// triedDigits are the significant digits that sites usually send, the shortest first.
var triedDigits = [...]int{4, 6, 9, 10}

func appendNumber(b []byte, x float64) []byte {
	bits := math.Float64bits(x)
	if bits == 0 {
		return append(b, 0)
	}
	magnitude := (int(bits>>52&0x7ff) - 1023) * 78913 >> 18 // ⌊log₁₀|x|⌋ or one less: log₁₀2 ≈ 78913 / 2¹⁸
	for _, significant := range triedDigits {
		places := min(max(significant-1-magnitude, 0), len(powersOfTen)-1)
		scaled := math.RoundToEven(x * powersOfTen[places])
		if !(math.Abs(scaled) < 1<<40) {
			break
		}
		if digits := int64(scaled); math.Float64bits(float64(digits)/powersOfTen[places]) == bits {
			return binary.AppendVarint(b, digits<<placesBits|int64(places))
		}
	}
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(b, whole), bits)
}

func (r *reader) number() float64 {
	word := r.signed()
	places := int(word & whole)
	if places < len(powersOfTen) {
		return float64(word>>placesBits) / powersOfTen[places]
	}
	if word != whole || len(r.rest()) < 8 {
		r.fail()
		return 0
	}
	bits := binary.LittleEndian.Uint64(r.rest())
	r.at += 8
	return math.Float64frombits(bits)
}
