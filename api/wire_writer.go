package api

import (
	"encoding/binary"
	"math"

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

// putTime is putInteger, but quicker for the milliseconds from 1971 to 2109, which take six bytes.
func putTime(b []byte, field protowire.Number, timeMs int64) []byte {
	if timeMs < 1<<35 || timeMs >= 1<<42 {
		return putInteger(b, field, timeMs)
	}
	t, more := timeMs, byte(0x80)
	return append(b, byte(protowire.EncodeTag(field, protowire.VarintType)), byte(t)|more, byte(t>>7)|more, byte(t>>14)|more, byte(t>>21)|more, byte(t>>28)|more, byte(t>>35))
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
	for _, value := range values {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(value))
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

func closeLong(b []byte, start, length int) []byte {
	extra := protowire.SizeVarint(uint64(length)) - 1
	b = append(b, make([]byte, extra)...)
	copy(b[start+extra:], b[start:])
	binary.PutUvarint(b[start-1:], uint64(length))
	return b
}
