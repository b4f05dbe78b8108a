package compact

import "math/bits"

// bitWriter appends bits, the highest first.
type bitWriter struct {
	bytes   []byte
	pending uint64
	count   int // of the bits pending: under 8
}

func (w *bitWriter) write(value uint64, width int) {
	w.pending, w.count = w.pending<<width|value, w.count+width
	for w.count >= 8 {
		w.count -= 8
		w.bytes = append(w.bytes, byte(w.pending>>w.count))
	}
}

// finish fills the last byte with zeros.
func (w *bitWriter) finish() []byte {
	w.write(0, (8-w.count)%8)
	return w.bytes
}

// bitReader reads what a bitWriter wrote. Past the end it gives zeros, and is spoiled.
type bitReader struct {
	bytes   []byte
	pending uint64
	count   int
	spoiled bool
}

func (r *bitReader) read(width int) uint64 {
	for ; r.count < width; r.count += 8 {
		if r.spoiled = r.spoiled || len(r.bytes) == 0; r.spoiled {
			return 0
		}
		r.pending, r.bytes = r.pending<<8|uint64(r.bytes[0]), r.bytes[1:]
	}
	r.count -= width
	return r.pending >> r.count & (1<<width - 1)
}

// series codes numbers of one kind in the exponential Golomb code whose order suits the last few.
// It holds about 16 times their mean length in bits.
type series int

func (s *series) order() int { return int(*s) >> 4 }

func (s *series) learn(folded uint64) { *s += series(2*bits.Len64(folded)) - (*s+4)>>3 }

func (s *series) write(w *bitWriter, number int32) {
	folded := uint64(uint32(number<<1 ^ number>>31))
	code := folded + 1<<s.order()
	w.write(0, bits.Len64(code)-1-s.order())
	w.write(code, bits.Len64(code))
	s.learn(folded)
}

func (s *series) read(r *bitReader) int32 {
	width := s.order()
	for r.read(1) == 0 {
		if width++; width > 32 {
			r.spoiled = true
			return 0
		}
	}
	folded := uint32(1<<width + r.read(width) - 1<<s.order())
	s.learn(uint64(folded))
	return int32(folded>>1) ^ -int32(folded&1)
}
