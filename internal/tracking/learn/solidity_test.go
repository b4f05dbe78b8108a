package learn

import (
	"testing"

	"coastpic/internal/tracking/state"
)

// The signs are those of the random coasts with these seeds.
func TestManyVesselsThatAreAllSeenPoorlyDoNotRuleHullsOut(t *testing.T) {
	for name, c := range map[string]struct {
		state.Signs
		assumed float64
	}{
		"11610: a loop blends all the radars' echoes": {state.Signs{Unstated: 416, Long: 2.3, Lengthwise: 15.6, Watched: 1026, InLine: 177}, 1},
		"11751: there are only two cameras":           {state.Signs{Unstated: 126, Long: 0.9, Lengthwise: 3.8, Watched: 538, InLine: 106}, 1},
		"11631: a camera errs across the lanes":       {state.Signs{Unstated: 12.5, Long: 0.3, Lengthwise: -8.8, Watched: 764, InLine: 134}, 1},
		"11524: points in full harbours":              {state.Signs{Unstated: 558, Long: 2.6, Lengthwise: -8.7, Watched: 1394, InLine: 159}, 0},
	} {
		if got := (state.Solidity{Signs: c.Signs}).Assumed(); got != c.assumed {
			t.Errorf("%s: hulls are assumed by %.2f", name, got)
		}
	}
}

// The first case is a twentieth of the ocean, whose ships are points, 16 s after some mixed-up neighbours had proven hulls.
func TestOnlyManyShipsOverturnAProofOfHulls(t *testing.T) {
	for _, c := range []struct {
		excess, ships float64
		stands        bool
	}{{-45, 290, false}, {-9, 30, true}, {20, 290, true}} {
		s := state.Solidity{Excess: c.excess, Ships: c.ships, PastProof: 0.95}
		if s.PastProof = proofNow(s); (s.Share() > 0.9) != c.stands || !c.stands && s.Share() != 0 {
			t.Errorf("with an excess of %g from %g looks, hulls have a share of %.2f", c.excess, c.ships, s.Share())
		}
	}
}
