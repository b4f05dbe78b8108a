package tracking_test

import "testing"

// varianceOfPair has radar a report a vague track, and some others a sharp one 300 m from it, which make one vessel.
// All of them see a neighbour. It returns that vessel's variance to the east.
func varianceOfPair(t *testing.T, seconds int, neighbour ship, sharpSites ...string) float64 {
	s, sharp, vague := newSea(t), ship{label: "x"}, ship{label: "x", e: 300, n: -200, sigma: 200}
	s.run(seconds, func() {
		s.report(radarA, vague, neighbour)
		s.report(sharpSites, sharp, neighbour)
		s.report(receiver, neighbour)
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

// leftOverOf has radars a and b report a pair of tracks north of the traffic, which all sites see, and c report some ships.
func leftOverOf(t *testing.T, pair ship, byC ...ship) *sea {
	s := newSea(t)
	s.steadily(40, radars, traffic()...)
	s.run(60, func() {
		s.report([]string{"a", "b"}, append(traffic(), pair)...)
		s.report(radarC, append(traffic(), byC...)...)
	})
	return s
}

func TestAVagueGroupBesideABetterOneIsLeftOverUnlessAllSeeIt(t *testing.T) {
	beside, away := ship{label: "x", e: 600, n: 610, sigma: 60}, ship{label: "x", e: 600, n: 1500, sigma: 60}
	leftOverOf(t, away).wantTracks(len(traffic()) + 1)
	leftOverOf(t, beside, beside).wantTracks(len(traffic()) + 1)
	if got := leftOverOf(t, beside).trackOf(beside); got.Existence > 0.9 || got.Cov[0] < 1.1*leftOverOf(t, away).trackOf(away).Cov[0] {
		t.Errorf("the track is %+v", got)
	}
}
