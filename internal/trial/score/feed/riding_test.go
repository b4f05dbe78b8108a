package feed

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/score"
)

// A false fix lies on a moored dark boat from its first message, so it passes for that boat's.
func TestAFalseFixOnAnotherDarkVesselLeavesThePictureConsistent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-8")
	wantPromiseFive(t, "extends: patchy-spoofers\n", 604)
}

func TestLiesLeaveThePictureConsistentByTheStrictExcuse(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-49")
	for _, revision := range revisionsOf(t, "extends: patchy-spoofers\n", 605) {
		if tracks := &revision.Strata[score.Strict].Tracks; tracks.PositionANEES() > 1 || tracks.Gross > 0 {
			t.Errorf("%s: ANEES %.2f, %d gross errors", revision.Name, tracks.PositionANEES(), tracks.Gross)
		}
	}
}
