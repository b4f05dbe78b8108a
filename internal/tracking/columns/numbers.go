package columns

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Sites send numbers that are short in decimal, such as 412.7. So a number is kept as its digits and its count of decimal places, each
// as its excess over the least of the column. If dividing those would not give back every bit, the count of places says so, and the number
// follows the column whole.
//
// A column of numbers is the least digits as a varint, the fewest and the most places in a byte each, the values, and the whole numbers.

// powersOfTen begins with all that a float64 holds exactly.
var powersOfTen = [placesMask + 1]float64{
	1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

const (
	placesBits, placesMask = 5, 1<<5 - 1
	mostPlaces, whole      = 22, 23

	// With more digits, a number that was never rounded would too often pass by chance, and widen its column.
	mostSignificant, mostDigits = 11, 1 << 35
)

// rounding is how a site has rounded a column, as far as is known: to so many significant digits, but no more than so many places.
type rounding struct{ significant, places int }

// magnitudeOf returns ⌊log₁₀|x|⌋ or one less: log₁₀2 ≈ 78913 / 2¹⁸.
func magnitudeOf(x float64) int { return (int(math.Float64bits(x)>>52&0x7ff) - 1023) * 78913 >> 18 }

func (r rounding) placesOf(x float64) int {
	return max(min(r.significant-1-magnitudeOf(x), r.places), 0)
}

// digitsOf reports whether a number is exactly some digits with so many places.
func digitsOf(x float64, places int) (digits int64, exact bool) {
	const rounder = 3 << 51 // to add it leaves the nearest integer in the lowest bits
	power := powersOfTen[places&placesMask]
	digits = int64(math.Float64bits(float64(x*power)+rounder) - math.Float64bits(rounder))
	return digits, math.Float64bits(float64(digits)/power) == math.Float64bits(x) && uint64(digits+mostDigits) < 2*mostDigits
}

// widen takes in a number that the rounding does not fit. It returns the number's places, or whole.
func (r *rounding) widen(x float64) (digits int64, places int) {
	most := rounding{mostSignificant, mostPlaces}.placesOf(x)
	if !(math.Abs(x)*powersOfTen[most] < mostDigits) {
		most = max(most-1, 0)
	}
	if _, exact := digitsOf(x, most); !exact {
		return 0, whole
	}
	for ; ; places++ {
		if digits, exact := digitsOf(x, places); exact {
			r.significant, r.places = max(r.significant, places+1+magnitudeOf(x)), max(r.places, places)
			return digits, places
		}
	}
}

// Numbers codes some columns.
func Numbers[Row any](c *Coder, rows []Row, fields ...*float64) {
	for _, field := range fields {
		if c.reading {
			c.readNumbers(columnOf(rows, field))
		} else {
			c.writeNumbers(columnOf(rows, field))
		}
	}
}

func (c *Coder) writeNumbers(numbers column[float64]) {
	decimals := c.room(numbers.rows) // each one's digits, above its places
	if isUniform(numbers) {
		decimals = decimals[:1]
	}
	toDecimals(decimals, numbers)
	least, most, seen := decimals[0], decimals[0], uint32(0)
	for _, decimal := range decimals {
		least, most, seen = min(least, decimal), max(most, decimal), seen|1<<(decimal&placesMask)
	}
	leastDigits, fewest, mostOfPlaces := least>>placesBits, bits.TrailingZeros32(seen), bits.Len32(seen)-1
	shift := bits.Len(uint(mostOfPlaces-fewest)) & 7
	c.bytes = append(binary.AppendVarint(c.bytes, leastDigits), byte(fewest), byte(mostOfPlaces))
	if to := c.packerFor(numbers.rows, uint64(most>>placesBits-leastDigits)<<shift+1<<shift-1); to.width > 0 {
		base := leastDigits<<shift + int64(fewest)
		for _, decimal := range decimals {
			to = to.put(uint64(decimal>>placesBits<<shift + decimal&placesMask - base))
		}
	}
	if mostOfPlaces != whole {
		return
	}
	b := c.bytes
	for row := range numbers.rows {
		if decimals[min(row, len(decimals)-1)]&placesMask == whole {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(*numbers.at(row)))
		}
	}
	c.bytes = b
}

// isUniform finds the columns of fields that a site never gives.
func isUniform(numbers column[float64]) bool {
	first := math.Float64bits(*numbers.at(0))
	for row := range numbers.rows {
		if math.Float64bits(*numbers.at(row)) != first {
			return false
		}
	}
	return true
}

func toDecimals(decimals []int64, numbers column[float64]) {
	const sampled = 8 // or a first number that happens to end in 0 would have fewer digits than the rest, and widen the column
	var r rounding
	for _, decimals := range [...][]int64{decimals[:min(len(decimals), sampled)], decimals} {
		for row := r.fit(decimals, numbers, 0); row < len(decimals); row = r.fit(decimals, numbers, row+1) {
			digits, places := r.widen(*numbers.at(row))
			decimals[row] = digits<<placesBits | int64(places)
		}
	}
}

// fit sets the decimals from a row on, and returns the first row whose number the rounding does not fit.
func (r rounding) fit(decimals []int64, numbers column[float64], row int) int {
	for ; uint(row) < uint(len(decimals)); row++ {
		x := *numbers.at(row)
		places := r.placesOf(x)
		digits, exact := digitsOf(x, places)
		if !exact {
			break
		}
		decimals[row] = digits<<placesBits | int64(places)
	}
	return row
}

func (c *Coder) readNumbers(numbers column[float64]) {
	leastDigits, fewest, most := c.readVarint(), uint64(c.readByte()), uint64(c.readByte())
	from := c.unpackerFor(numbers.rows)
	shift := bits.Len64(most-fewest) & 7
	mask := uint64(1)<<shift - 1
	switch power := powersOfTen[fewest&placesMask]; {
	case from.width == 0:
		numbers.fill(float64(leastDigits) / power)
	case shift == 0:
		for row := range numbers.rows {
			*numbers.at(row) = float64(leastDigits+int64(from.at(row))) / power
		}
	default:
		for row := range numbers.rows {
			value := from.at(row)
			*numbers.at(row) = float64(leastDigits+int64(value>>shift)) / powersOfTen[(fewest+value&mask)&placesMask]
		}
	}
	if most != whole {
		return
	}
	wholes, at := c.bytes, 0
	for row := range numbers.rows {
		if fewest+from.at(row)&mask != whole {
			continue
		}
		if at+wordBytes > len(wholes) {
			c.fail()
			return
		}
		*numbers.at(row) = math.Float64frombits(binary.LittleEndian.Uint64(wholes[at:]))
		at += wordBytes
	}
	c.bytes = wholes[at:]
}
