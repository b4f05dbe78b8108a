//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for each line of the cache that some bytes lie in. It reads nothing, and cannot fault.
//
//go:noescape
func lines(first unsafe.Pointer, bytes uintptr)
