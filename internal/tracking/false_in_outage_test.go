package tracking_test

import (
	"testing"

	"coastpic/api"
)

// The radar is back too, and has the ship on its course, under its old label.
func TestABroadcastThatTurnsFalseInAnOutageIsDisputedOnceARadarBeliesIt(t *testing.T) {
	s, v := newSea(t), ship{ve: 10, sigma: 4, mmsi: mmsi1}
	report := func() {
		s.report(receiver, v)
		s.report(radarA, ship{ve: 10})
	}
	s.run(60, report)
	s.run(120, nil)
	v = v.movedNorth(843)
	for range 30 {
		s.run(1, report)
		for _, track := range s.tracks {
			if track.MMSI == mmsi1 && track.Flags&api.Disputed == 0 {
				t.Errorf("in second %d the broadcast's track has only the flags %v", s.nowS-1, track.Flags)
			}
		}
	}
}

// The radar has given the ship's label to a dark boat on its old course, and sees the ship under another.
func TestAShipThatStraysInAnOutageIsNotDisputedWhereARadarSeesIt(t *testing.T) {
	s, v := newSea(t), ship{ve: 10, sigma: 4, mmsi: mmsi1}
	s.run(60, func() {
		s.report(receiver, v)
		s.report(radarA, ship{ve: 10})
	})
	s.run(120, nil)
	v = v.movedNorth(400)
	for range 30 {
		s.run(1, func() {
			s.report(receiver, v)
			s.report(radarA, ship{ve: 10}, ship{label: "2", n: 400, ve: 10})
		})
		if track := s.trackOf(v); track.Flags&api.Disputed != 0 {
			t.Errorf("in second %d it is disputed", s.nowS-1)
		}
	}
}
