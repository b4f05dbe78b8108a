// Package prefetch asks the processor for memory that is about to be needed. It changes no result.
//
// Reports arrive site by site and are fused vessel by vessel, so somewhere each must cross from one order to the other, in
// tens of megabytes that no cache holds. Asked for a little ahead, they come while the arithmetic goes on.
package prefetch

import "unsafe"

// Value starts to bring what a pointer points at into the cache. The pointer may be nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Part is Value for the bytes between two offsets. To take a field's address instead would wait for the value, since Go checks a
// pointer for nil by reading through it.
func Part[T any](p *T, first, end uintptr) { lines(unsafe.Add(unsafe.Pointer(p), first), end-first) }

// Head is Value for as much of the start of a value as one line of the cache holds.
func Head[T any](p *T) { lines(unsafe.Pointer(p), 64) }

// Text is Value for the first letter of a string.
func Text(text string) {
	if text != "" {
		lines(unsafe.Pointer(unsafe.StringData(text)), 1)
	}
}

// Slice is Value for the items of a slice.
func Slice[T any](items []T) {
	if len(items) > 0 {
		lines(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}
