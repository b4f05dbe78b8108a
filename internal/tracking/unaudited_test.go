package tracking_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// wantInsideSomeTrack checks the ellipse of the newest step's track that is nearest to a ship, however far that is.
func (s *sea) wantInsideSomeTrack(v ship) api.Track {
	s.Helper()
	track := slices.MinFunc(s.tracks, func(a, b api.Track) int { return int(s.offM(a, v) - s.offM(b, v)) })
	if squaredSigmasOff(track, v, s.nowS-1) > 9.21 {
		s.Fatalf("in second %d the ship is %.0f m from %+v", s.nowS-1, s.offM(track, v), track)
	}
	return track
}

// Its tracker has restarted too, so its own past says nothing. No other radar sees the last ship.
func TestARadarWhoseRangeGoesWrongInAnOutageIsDoubtedFromItsFirstScan(t *testing.T) {
	for _, offsetM := range []float64{0, 120} {
		s, shared, lone := newSea(t), shipsAbreast(14, 0), ship{label: "lone", e: -3000, ve: 8}
		all, scale := append(slices.Clone(shared), lone), geo.ScaleAt(seaLat)
		s.run(60, func() {
			s.report([]string{"a", "b"}, shared...)
			s.report(radarC, all...)
		})
		s.run(20, nil)
		for range 20 {
			s.run(1, func() {
				var seen []ship
				for _, v := range all {
					east, north := v.e+v.ve*float64(s.nowS)-0.01*scale.EastM, v.n+0.1*scale.NorthM
					stretch := offsetM / math.Hypot(east, north)
					seen = append(seen, v.moved(stretch*east, stretch*north).called("new"+v.label))
				}
				s.report([]string{"a", "b"}, shared...)
				s.report(radarC, seen...)
			})
			s.wantInsideSomeTrack(lone)
		}
		if got := sigmaM(s.wantInsideSomeTrack(lone)); offsetM == 0 && got > 60 {
			t.Errorf("20 s after the outage, a sound radar's track has a sigma of %.0f m", got)
		}
	}
}

// 300 m aside after two minutes is also an honest turn of 14 degrees, so all that can be said is that nothing bears it out.
func TestABroadcastThatTurnsFalseInALongOutageIsNotVouchedFor(t *testing.T) {
	s, v := newSea(t), ship{ve: 10, sigma: 4, mmsi: mmsi1}
	s.run(60, func() {
		s.report(receiver, v)
		s.report(radarA, ship{ve: 10})
	})
	s.wantVouched(v, 2, false)
	s.run(120, nil)
	for range 30 {
		s.steadily(1, receiver, v.movedNorth(300))
		if track := s.wantVouched(v.movedNorth(300), 1, true); track.Flags&api.Unconfirmed == 0 {
			t.Fatalf("in second %d the track is %+v", s.nowS-1, track)
		}
	}
}
