package tracking_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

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

// Site c states 3 m for 15 s, and then the truth, 30 m, for 15 s, over and over.
func TestAFaultThatComesAndGoesIsNotTrustedInBetween(t *testing.T) {
	s, ships, random := newSea(t), shipsAbreast(40, 0), rand.New(rand.NewPCG(1, 0))
	errors := make([][2]float64, len(ships))
	for k := range ships {
		ships[k].sigma, errors[k] = 20, [2]float64{30 * random.NormFloat64(), 30 * random.NormFloat64()}
	}
	sum, seconds := 0.0, 0.0
	for second := range 240 {
		s.run(1, func() {
			wrong, sigma := slices.Clone(ships), []float64{3, 30}[second/15%2]
			for k := range wrong {
				const kept = 0.85 // as a tracker's errors last some seconds
				for axis := range 2 {
					errors[k][axis] = kept*errors[k][axis] + 30*math.Sqrt(1-kept*kept)*random.NormFloat64()
				}
				wrong[k].e, wrong[k].n = wrong[k].e+errors[k][0]-sigma*siteErrors["c"][0], wrong[k].n+errors[k][1]-sigma*siteErrors["c"][1]
				wrong[k].sigma, wrong[k].sigmaMps = sigma, sigma/10
			}
			s.report([]string{"a", "b"}, ships...)
			s.report(radarC, wrong...)
		})
		if second >= 60 {
			sum, seconds = sum+s.aneesOf(ships), seconds+1
		}
	}
	if sum/seconds > 1 {
		t.Errorf("from the third spell on, revision 0 has an ANEES of %.1f", sum/seconds)
	}
}
