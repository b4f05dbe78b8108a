package columns

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// The values of a column are a width in bits, and then each in so many bits, the lowest first.

const (
	wordBytes = 8
	// A value is read with one word from the byte in which it begins, so a wider one must begin with that byte.
	mostUnalignedBits = 56
)

// wordAt has no check of bounds, which was a third of the work: whoever has a base has made sure of a word after the last value's byte.
func wordAt(base unsafe.Pointer, bit uint) []byte {
	return (*[wordBytes]byte)(unsafe.Add(base, bit/8))[:]
}

// packer writes a column's values.
type packer struct {
	base       unsafe.Pointer
	width, bit uint
	word       uint64 // the bits that the byte at bit has already
}

// packerFor makes room for so many values up to some greatest. If the packer's width is 0, there is nothing to put.
func (c *Coder) packerFor(rows int, greatest uint64) packer {
	width := bits.Len64(greatest)
	if width > mostUnalignedBits {
		width = 64
	}
	size := (rows*width + 7) / 8
	b := slices.Grow(append(c.bytes, byte(width)), size+wordBytes)
	c.bytes = b[:len(b)+size]
	return packer{base: unsafe.Pointer(&b[:len(b)+1][len(b)]), width: uint(width)}
}

func (p packer) put(value uint64) packer {
	held := p.bit & 7
	word := p.word | value<<held
	binary.LittleEndian.PutUint64(wordAt(p.base, p.bit), word)
	return packer{p.base, p.width, p.bit + p.width, word >> ((held + p.width) &^ 7)}
}

// unpacker reads a column's values.
type unpacker struct {
	base  unsafe.Pointer
	width uint
	mask  uint64
}

// unpackerFor steps over so many values. After a fault, they are all 0.
func (c *Coder) unpackerFor(rows int) unpacker {
	width := c.readByte()
	size := (rows*width + 7) / 8
	if width > mostUnalignedBits && width != 64 || size > len(c.bytes) {
		c.fail()
		width, size = 0, 0
	}
	from := c.bytes
	if len(from) < size+wordBytes {
		from = append(slices.Clip(from), make([]byte, wordBytes)...)
	}
	c.bytes = c.bytes[size:]
	return unpacker{unsafe.Pointer(&from[0]), uint(width), 1<<width - 1}
}

func (u unpacker) at(row int) uint64 {
	bit := uint(row) * u.width
	return binary.LittleEndian.Uint64(wordAt(u.base, bit)) >> (bit & 7) & u.mask
}

func (c *Coder) readByte() int {
	if len(c.bytes) == 0 {
		c.fail()
		return 0
	}
	first := c.bytes[0]
	c.bytes = c.bytes[1:]
	return int(first)
}

func (c *Coder) readVarint() int64 {
	value, size := binary.Varint(c.bytes)
	if size <= 0 {
		c.fail()
		return 0
	}
	c.bytes = c.bytes[size:]
	return value
}
