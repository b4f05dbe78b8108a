package tracking_test

import "testing"

// varianceOfPair has radar a report a vague track, and some others a sharp one 300 m from it, which make one vessel.
// All of them see a neighbour. It returns that vessel's variance to the east.
func varianceOfPair(t *testing.T, seconds int, neighbour ship, sharpSites ...string) float64 {
	s, sharp, vague := newSea(t), ship{label: "x"}, ship{label: "x", e: 300, n: -200, sigma: 200}
	s.run(seconds, func() {
		s.report(radarA, vague, neighbour)
		s.report(sharpSites, sharp, neighbour)
	})
	s.wantTracks(2)
	return s.trackOf(sharp).Cov[0]
}

func TestANewGroupInACrowdMayBeACrossing(t *testing.T) {
	near, far := ship{label: "n", e: 300, n: 400, mmsi: mmsi1}, ship{label: "n", e: 5000, mmsi: mmsi1}
	if got := varianceOfPair(t, 1, near, "b"); got < 75*75 {
		t.Errorf("in a crowd the variance is %v, which does not reach the vague track", got)
	}
	if got := varianceOfPair(t, 1, far, "b"); got > 20*20 {
		t.Errorf("with no other vessel near, the variance is %v", got)
	}
	if got := varianceOfPair(t, 20, near, "b", "c"); got > 20*20 {
		t.Errorf("once it has lasted and all see it, the variance is %v", got)
	}
}

func TestAGroupThatOtherSitesDoNotSeeMayBeACrossing(t *testing.T) {
	s, sharp, vague := newSea(t), ship{label: "x", n: 250}, ship{label: "x", e: 300, n: 50, sigma: 200}
	s.run(90, func() {
		s.report(radarA, append(traffic(), vague)...)
		s.report(radarB, append(traffic(), sharp)...)
		s.report(radarC, traffic()...)
	})
	if got := s.trackOf(sharp).Cov[0]; got < 30*30 {
		t.Errorf("the variance is %v", got)
	}
}
