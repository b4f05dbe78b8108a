// Package recording reads and writes files of arrivals, pictures or acknowledgements, as streams.
//
// A file's name gives its form: JSON Lines, or length-delimited Protocol Buffers if it ends in .pb,
// and gzipped if .gz follows. Entries are decoded and encoded a few at a time on other cores, in order.
package recording

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
)

// maxEntryBytes bounds the memory that one line, or one damaged length, can take.
const maxEntryBytes = 128 << 20

const fileBufferBytes = 1 << 20

// BadEntryError says that one entry could not be used. The entries after it still can.
type BadEntryError struct {
	Path   string
	Number int // of the line, or of the binary message, from 1
	Err    error
}

func (e *BadEntryError) Error() string {
	noun := "line"
	if isBinary(e.Path) {
		noun = "message"
	}
	return fmt.Sprintf("%s: %s %d: %v", e.Path, noun, e.Number, e.Err)
}

func (e *BadEntryError) Unwrap() error { return e.Err }

func isGzipped(path string) bool { return strings.HasSuffix(path, ".gz") }

func isBinary(path string) bool { return strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".pb") }

// entriesInFlight is enough to keep the cores busy, and few enough to bound memory.
func entriesInFlight() int { return min(2*runtime.GOMAXPROCS(0), 16) }

var buffers = sync.Pool{New: func() any { return new([]byte) }}
