package feed

import (
	"testing"

	"coastpic/internal/known"
)

// A false fix lies on a moored dark boat from its first message, so it passes for that boat's.
func TestAFalseFixOnAnotherDarkVesselLeavesThePictureConsistent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-8")
	wantPromiseFive(t, "extends: patchy-spoofers\n", 604)
}
