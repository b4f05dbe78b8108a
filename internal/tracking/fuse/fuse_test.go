package fuse_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/twin"
)

func randomEstimates(random *rand.Rand) []fuse.Estimate {
	estimates := make([]fuse.Estimate, 1+random.IntN(12))
	for i := range estimates {
		cov, info := twin.Covariance(random), new(gaussian.Matrix)
		info.SetInverse(&cov)
		estimates[i] = fuse.Estimate{Mean: twin.Vector(random), Info: info, Worth: 0.2 + random.Float64()}
	}
	return estimates
}

// plainly is covariance intersection as the textbook writes it.
func plainly(estimates []fuse.Estimate, weights []float64) (*mat.VecDense, *mat.Dense) {
	info, pull := mat.NewDense(4, 4, nil), mat.NewVecDense(4, nil)
	for i, e := range estimates {
		var weighted mat.Dense
		var term mat.VecDense
		weighted.Scale(weights[i], twin.Dense(*e.Info))
		term.MulVec(&weighted, twin.Column(e.Mean))
		info.Add(info, &weighted)
		pull.AddVec(pull, &term)
	}
	var mean mat.VecDense
	mean.MulVec(twin.Inverse(info), pull)
	return &mean, twin.Inverse(info)
}

func TestIntersectionAgreesWithItsSlowTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var weigher fuse.Weigher
	for range 500 {
		estimates := randomEstimates(random)
		weights, _ := weigher.Weights(estimates)
		if math.Abs(floats.Sum(weights)-1) > 1e-12 || slices.Min(weights) < 0 {
			t.Fatalf("the weights are %v", weights)
		}
		mean, cov := fuse.Intersect(estimates, weights)
		wantMean, wantCov := plainly(estimates, weights)
		if !mat.EqualApprox(twin.Column(mean), wantMean, 1e-7) || !mat.EqualApprox(twin.Dense(cov), wantCov, 1e-7) {
			t.Fatalf("got %v %v, want %v %v", mean, cov, mat.Formatted(wantMean), mat.Formatted(wantCov))
		}

		// With the truth at the origin: the fused error, plus the disagreement, is the inputs' mean error.
		var info gaussian.Matrix
		info.SetInverse(&cov)
		inputs := 0.0
		for i, e := range estimates {
			inputs += weights[i] * e.Info.Quadratic(e.Mean)
		}
		if got := info.Quadratic(mean) + fuse.Disagreement(estimates, weights, &mean); math.Abs(got/inputs-1) > 1e-7 {
			t.Fatalf("NEES + D is %v, and the inputs' mean NEES %v", got, inputs)
		}
	}
}

// leastArea searches for the best weights by moving weight between pairs, and shares nothing with Weigher.
func leastArea(estimates []fuse.Estimate) float64 {
	weights := slices.Repeat([]float64{1 / float64(len(estimates))}, len(estimates))
	least := area(estimates, weights)
	for share := 1.0; share > 1e-3; share *= 0.7 {
		for from := range weights {
			for to := range weights {
				trial := slices.Clone(weights)
				trial[from] -= share * weights[from]
				trial[to] += share * weights[from]
				if a := area(estimates, trial); a < least {
					weights, least = trial, a
				}
			}
		}
	}
	return least
}

func area(estimates []fuse.Estimate, weights []float64) float64 {
	_, cov := fuse.Intersect(estimates, weights)
	return math.Sqrt(cov.PositionDet())
}

func TestWeightsKeepTheirCertificateAndTheirBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var weigher fuse.Weigher
	var ratios []float64
	for range 500 {
		estimates := randomEstimates(random)
		weights, certificate := weigher.Weights(estimates)
		ratio := area(estimates, weights) / leastArea(estimates)
		if ratio > certificate*1.005 { // dropping negligible weights moves the area by this little
			t.Fatalf("the area is %v times the least, with a certificate of %v", ratio, certificate)
		}
		ratios = append(ratios, ratio)
	}
	slices.Sort(ratios)
	if median, high := ratios[250], ratios[490]; median > fuse.AreaBudget+0.005 || high > fuse.AreaBudget+0.05 {
		t.Errorf("areas over the least: median %.3f, 98th percentile %.3f", median, high)
	}
}

func TestEchoesAddNoCertainty(t *testing.T) {
	one := randomEstimates(rand.New(rand.NewPCG(3, 3)))[:1]
	echoes := slices.Repeat(one, 100)
	weights, _ := new(fuse.Weigher).Weights(echoes)
	if got, want := area(echoes, weights), area(one, []float64{1}); math.Abs(got/want-1) > 1e-9 {
		t.Errorf("a hundred echoes have the area %v, and one report %v", got, want)
	}
	for _, r := range []float64{0.01, 0.5, 0.9, 0.999} {
		if got := fuse.Existence(slices.Repeat([]float64{r}, 1000)); math.Abs(got-r) > 1e-9 {
			t.Errorf("a thousand sites that say %v give %v", r, got)
		}
	}
	if got := fuse.Existence([]float64{0, 0.99, 0.99, 0.99}); got < 0.5 {
		t.Errorf("one site's zero vetoed three others: %v", got)
	}
}
