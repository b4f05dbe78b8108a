package tracking

import "testing"

// The signs are those of the random coasts with these seeds.
func TestManyVesselsThatAreAllSeenPoorlyDoNotRuleHullsOut(t *testing.T) {
	for name, c := range map[string]struct {
		signs
		assumed float64
	}{
		"11610: a loop blends all the radars' echoes": {signs{unstated: 416, long: 2.3, lengthwise: 15.6, watched: 1026, inLine: 177}, 1},
		"11751: there are only two cameras":           {signs{unstated: 126, long: 0.9, lengthwise: 3.8, watched: 538, inLine: 106}, 1},
		"11631: a camera errs across the lanes":       {signs{unstated: 12.5, long: 0.3, lengthwise: -8.8, watched: 764, inLine: 134}, 1},
		"11524: points in full harbours":              {signs{unstated: 558, long: 2.6, lengthwise: -8.7, watched: 1394, inLine: 159}, 0},
	} {
		if got := (solidity{signs: c.signs}).assumed(); got != c.assumed {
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
		s := solidity{excess: c.excess, ships: c.ships, pastProof: 0.95}
		if s.pastProof = s.proofNow(); (s.share() > 0.9) != c.stands || !c.stands && s.share() != 0 {
			t.Errorf("with an excess of %g from %g looks, hulls have a share of %.2f", c.excess, c.ships, s.share())
		}
	}
}
