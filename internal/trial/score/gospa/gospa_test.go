package gospa

import (
	"math"
	"math/rand/v2"
	"testing"
)

// byTrial tries every assignment, straight from the definition.
func byTrial(truths, tracks []Point, cutOffM float64) float64 {
	leftOver := cutOffM * cutOffM / 2
	if len(truths) == 0 {
		return leftOver * float64(len(tracks))
	}
	least := leftOver + byTrial(truths[1:], tracks, cutOffM)
	for j := range tracks {
		others := append(append([]Point{}, tracks[:j]...), tracks[j+1:]...)
		least = min(least, squaredDistance(truths[0], tracks[j])+byTrial(truths[1:], others, cutOffM))
	}
	return least
}

func TestAgreesWithTryingEveryAssignment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	crowd := func(widthM float64) []Point {
		points := make([]Point, random.IntN(7))
		for i := range points {
			points[i] = Point{widthM * random.Float64(), widthM * random.Float64(), 0}
		}
		return points
	}
	for range 1000 {
		widthM := 50 + 300*random.Float64()
		truths, tracks := crowd(widthM), crowd(widthM)
		if got, want := Measure(truths, tracks, 100).SquaredM2(100), byTrial(truths, tracks, 100); math.Abs(got-want) > 1e-6 {
			t.Fatalf("truths %v and tracks %v: got %g, want %g", truths, tracks, got, want)
		}
	}
}
