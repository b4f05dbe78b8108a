package api

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// wireReader steps through the fields of one Protocol Buffers message. A field that is not asked
// for is skipped. The first fault stays in err and ends the steps.
type wireReader struct {
	rest []byte
	err  error

	// The current field.
	field   protowire.Number
	kind    protowire.Type
	scalar  uint64
	content []byte
}

func (w *wireReader) next() bool {
	if len(w.rest) == 0 || w.err != nil {
		return false
	}
	var n int
	if tag := w.rest[0]; tag >= 1<<3 && tag < 0x80 {
		w.field, w.kind, n = protowire.Number(tag>>3), protowire.Type(tag&7), 1
	} else if w.field, w.kind, n = protowire.ConsumeTag(w.rest); n < 0 {
		return w.broken(n)
	}
	value := w.rest[n:]
	switch w.kind {
	case protowire.Fixed64Type:
		w.scalar, n = protowire.ConsumeFixed64(value)
	case protowire.VarintType:
		w.scalar, n = protowire.ConsumeVarint(value)
	case protowire.BytesType:
		if length, size := shortLength(value); size > 0 && size+length <= len(value) {
			w.content, w.rest = value[size:size+length], value[size+length:]
			return true
		}
		w.content, n = protowire.ConsumeBytes(value)
	default:
		n = protowire.ConsumeFieldValue(w.field, w.kind, value)
	}
	if n < 0 {
		return w.broken(n)
	}
	w.rest = value[n:]
	return true
}

// skipShort passes over the next fields for as long as they are short messages with one number.
func (w *wireReader) skipShort(field protowire.Number) {
	tag, rest := byte(protowire.EncodeTag(field, protowire.BytesType)), w.rest
	for len(rest) > 1 && rest[0] == tag && int(rest[1]) <= min(0x7f, len(rest)-2) {
		rest = rest[2+int(rest[1]):]
	}
	w.rest = rest
}

// shortLength reads a length of one or two bytes, as nearly all are. Its size is 0 for any other.
func shortLength(b []byte) (length, size int) {
	switch {
	case len(b) > 0 && b[0] < 0x80:
		return int(b[0]), 1
	case len(b) > 1 && b[1] < 0x80:
		return int(b[0]&0x7f) | int(b[1])<<7, 2
	}
	return 0, 0
}

func (w *wireReader) broken(code int) bool {
	w.fail(fmt.Errorf("not Protocol Buffers: %w", protowire.ParseError(code)))
	return false
}

func (w *wireReader) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *wireReader) is(kind protowire.Type) bool {
	if w.kind != kind {
		w.failKind()
	}
	return w.kind == kind
}

func (w *wireReader) failKind() {
	w.fail(fmt.Errorf("field %d is of the wrong type: see coastpic.proto", w.field))
}

func (w *wireReader) integer() int64 {
	w.is(protowire.VarintType)
	return int64(w.scalar)
}

func (w *wireReader) unsigned(name string) uint32 {
	if w.is(protowire.VarintType) && w.scalar > math.MaxUint32 {
		w.fail(errNotUnsigned(name))
	}
	return uint32(w.scalar)
}

func (w *wireReader) double() float64 {
	w.is(protowire.Fixed64Type)
	return math.Float64frombits(w.scalar)
}

func (w *wireReader) bytes() []byte {
	if !w.is(protowire.BytesType) {
		return nil
	}
	return w.content
}

func (w *wireReader) text(from *arena, name string) string {
	text, err := from.text(w.bytes(), name)
	w.fail(err)
	return text
}

// doubles reads a repeated field, packed or not, of which count numbers came before. It returns the
// new count, which includes any that did not fit.
func (w *wireReader) doubles(into []float64, count int) int {
	if w.kind == protowire.Fixed64Type {
		if count < len(into) {
			into[count] = w.double()
		}
		return count + 1
	}
	packed := w.bytes()
	if len(packed)%8 != 0 {
		w.failKind()
	}
	for ; len(packed) >= 8; packed, count = packed[8:], count+1 {
		if count < len(into) {
			into[count] = math.Float64frombits(binary.LittleEndian.Uint64(packed))
		}
	}
	return count
}

// countField says how often a field occurs, so that its list is allocated once.
func countField(message []byte, field protowire.Number) (count int) {
	for w := (wireReader{rest: message}); w.next(); {
		if w.field == field {
			count++
		}
	}
	return count
}
