package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// appendPacked appends values that each fit in some bits, the lowest first.
func appendPacked(b []byte, values []int64, width int) []byte {
	const wordBytes = 8
	size := (len(values)*width + 7) / 8
	b = slices.Grow(b, size+wordBytes)
	to := b[len(b) : len(b)+size+wordBytes]
	switch {
	case width == 0:
	case width <= 14 && len(values)%4 == 0:
		packFours(to, values, uint(width))
	default:
		packOnes(to, values, uint(width))
	}
	return b[:len(b)+size]
}

func packFours(to []byte, values []int64, width uint) {
	var word uint64
	for bit := uint(0); len(values) >= 4; values = values[4:] {
		four := uint64(values[0] | values[1]<<(width&63) | (values[2]|values[3]<<(width&63))<<(2*width&63))
		word |= four << (bit & 7)
		binary.LittleEndian.PutUint64(to[bit/8:], word)
		word, bit = word>>((bit&7+4*width)&56), bit+4*width
	}
}

func packOnes(to []byte, values []int64, width uint) {
	var word uint64
	var held uint
	for _, value := range values {
		word |= uint64(value) << (held & 63)
		if held += width; held >= 64 {
			binary.LittleEndian.PutUint64(to, word)
			held -= 64
			to, word = to[8:], uint64(value)>>(width-held)
		}
	}
	binary.LittleEndian.PutUint64(to, word)
}

// Parquet's DELTA_BINARY_PACKED has blocks, each with its least step, and their parts, each with its width.
const blockValues, blockParts, partValues = 128, 4, blockValues / blockParts

// appendDeltas appends some values, at least one, in that encoding. The steps of a narrow column wrap at 32 bits.
func appendDeltas(b []byte, values []int64, narrow bool) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, blockValues), blockParts), uint64(len(values)))
	last := values[0]
	if narrow {
		last = int64(int32(last))
	}
	b = binary.AppendVarint(b, last)
	var steps [blockValues]int64
	for block := range slices.Chunk(values[1:], blockValues) {
		least := stepsOf(&steps, block, last, narrow)
		last = block[len(block)-1]
		b = append(binary.AppendVarint(b, least), make([]byte, blockParts)...)
		widths := len(b) - blockParts
		for p := 0; p*partValues < len(block); p++ {
			part := (*[partValues]int64)(steps[p*partValues:])
			width := lower(part, least)
			b[widths+p] = byte(width)
			b = appendPacked(b, part[:], width)
		}
	}
	return b
}

// stepsOf fills a short block up with its least step.
func stepsOf(steps *[blockValues]int64, block []int64, last int64, narrow bool) (least int64) {
	least = math.MaxInt64
	for i, value := range block[:min(len(block), blockValues)] {
		step := value - last
		if narrow {
			step = int64(int32(step))
		}
		steps[i], least, last = step, min(least, step), value
	}
	for i := len(block); i < blockValues; i++ {
		steps[i] = least
	}
	return least
}

// lower subtracts from each step, and returns how many bits they then need.
func lower(part *[partValues]int64, least int64) (width int) {
	var all int64
	for i := 0; i < partValues; i += 4 {
		four := (*[4]int64)(part[i:])
		a, b, c, d := four[0]-least, four[1]-least, four[2]-least, four[3]-least
		four[0], four[1], four[2], four[3] = a, b, c, d
		all |= a | b | c | d
	}
	return bits.Len64(uint64(all))
}
