package reference

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/mat"

	"coastpic/api"
)

// randomEstimate is thin, turned and predicted, so that all ten terms of its covariance count.
func randomEstimate(random *rand.Rand) Gaussian {
	var g Gaussian
	for i, sigma := range []float64{3 + 10*random.Float64(), 10 + 200*random.Float64(), 0.2 + random.Float64(), 0.2 + 3*random.Float64()} {
		g.Mean[i], g.Cov[i][i] = sigma*random.NormFloat64(), sigma*sigma
	}
	g.Turn(math.Pi*random.Float64(), 0, 0)
	g.Predict(8*random.Float64(), 0.05)
	return g
}

func randomEstimates(random *rand.Rand, count int) []Information {
	estimates := make([]Information, count)
	for i := range estimates {
		g := randomEstimate(random)
		estimates[i] = g.Information()
	}
	return estimates
}

func dense(m Matrix) *mat.Dense {
	d := mat.NewDense(4, 4, nil)
	for i := range m {
		d.SetRow(i, m[i][:])
	}
	return d
}

func TestInverseAgreesWithGonum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		cov := randomEstimate(random).Cov
		inverse, determinant := cov.Inverse()
		var want mat.Dense
		if err := want.Inverse(dense(cov)); err != nil {
			t.Fatal(err)
		}
		if !mat.EqualApprox(dense(inverse), &want, 1e-9) || math.Abs(determinant/mat.Det(dense(cov))-1) > 1e-9 {
			t.Fatalf("the inverse of %v is %v, with determinant %g", cov, inverse, determinant)
		}
	}
	twoNegative := Matrix{{1}, {0, -1}, {0, 0, -1}, {0, 0, 0, 1}}
	if _, determinant := twoNegative.Inverse(); determinant != 0 {
		t.Error("a matrix with two negative eigenvalues passed as positive definite")
	}
}

func TestPredictIsTheTextbookFormula(t *testing.T) {
	const s, q = 3.0, 0.4
	g := randomEstimate(rand.New(rand.NewPCG(2, 2)))
	f := dense(Matrix{{1, 0, s, 0}, {0, 1, 0, s}, {0, 0, 1, 0}, {0, 0, 0, 1}})
	var want mat.Dense
	want.Product(f, dense(g.Cov), f.T())
	want.Add(&want, dense(Matrix{
		{q * s * s * s / 3, 0, q * s * s / 2, 0}, {0, q * s * s * s / 3, 0, q * s * s / 2}, {q * s * s / 2, 0, q * s, 0}, {0, q * s * s / 2, 0, q * s},
	}))
	wantEastM := g.Mean[0] + s*g.Mean[2]
	if g.Predict(s, q); !mat.EqualApprox(dense(g.Cov), &want, 1e-9) || math.Abs(g.Mean[0]-wantEastM) > 1e-9 {
		t.Errorf("predicted %v, want %v", g, mat.Formatted(&want))
	}
}

func TestNoWeightsGiveASmallerEllipseThanTheOracles(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for trial := range 300 {
		estimates := randomEstimates(random, 1+trial%25)
		estimates = append(estimates, estimates[0]) // an echo
		weights := make([]float64, len(estimates))
		LeastAreaWeights(estimates, weights)
		least, total := Intersect(estimates, weights), 0.0
		for _, weight := range weights {
			total += math.Abs(weight)
		}
		if math.Abs(total-1) > 1e-9 {
			t.Fatalf("the weights are %v", weights)
		}
		// The area is convex, so it is least if no move towards any one estimate lessens it.
		for towards := range estimates {
			for _, step := range []float64{1, 0.1, 0.01} {
				moved := make([]float64, len(weights))
				for i := range moved {
					moved[i] = (1 - step) * weights[i]
				}
				moved[towards] += step
				if other := Intersect(estimates, moved); other.AreaM2() < least.AreaM2()*(1-step*convergedGap) {
					t.Fatalf("weights %v give %g m², but %v give %g", weights, least.AreaM2(), moved, other.AreaM2())
				}
			}
		}
	}
}

func TestEchoesShrinkTheProductButNotTheIntersection(t *testing.T) {
	one := randomEstimate(rand.New(rand.NewPCG(4, 4)))
	echoes := []Information{one.Information(), one.Information(), one.Information(), one.Information()}
	product, intersection := Product(echoes), Intersect(echoes, []float64{0.1, 0.2, 0.3, 0.4})
	if math.Abs(product.AreaM2()/one.AreaM2()-0.25) > 1e-9 || math.Abs(intersection.AreaM2()/one.AreaM2()-1) > 1e-9 {
		t.Errorf("four echoes of %g m² gave a product of %g and an intersection of %g", one.AreaM2(), product.AreaM2(), intersection.AreaM2())
	}
}

func TestPlaneAgreesWithGeocentricGeometry(t *testing.T) {
	for _, origin := range []api.State{{Lat: 0, Lon: 0}, {Lat: 50.7, Lon: -1.3}, {Lat: -70, Lon: 179.95}} {
		lat, lon := origin.Lat+0.1, math.Remainder(origin.Lon+0.2, 360)
		from, to := Geocentric(origin.Lat, origin.Lon), Geocentric(lat, lon)
		x, y, z := to[0]-from[0], to[1]-from[1], to[2]-from[2]
		sinLat, cosLat := math.Sincos(origin.Lat * Degree)
		sinLon, cosLon := math.Sincos(origin.Lon * Degree)
		plane := PlaneAt(origin)
		east, north := plane.OffsetM(lat, lon)
		if off := math.Hypot(east-(cosLon*y-sinLon*x), north-(cosLat*z-sinLat*(cosLon*x+sinLon*y))); off > 1 {
			t.Errorf("from %v, a point some 20 km away is misplaced by %.2f m", origin, off)
		}
	}
}

func BenchmarkLeastAreaWeights(b *testing.B) {
	random := rand.New(rand.NewPCG(5, 5))
	vessels := make([][]Information, 100)
	for i := range vessels {
		vessels[i] = randomEstimates(random, 15)
	}
	weights := make([]float64, 15)
	for i := 0; b.Loop(); i++ {
		LeastAreaWeights(vessels[i%len(vessels)], weights)
	}
}
