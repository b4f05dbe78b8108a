package live_test

import (
	"flag"
	"testing"
)

// These tests cover expiry and floods; the gain was not measured. They are off since make test has no time or cores for them. Turn them on
// before a release, and after a change to limits or to tokens (journal/busy-machines.md).
var long = flag.Bool("long", false, "run the tests that take long, or that flood a node")

// A test that `make test` has no time for begins with one of these calls. make/long-tests finds it by that line.

// takesLong marks a test that waits on the clock for over half a minute. Ten such run at once.
func takesLong(t *testing.T) {
	t.Helper()
	if !*long {
		t.Skip("run make test-long, or give -long")
	}
}

// floods marks a test that depends on the rate of a flood, and so runs alone.
func floods(t *testing.T) {
	t.Helper()
	takesLong(t)
}

// floodsFourCores marks a flood that many cores would absorb. It runs alone, on four.
func floodsFourCores(t *testing.T) {
	t.Helper()
	takesLong(t)
}
