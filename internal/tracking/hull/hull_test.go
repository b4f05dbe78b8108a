package hull

import (
	"testing"

	"coastpic/api"
)

// Its echoes wander over the whole of it, so to take it for 127 m would be overconfident.
func TestAHullThatMayBeLongerIsAsLongAsItsBeamSuggests(t *testing.T) {
	if h := Stated(&api.Particulars{LengthM: api.OpenEndedLengthM, BeamM: 50}, Axis{}); h.LengthM < 300 {
		t.Errorf("a ship of 50 m in the beam is taken to be %v m long", h.LengthM)
	}
}
