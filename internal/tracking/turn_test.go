package tracking_test

import (
	"math"
	"testing"

	"coastpic/api"
)

// turning returns a craft as it is now, which sails east until second 20, turns north in 10 s, and sails on.
func (s *sea) turning(speed float64) ship {
	const rate = math.Pi / 20
	t := float64(s.nowS)
	north, east := math.Sincos(rate * max(0, min(10, t-20)))
	e, n := speed*(min(t, 20)+north/rate), speed*((1-east)/rate+max(0, t-30))
	return ship{e: e - speed*east*t, n: n - speed*north*t, ve: speed * east, vn: speed * north, sigmaMps: 0.7}
}

func TestAnOldFixStaysWithACraftThatRadarsSeeTurn(t *testing.T) {
	s, craft := newSea(t), ship{}
	for s.nowS < 50 {
		s.run(1, func() {
			craft = s.turning(10)
			if s.report(radars, craft); s.nowS%18 == 1 && s.nowS < 20 {
				s.report(receiver, ship{ve: 10, sigma: 4, mmsi: mmsi1})
			}
		})
		if s.wantTracks(1); s.offM(s.tracks[0], craft) > 12 || s.tracks[0].Flags != 0 {
			t.Fatalf("in second %d the track is %+v", s.nowS-1, s.tracks[0])
		}
	}
}

func TestAMooredFixDoesNotSailOffWithItsNeighboursEchoes(t *testing.T) {
	s, moored := newSea(t), ship{sigma: 4, mmsi: mmsi1}
	s.report(receiver, moored)
	s.run(50, func() {
		t, way := float64(s.nowS), max(0, float64(s.nowS-20))
		s.report(radars, ship{e: 0.15*way*way - 0.3*way*t, ve: 0.3 * way})
	})
	if s.wantTracks(2); s.trackOf(moored).MMSI != mmsi1 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

func TestAFastCraftMayHaveTurnedSinceItsOnlyFix(t *testing.T) {
	s, v := newSea(t), ship{ve: 15, mmsi: mmsi1}
	s.steadily(1, receiver, v)
	s.run(20, nil)
	if cov := s.trackOf(v).Cov; cov[0] < 80*80 {
		t.Errorf("the covariance is %v", cov)
	}
}

func TestAFixTooOldToPointAtAnyoneGivesNoStrangerItsMMSI(t *testing.T) {
	s, stranger := newSea(t), ship{n: 300, ve: 15}
	s.steadily(1, receiver, ship{ve: 15, mmsi: mmsi1})
	s.steadily(50, radars, stranger)
	if got := s.trackOf(stranger); got.MMSI != 0 {
		t.Errorf("the stranger is %+v", got)
	}
}

// The receiver reckons each fix on, and does not say when it was made.
func TestAVesselIsDarkOnlyOnceItsFixesStop(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	scans := func() {
		s.report(radars, v)
		s.report(receiver, ship{ve: 5, mmsi: mmsi1, sigma: 4 + float64(s.nowS-min(275, s.nowS/55*55))/4})
	}
	for range 330 {
		s.run(1, scans)
		s.wantFlags(v, 0)
	}
	s.run(40, scans)
	s.wantFlags(v, api.Dark)
}

func TestAShipThatSwitchesOffUnderRadarKeepsItsName(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.run(20, func() {
		s.report(radars, v)
		s.report(receiver, ship{ve: 5, sigma: 4, mmsi: mmsi1, particulars: &api.Particulars{Name: "ALBA"}})
	})
	s.run(300, func() {
		s.report(radars, v)
		s.report(receiver)
	})
	s.wantFlags(v, api.Dark)
	if got := s.trackOf(v); got.MMSI != mmsi1 || got.Particulars == nil || got.Particulars.Name != "ALBA" {
		t.Errorf("after five minutes it has the MMSI %d and the particulars %+v", got.MMSI, got.Particulars)
	}
}

func TestAReceiverThatMissedTheNewestFixDisputesNothing(t *testing.T) {
	s, before := newSea(t), ship{ve: 3, sigma: 3, mmsi: mmsi1}
	s.steadily(20, []string{"ais2", "ais"}, before)
	before.seenS = 20
	after := ship{n: 90, ve: 3, sigma: 5, mmsi: mmsi1}
	s.run(10, func() {
		s.report(receiver, after)
		s.report([]string{"ais2"}, before)
	})
	s.wantTracks(1)
	s.wantFlags(after, 0)
}
