package tracking_test

import (
	"math"
	"testing"
)

func (s *sea) wantFinite() {
	s.Helper()
	for _, track := range s.tracks {
		if sum := track.Lat + track.Cov[0] + track.Extent[0] + track.BoundM; math.IsNaN(sum) || math.IsInf(sum, 0) {
			s.Fatalf("second %d has %+v", s.nowS-1, track)
		}
	}
}

func TestTwoTracksThatAllButCoincideStayFinite(t *testing.T) {
	for _, mmsi := range []uint32{0, mmsi1} {
		s := newSea(t)
		s.sites[0].Lon = seaLon
		creeping := ship{label: "1", ve: 1e-100, mmsi: mmsi}
		s.steadily(1, receiver, creeping)
		s.steadily(1, receiver, ship{label: "2", n: -6, vn: 3, sigma: 3, sigmaMps: 1})
		for range 30 {
			s.steadily(1, receiver, creeping)
			s.wantFinite()
		}
		s.trackOf(ship{})
	}
}

func TestAnAbsurdLeastSigmaStopsNoStep(t *testing.T) {
	for _, sigmaM := range []float64{3.4e38, 1e308} {
		s, ships := newSea(t), shipsAbreast(8, 0)
		s.steadily(15, radars, ships...)
		s.sites[0].MinSigmaM = sigmaM
		s.steadily(30, radars, ships...)
		s.wantFinite()
		s.trackOf(ships[0])
	}
}
