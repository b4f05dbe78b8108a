package nmea

import (
	"fmt"
	"strings"
)

// Bits is an encapsulated message, six bits to an element as it travels.
type Bits struct {
	sextets []byte
	Length  int
}

// Unarmour reads a payload, whose characters 0 to W and ` to w stand for 0 to 63.
func Unarmour(payload string, fillBits int) (Bits, error) {
	sextets := make([]byte, len(payload))
	for i, c := range []byte(payload) {
		switch {
		case c >= '0' && c <= 'W':
			sextets[i] = c - '0'
		case c >= '`' && c <= 'w':
			sextets[i] = c - '`' + 40
		default:
			return Bits{}, fmt.Errorf("the payload holds the character %q", c)
		}
	}
	return Bits{sextets, 6*len(sextets) - fillBits}, nil
}

// Unsigned reads a field. The caller has checked that the message is long enough.
func (b Bits) Unsigned(start, width int) (value uint32) {
	for i := start; i < start+width; i++ {
		value = value<<1 | uint32(b.sextets[i/6]>>(5-i%6)&1)
	}
	return value
}

// Signed reads a field in two's complement.
func (b Bits) Signed(start, width int) int32 {
	return int32(b.Unsigned(start, width)<<(32-width)) >> (32 - width)
}

// Text reads six-bit letters, up to the @ that pads them.
func (b Bits) Text(start, letters int) string {
	var text []byte
	for i := range letters {
		letter := byte(b.Unsigned(start+6*i, 6))
		if letter == 0 {
			break
		} else if letter < ' ' {
			letter += '@'
		}
		text = append(text, letter)
	}
	return strings.TrimSpace(string(text))
}
