package tracking_test

import (
	"testing"

	"coastpic/api"
)

func TestABroadcastThatOnlyARadarRepeatsIsShownOnceAndUnconfirmed(t *testing.T) {
	s, repeated := newSea(t), ship{ve: 5, status: api.Some[uint8](15)}
	want := func(when string, sources int, flags api.Flags) {
		t.Helper()
		if track := s.trackOf(repeated); len(track.Sources) != sources || track.Flags&(api.Unconfirmed|api.Dark) != flags || flags != 0 && track.Witnesses > 1 {
			t.Errorf("%s it is %+v", when, track)
		}
	}
	s.steadily(30, radarB, repeated)
	want("only repeated,", 1, api.Unconfirmed)
	heard := func() {
		s.report(radarB, repeated)
		s.report(receiver, ship{ve: 5, sigma: 4, mmsi: mmsi1})
	}
	s.run(30, heard)
	want("heard too,", 2, api.Unconfirmed)
	s.run(30, func() {
		heard()
		s.report(radarA, ship{ve: 5})
	})
	want("seen too,", 3, 0)
}
