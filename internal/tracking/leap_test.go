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
		if track := s.trackOf(v); track.Flags&api.Disputed != 0 || bareSigmaM(track) > 20 {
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

func TestOneStrayFixLeavesNoDoubtBehind(t *testing.T) {
	for _, byM := range []float64{120, 200, 600} {
		for _, sigma := range []float64{4, 10} {
			s, v := newSea(t), ship{ve: 5, sigma: sigma, sigmaMps: sigma / 20, mmsi: mmsi1}
			s.steadily(30, receiver, v)
			s.steadily(1, receiver, v.movedNorth(byM))
			s.steadily(20, receiver, v)
			if track := s.trackOf(v); track.Flags&api.Disputed != 0 || bareSigmaM(track) > 2*sigma {
				t.Errorf("20 s after one fix strayed by %v m, the track is %+v", byM, track)
			}
		}
	}
}

// The first fix is 600 m out, or a namesake's. Ten minutes of fixes then agree with each other.
func TestAStrayFirstFixIsForgottenInTheEnd(t *testing.T) {
	s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
	s.steadily(1, receiver, v.movedNorth(600))
	s.steadily(600, receiver, v)
	if track := s.trackOf(v); track.Flags&api.Disputed != 0 {
		t.Errorf("it is still disputed, with a sigma of %.0f m", sigmaM(track))
	}
}

// The second receiver hears only the last true fix.
func TestALeapFromAProvenPlaceCannotBeWaitedOut(t *testing.T) {
	s, v, both := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}, []string{"ais", "ais2"}
	s.steadily(5, receiver, v)
	s.steadily(1, both, v)
	s.steadily(600, both, v.movedNorth(600))
	s.wantFlags(v.movedNorth(600), api.Disputed)
}

func TestALeapInAShortSilenceIsDoubtedAndATurnIsNot(t *testing.T) {
	for _, silentS := range []int{8, 14, 20, 40, 100} {
		for _, lies := range []bool{true, false} {
			s, v, other := newSea(t), ship{label: "1", ve: 5, sigma: 4, mmsi: mmsi1}, ship{label: "2", n: -9000, sigma: 4, mmsi: mmsi1 + 1}
			s.steadily(30, receiver, v, other)
			s.steadily(silentS, receiver, other)
			back := v.movedNorth(2000)
			if !lies { // it turned about as it fell silent
				back = v
				back.e, back.ve = 2*30*v.ve, -v.ve
			}
			s.steadily(30, receiver, back, other)
			if track := s.trackOf(back); lies && !s.covers(track, v) || !lies && track.Flags&api.Disputed != 0 {
				t.Errorf("after %d s of silence, if it lies (%v), the track is %+v", silentS, lies, track)
			}
		}
	}
}

func TestAShortSilenceLeavesNoDoubtOnALeapThatItUndoesOrOnNamesakes(t *testing.T) {
	for _, c := range [][2]int{{30, 20}, {30, 45}, {30, 100}, {1, 20}, {1, 45}, {1, 100}} {
		liesS, silentS := c[0], c[1]
		s, v, other := newSea(t), ship{label: "1", ve: 5, sigma: 4, mmsi: mmsi1}, ship{label: "2", n: -19_000, sigma: 4, mmsi: mmsi1 + 1}
		twins := []ship{{label: "3", n: 9000, ve: 5, sigma: 4, mmsi: mmsi1 + 2}, {label: "4", n: 15_000, ve: 5, sigma: 4, mmsi: mmsi1 + 2}}
		s.steadily(30, receiver, v, other, twins[0], twins[1])
		s.steadily(liesS, receiver, v.movedNorth(2000), other, twins[0], twins[1])
		s.steadily(silentS, receiver, other)
		s.steadily(60, receiver, v, other, twins[0], twins[1])
		for _, honest := range append(twins, v) {
			if track := s.trackOf(honest); track.Flags&api.Disputed != 0 {
				t.Errorf("after %d s of silence, ship %s is %+v", silentS, honest.label, track)
			}
		}
	}
}

// Its status still says moored, so it sends every three minutes. The receiver repeats its last fix meanwhile.
func TestAShipThatCastsOffBetweenTwoSlowFixesHasNotLeapt(t *testing.T) {
	for byM, leapt := range map[float64]bool{150: false, 900: true} {
		s, v := newSea(t), ship{sigma: 4, mmsi: mmsi1, seenS: 1}
		s.steadily(180, receiver, v)
		v.seenS = s.nowS
		s.steadily(20, receiver, v.movedNorth(byM))
		if len(s.tracks) != 1 || s.tracks[0].Flags&api.Disputed != 0 != leapt {
			t.Errorf("after %v m in three minutes, the tracks are %+v", byM, s.tracks)
		}
	}
}

func TestAReceiverThatHeardOnlyTheLastStepDoesNotShortenALeap(t *testing.T) {
	for _, sites := range [][]string{{"ais", "ais2"}, {"ais2", "ais"}} {
		s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
		s.steadily(30, sites[:1], v)
		s.steadily(10, sites[:1], v.movedNorth(1000))
		s.run(5, func() { s.report(sites[:1], v.movedNorth(1000)); s.report(sites[1:], v.movedNorth(1300)) })
		s.steadily(20, sites, v.movedNorth(1500))
		s.wantNamesTrue(mmsi1, v)
	}
}

func TestALeapFromAnotherReceiversFixLapsesOnlyIfThatWasTheFirst(t *testing.T) {
	for fixes, stands := range map[int]bool{1: false, 20: true} {
		s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
		s.steadily(fixes, []string{"ais2"}, v.movedNorth(3000))
		s.steadily(400, []string{"ais"}, v)
		if len(s.tracks) != 1 || s.tracks[0].Flags&api.Disputed != 0 != stands {
			t.Errorf("after %d fixes elsewhere, the tracks are %+v", fixes, s.tracks)
		}
	}
}
