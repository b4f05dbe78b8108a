package api

import (
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The functions here each append one field of a Protocol Buffers message. Like the official
// encoder they leave out a zero, so that one message has one binary form.

func putTag(b []byte, field protowire.Number, kind protowire.Type) []byte {
	if field < 16 {
		return append(b, byte(field<<3)|byte(kind))
	}
	return append(b, byte(field<<3)|byte(kind)|0x80, byte(field>>4))
}

func putInteger[T int | int64 | uint32](b []byte, field protowire.Number, value T) []byte {
	if value == 0 {
		return b
	}
	return protowire.AppendVarint(putTag(b, field, protowire.VarintType), uint64(value))
}

// The milliseconds from 1971 to 2109 take six bytes after their tag.
const usualTimeBytes = 7

func isUsualTime(timeMs int64) bool { return 1<<35 <= timeMs && timeMs < 1<<42 }

// usualTimeField returns such a field's bytes, the first lowest.
func usualTimeField(field protowire.Number, timeMs int64) uint64 {
	const low, more = 0x7f, 0x8080808080
	t := uint64(timeMs)
	varint := t&low | t<<1&(low<<8) | t<<2&(low<<16) | t<<3&(low<<24) | t<<4&(low<<32) | t<<5&(low<<40) | more
	return varint<<8 | protowire.EncodeTag(field, protowire.VarintType)
}

func putDouble(b []byte, field protowire.Number, value float64) []byte {
	bits := math.Float64bits(value)
	if bits == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(putTag(b, field, protowire.Fixed64Type), bits)
}

func putDoubles(b []byte, field protowire.Number, values []float64) []byte {
	b = protowire.AppendVarint(putTag(b, field, protowire.BytesType), uint64(8*len(values)))
	start := len(b)
	b = slices.Grow(b, 8*len(values))[:start+8*len(values)]
	for k, value := range values {
		binary.LittleEndian.PutUint64(b[start+8*k:], math.Float64bits(value))
	}
	return b
}

func putString(b []byte, field protowire.Number, value string) []byte {
	if value == "" {
		return b
	}
	if b = putTag(b, field, protowire.BytesType); len(value) < 0x80 {
		return append(append(b, byte(len(value))), value...)
	}
	return protowire.AppendString(b, value)
}

func putStrings(b []byte, field protowire.Number, values []string) []byte {
	for _, value := range values {
		b = protowire.AppendString(putTag(b, field, protowire.BytesType), value)
	}
	return b
}

// openNested starts a field whose length is not yet known. Its content begins at start.
func openNested(b []byte, field protowire.Number) (_ []byte, start int) {
	b = append(putTag(b, field, protowire.BytesType), 0)
	return b, len(b)
}

// closeNested fills in the length. Moving the content up to make room costs less than measuring it first.
func closeNested(b []byte, start int) []byte {
	length := len(b) - start
	if length < 0x80 {
		b[start-1] = byte(length)
		return b
	}
	return closeLong(b, start, length)
}

// putLongNested appends a field that is likely to have from 128 to 16,383 bytes, whose length takes two.
func putLongNested(b []byte, field protowire.Number, put func([]byte) []byte) []byte {
	b, start := openNested(b, field)
	b = put(append(b, 0))
	if length := len(b) - start - 1; 0x80 <= length && length < 0x4000 {
		b[start-1], b[start] = byte(length)|0x80, byte(length>>7)
		return b
	}
	return closeNested(slices.Delete(b, start, start+1), start)
}

func closeLong(b []byte, start, length int) []byte {
	extra := protowire.SizeVarint(uint64(length)) - 1
	b = append(b, make([]byte, extra)...)
	copy(b[start+extra:], b[start:])
	binary.PutUvarint(b[start-1:], uint64(length))
	return b
}
