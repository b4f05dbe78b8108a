package reference

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheErrorToAHullIsTheLeastOverAGridOfItsPoints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		lengthM, beamM, headingDeg := 200*random.Float64(), 40*random.Float64(), 360*random.Float64()
		g := Gaussian{Mean: Vector{0, 100 * random.Float64()}, Cov: Matrix{{900, 200}, {200, 100}, {2: 1}, {3: 1}}}
		g.Turn(7*random.Float64(), 0, 0)
		aboard, least := g, math.Inf(1)
		aboard.Turn(-headingDeg*Degree, 0, 0)
		for i := range 201 * 41 {
			from := aboard
			from.Mean[0] -= beamM * (float64(i%41)/40 - 0.5)
			from.Mean[1] -= lengthM * (float64(i/41)/200 - 0.5)
			nees, _ := from.NEES()
			least = min(least, nees)
		}
		if got := g.NEESToHull(lengthM, beamM, headingDeg); !(math.Abs(math.Sqrt(got)-math.Sqrt(least)) < 0.1) {
			t.Errorf("%.0f × %.0f m, heading %.0f°: it is %.3f, and the grid gives %.3f", lengthM, beamM, headingDeg, got, least)
		}
	}
}
