package scene

import "math/bits"

// Sides says on which side a source is of each split that an operator has made. A split has one bit in each half of the word.
// Splits of other vessels may have the same bits, which only keeps apart what is apart anyway.
type Sides uint32

const splitBits = 16

// Parted reports whether some split has put two sources, or groups, on opposite sides.
func (s Sides) Parted(other Sides) bool {
	return Sides(bits.RotateLeft32(uint32(s), splitBits))&other != 0
}

// Unused returns the two sides for a split, with bits that these do not use, if there are any.
func (s Sides) Unused(split int) [2]Sides {
	var first Sides
	for k := range splitBits {
		if first = 1 << ((split + k) % splitBits); s&(first|first<<splitBits) == 0 {
			break
		}
	}
	return [2]Sides{first, first << splitBits}
}
