package tracking_test

import (
	"math"
	"testing"
)

func TestATransponderAtRestStaysSharpBetweenMessages(t *testing.T) {
	s, moored := newSea(t), ship{mmsi: mmsi1, sigma: 5, sigmaMps: 0.03}
	s.steadily(1, receiver, moored)
	s.run(170, nil)
	if sigmaM := math.Sqrt(s.trackOf(moored).Cov[0] - s.trackOf(moored).Extent[0]); sigmaM > 20 {
		t.Errorf("after 170 s its sigma is %.0f m", sigmaM)
	}
}

func TestAReceiverThatReportsEverySecondIsHeldToThat(t *testing.T) {
	s := newSea(t)
	s.steadily(20, receiver, ship{mmsi: mmsi1})
	s.steadily(12, receiver, ship{label: "2", e: 3000, mmsi: mmsi1 + 1})
	s.wantTracks(1)
}

func TestAnOldReportIsVaguerAcrossItsCourseThanAlongIt(t *testing.T) {
	s, v := newSea(t), ship{ve: 10, mmsi: mmsi1}
	s.steadily(1, receiver, v)
	s.run(20, nil)
	if cov := new(s.trackOf(v)).WithoutExtent().Cov; cov[4] < 3*cov[0] {
		t.Errorf("the covariance is %v", cov)
	}
}
