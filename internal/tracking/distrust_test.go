package tracking_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"coastpic/api"
)

func TestALeapOutlastsASilenceOfAnyLength(t *testing.T) {
	for _, silentS := range []int{20, 60, 120, 500, 3000} {
		for _, label := range []string{"", "new"} {
			s, v := newSea(t), ship{ve: 1 + 4*float64(min(1, 500/silentS)), sigma: 4, mmsi: mmsi1}
			s.steadily(30, receiver, v)
			s.steadily(30, receiver, v.movedNorth(1000))
			s.run(silentS, nil)
			for range 30 {
				s.steadily(1, receiver, v.movedNorth(1000).called(label))
				if s.shows(v.movedNorth(1000)) {
					s.wantDoubted(v)
				}
			}
			s.wantDoubted(v)
			s.steadily(40, receiver, v.called(label))
			if track := s.trackOf(v); track.Flags&api.Disputed != 0 {
				t.Errorf("after %d s of silence and a leap back, the track is %+v", silentS, track)
			}
		}
	}
}

func TestALeapOutlastsNewRules(t *testing.T) {
	s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
	s.steadily(30, receiver, v)
	s.steadily(30, receiver, v.movedNorth(1000))
	must(0, json.Unmarshal(must(json.Marshal(s.final.Lessons(s.sites))), &s.lessons))
	s.live, s.final = nil, nil
	s.steadily(60, receiver, v.movedNorth(1000))
	s.wantDoubted(v)
}

func TestAFarNamesakeTakesUpNoDoubtAfterASilence(t *testing.T) {
	s, v := newSea(t), ship{ve: 5, sigma: 4, mmsi: mmsi1}
	s.steadily(30, receiver, v)
	s.steadily(30, receiver, v.movedNorth(1000))
	s.run(120, nil)
	s.steadily(30, receiver, v.movedNorth(20_000))
	if track := s.trackOf(v.movedNorth(20_000)); track.Flags&api.Disputed != 0 {
		t.Errorf("the namesake is %+v", track)
	}
}

// The receiver works on, and goes on hearing an honest ship with the same MMSI.
func TestALeapOutlastsTheSilenceOfOneSender(t *testing.T) {
	for _, mmsi := range []uint32{mmsi1, mmsi1 + 1} {
		for _, silentS := range []int{8, 14, 20, 28, 120, 900} {
			s, v := newSea(t), ship{label: "liar", ve: 2, sigma: 4, mmsi: mmsi1}
			honest := ship{label: "honest", n: -17_000, ve: 2, sigma: 4, mmsi: mmsi}
			s.steadily(30, receiver, v, honest)
			s.steadily(30, receiver, v.movedNorth(1000), honest)
			s.steadily(silentS, receiver, honest)
			s.steadily(30, receiver, v.movedNorth(1000), honest)
			if !s.covers(s.trackOf(v.movedNorth(1000)), v) || bareSigmaM(s.trackOf(honest)) > 50 {
				t.Errorf("after %d s, beside MMSI %d, the tracks are %+v", silentS, mmsi, s.tracks)
			}
		}
	}
}

// Satellite spoofing of a whole sea makes every broadcast leap.
func TestThousandsOfLeapsAreAllRemembered(t *testing.T) {
	s, ships := newSea(t), make([]ship, 5000)
	for _, offM := range []float64{0, 400} {
		for k := range ships {
			ships[k] = ship{label: fmt.Sprint(k), e: float64(k % 70 * 1000), n: float64(k/70*1000) + offM, ve: 5, sigma: 4, mmsi: mmsi1 + uint32(k)}
		}
		s.steadily(4, receiver, ships...)
	}
	if count := len(s.live.Leaps()); count != len(ships) {
		t.Errorf("%d leaps of %d are remembered", count, len(ships))
	}
}
