package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

// wantDoubted checks that some track is disputed, and has a ship within its ellipse; and that no other claims its MMSI.
func (s *sea) wantDoubted(v ship) {
	s.Helper()
	bearers := slices.DeleteFunc(slices.Clone(s.tracks), func(t api.Track) bool { return t.MMSI != v.mmsi })
	if len(bearers) != 1 || bearers[0].Flags&api.Disputed == 0 || !s.covers(bearers[0], v) {
		s.Errorf("in second %d the tracks are %+v", s.nowS-1, bearers)
	}
}

func (v ship) movedNorth(byM float64) ship {
	v.n += byM
	return v
}

func TestALeapOfAnySizeIsDoubtedUntilItIsUndone(t *testing.T) {
	for _, byM := range []float64{300, 1500, 8000, 60_000} {
		s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
		s.steadily(30, receiver, v)
		s.steadily(200, receiver, v.movedNorth(byM))
		s.wantDoubted(v)
		s.steadily(40, receiver, v)
		if track := s.trackOf(v); track.Flags&api.Disputed != 0 || sigmaM(track) > 20 {
			t.Errorf("after a leap of %v m and back, the track is %+v", byM, track)
		}
	}
}

func TestALeapOutlastsTheReceiverThatHeardIt(t *testing.T) {
	s, v, other := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}, []string{"ais2"}
	s.steadily(30, receiver, v)
	s.steadily(10, receiver, v.movedNorth(800))
	s.steadily(10, slices.Concat(receiver, other), v.movedNorth(800))
	s.steadily(100, other, v.movedNorth(800))
	s.wantDoubted(v)
	s.steadily(10, other, v)
	if track := s.trackOf(v); track.Flags&api.Disputed != 0 {
		t.Errorf("after the leap back, the track is %+v", track)
	}
}

func TestALeapOntoItsOwnEchoIsBelievedInTheEnd(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(30, receiver, v.movedNorth(5000).sending(mmsi1))
	s.run(90, func() {
		s.report(radars, v)
		s.report(receiver, v.sending(mmsi1))
	})
	s.wantFlags(v, 0)
}

func TestOneStuckTrackAmongMovingOnesIsWidened(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(6, 0)
	s.steadily(30, radarA, ships...)
	s.run(60, func() {
		s.report(radarA, ships[1:]...)
		s.hungAt(30, ships[:1])
	})
	if s.wantTracks(6); s.aneesOf(ships) > 1 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

// The errors never change, so they make no slip, and only the other radars show them.
func TestASteadyFaultThatComesBackIsNotTrustedMeanwhile(t *testing.T) {
	s := newSurvey(t, 40)
	honest := func(k int, v *ship) {
		s.understateSteadily(k, v)
		v.sigma = 10
	}
	s.watch(40, "a", s.understateSteadily, "b", "c")
	s.watch(60, "a", honest, "b", "c")
	s.wantTrusted("a")
	if s.watch(2, "a", s.understateSteadily, "b", "c"); s.aneesOf(s.fleet) > 1 {
		t.Errorf("as the fault comes back, the ANEES is %.1f", s.aneesOf(s.fleet))
	}
}

func TestANewMemoryStartsWithTheLessonsOfTheOld(t *testing.T) {
	for name, alter := range map[string]func(*survey, int, *ship){
		"errors that slip": func(_ *survey, k int, v *ship) { understate(k, v) },
		"steady errors":    (*survey).understateSteadily,
		"a late clock":     func(_ *survey, _ int, v *ship) { v.e, v.n, v.sigma = v.e-6*v.ve, v.n-6*v.vn, 9 },
	} {
		s := newSurvey(t, 40)
		wrong := func(k int, v *ship) { alter(s, k, v) }
		s.watch(40, "a", wrong, "b", "c")
		s.lessons, s.live, s.final = s.final.Lessons(s.sites), nil, nil
		for range 25 {
			if s.watch(1, "a", wrong, "b", "c"); s.aneesOf(s.fleet) > 1 {
				t.Fatalf("with %s, the ANEES in second %d is %.1f", name, s.nowS-1, s.aneesOf(s.fleet))
			}
		}
	}
}
