package doubt

import (
	"reflect"
	"slices"
	"unsafe"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/state"
)

// Accepted reports can be odd enough for some formula to give 0/0. A NaN would last for ever in a slow mean, spread to the audit,
// and leave a picture that is no JSON. So none is kept in a vessel, and none is drawn.

// ClearNonFinite starts afresh each of the vessels' figures that is not finite.
func ClearNonFinite(vessels []state.Vessel) {
	parallel.Ranges(len(vessels), 512, func(first, end int) {
		c := codec.Codec{Clearing: true}
		for g := first; g < end; g++ {
			if !isFinite(&vessels[g]) {
				vessels[g].Code(&c)
			}
		}
	})
}

// vesselFloats are the offsets of a vessel's float64 fields.
var vesselFloats = appendFloats(nil, reflect.TypeFor[state.Vessel](), 0)

func appendFloats(offsets []uintptr, of reflect.Type, at uintptr) []uintptr {
	switch of.Kind() {
	case reflect.Float64:
		return append(offsets, at)
	case reflect.Struct:
		for field := range of.Fields() {
			offsets = appendFloats(offsets, field.Type, at+field.Offset)
		}
	case reflect.Array:
		for k := range uintptr(of.Len()) {
			offsets = appendFloats(offsets, of.Elem(), at+k*of.Elem().Size())
		}
	}
	return offsets
}

// isFinite reports whether all a vessel's figures are. That takes a fifth of the time that the codec does.
func isFinite(v *state.Vessel) bool {
	for _, offset := range vesselFloats {
		if !portable.IsFinite(*(*float64)(unsafe.Add(unsafe.Pointer(v), offset))) {
			return false
		}
	}
	return !slices.ContainsFunc(v.MaybeWas, func(c state.Candidate) bool { return !portable.IsFinite(c.Odds) })
}
