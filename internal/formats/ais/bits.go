package ais

import (
	"fmt"
	"strings"
)

// bits is a message, six bits to an element as it travels.
type bits struct {
	sextets []byte
	length  int
}

// unarmour reads a payload, whose characters 0 to W and ` to w stand for 0 to 63.
func unarmour(payload string, fillBits int) (bits, error) {
	sextets := make([]byte, len(payload))
	for i, c := range []byte(payload) {
		switch {
		case c >= '0' && c <= 'W':
			sextets[i] = c - '0'
		case c >= '`' && c <= 'w':
			sextets[i] = c - '`' + 40
		default:
			return bits{}, fmt.Errorf("the payload holds the character %q", c)
		}
	}
	return bits{sextets, 6*len(sextets) - fillBits}, nil
}

// unsigned reads a field. The caller has checked that the message is long enough.
func (b bits) unsigned(start, width int) (value uint32) {
	for i := start; i < start+width; i++ {
		value = value<<1 | uint32(b.sextets[i/6]>>(5-i%6)&1)
	}
	return value
}

func (b bits) signed(start, width int) int32 {
	return int32(b.unsigned(start, width)<<(32-width)) >> (32 - width)
}

// text reads six-bit letters, up to the @ that pads them.
func (b bits) text(start, letters int) string {
	var text []byte
	for i := range letters {
		letter := byte(b.unsigned(start+6*i, 6))
		if letter == 0 {
			break
		} else if letter < ' ' {
			letter += '@'
		}
		text = append(text, letter)
	}
	return strings.TrimSpace(string(text))
}
