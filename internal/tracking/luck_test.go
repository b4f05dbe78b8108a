package tracking_test

import (
	"math/rand/v2"
	"testing"
)

// The same boat sends the same noisy fixes on two coasts.
func TestAFixGetsAMarginOnlyAmongFewVessels(t *testing.T) {
	sigmaAmong := func(count int) float64 {
		s, random := newSea(t), rand.New(rand.NewPCG(1, 0))
		s.run(30, func() {
			boats, east, north := shipsAbreast(count, 0), random.NormFloat64(), random.NormFloat64()
			for k := range boats {
				boats[k] = boats[k].sending(mmsi1+uint32(k)).moved(2*east, 2*north)
				boats[k].sigma = 4
			}
			s.report(receiver, boats...)
		})
		return sigmaM(s.trackOf(ship{ve: 5}))
	}
	if quiet, busy := sigmaAmong(3), sigmaAmong(60); quiet < 1.4*busy || busy > 5 {
		t.Errorf("its sigma is %.1f m among 3 vessels, and %.1f m among 60", quiet, busy)
	}
}
