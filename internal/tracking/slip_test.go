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

// From second 40 each of the only three radars multiplies its own measurement with what the other two last said, velocities too.
// The ships then turn by a degree a second. The loop's velocities lag as its positions do, so it slips far less than it errs.
func TestALoopWithNoWitnessIsNotBelievedThroughATurn(t *testing.T) {
	const ownM2, ownSpeed2, addedM2, addedSpeed2 = 225, 0.36, 0.5, 0.01
	s, ships := newSea(t), shipsAbreast(20, 0)
	said, saidM2, saidSpeed2 := slices.Clone(ships), float64(ownM2), ownSpeed2
	s.run(100, func() {
		now, kept, keptSpeed := float64(s.nowS), 0.0, 0.0
		if s.nowS > 40 {
			kept, keptSpeed = 2*ownM2/(2*ownM2+saidM2+addedM2), 2*ownSpeed2/(2*ownSpeed2+saidSpeed2+addedSpeed2)
		}
		saidM2, saidSpeed2 = (1-kept)*ownM2, (1-keptSpeed)*ownSpeed2
		sin, cos := math.Sincos(max(0, min(30, now-60)) * math.Pi / 180)
		for k := range ships {
			v, w := &ships[k], &said[k]
			v.e, v.n, v.ve, v.vn = v.e+now*(v.ve-5*cos), v.n+now*(v.vn-5*sin), 5*cos, 5*sin
			east, north := kept*(w.e+now*w.ve)+(1-kept)*(v.e+now*v.ve), kept*(w.n+now*w.vn)+(1-kept)*(v.n+now*v.vn)
			w.ve, w.vn = keptSpeed*w.ve+(1-keptSpeed)*v.ve, keptSpeed*w.vn+(1-keptSpeed)*v.vn
			w.e, w.n, w.sigma, w.sigmaMps = east-now*w.ve, north-now*w.vn, math.Sqrt(saidM2), math.Sqrt(saidSpeed2)
		}
		s.report(radars, said...)
	})
	if anees := s.aneesOf(ships); anees > 1 {
		t.Errorf("10 s after the turn the ANEES is %.0f", anees)
	}
}
