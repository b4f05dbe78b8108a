package tracking_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

// The radar is back too, and has the ship on its course, under its old label.
func TestABroadcastThatTurnsFalseInAnOutageIsDisputedOnceARadarBeliesIt(t *testing.T) {
	known.Bug(t, "T-50")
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
