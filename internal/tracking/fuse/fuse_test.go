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

func averaging(share float64) fuse.Policy {
	return fuse.Policy{Averaging: share, LongSteps: 2, ShortSteps: 1}
}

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
	var fuser fuse.Fuser
	for range 500 {
		estimates := randomEstimates(random)
		_, _, weights := fuser.Fuse(estimates, averaging(0.8))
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

// leastArea searches for the best weights by moving weight between pairs, and shares nothing with Fuser.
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

// agreeing returns estimates that all say the same, so that no disagreement widens their fusion.
func agreeing(random *rand.Rand) []fuse.Estimate {
	estimates := randomEstimates(random)
	for i := range estimates {
		estimates[i].Mean = gaussian.Vector{}
	}
	return estimates
}

func TestFusionComesNearTheLeastAreaAndStaysAboveTheFloor(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var fuser fuse.Fuser
	var ratios []float64
	for range 500 {
		estimates := agreeing(random)
		_, cov, weights := fuser.Fuse(estimates, averaging(0.8))
		ratios = append(ratios, math.Sqrt(cov.PositionDet())/leastArea(estimates))
		_, floor := fuse.Intersect(estimates, weights)
		if cov.AddScaled(-1, &floor); !cov.PositiveDefinite() {
			t.Fatalf("the covariance less the intersection is %v", cov)
		}
	}
	slices.Sort(ratios)
	if median, high := ratios[250], ratios[490]; median > 1.05 || high > 1.289 {
		t.Errorf("areas over the least: median %.3f, 98th percentile %.3f", median, high)
	}
}

// errAlike puts the truth at the origin. The worst correlation is that all the errors are one error, each seen through its own covariance.
func errAlike(estimates []fuse.Estimate, common gaussian.Vector) {
	for i := range estimates {
		var root mat.Cholesky
		var lower mat.TriDense
		var e mat.VecDense
		root.Factorize(mat.NewSymDense(4, twin.Inverse(twin.Dense(*estimates[i].Info)).RawMatrix().Data))
		root.LTo(&lower)
		e.MulVec(&lower, twin.Column(common))
		estimates[i].Mean = gaussian.Vector{E: e.AtVec(0), N: e.AtVec(1), U: e.AtVec(2), V: e.AtVec(3)}
	}
}

// ofOneShape returns estimates whose ellipses differ only in size. Their intersection has no slack.
func ofOneShape(random *rand.Rand) []fuse.Estimate {
	estimates := agreeing(random)
	for i := range estimates[1:] {
		*estimates[1+i].Info = *estimates[0].Info
		estimates[1+i].Info.Scale(0.05 + random.Float64())
	}
	return estimates
}

func TestAveragingIsHonestUnderPerfectCorrelation(t *testing.T) {
	for _, draw := range []func(*rand.Rand) []fuse.Estimate{agreeing, ofOneShape} {
		for _, share := range []float64{0, 0.35, 0.7, 1} {
			random := rand.New(rand.NewPCG(4, 4))
			var fuser fuse.Fuser
			policy := averaging(share)
			for range 200 {
				estimates := draw(random)
				_, stated, _ := fuser.Fuse(estimates, policy)
				for _, common := range []gaussian.Vector{{E: 1}, {N: 1}, {U: 1}, {V: 1}} {
					errAlike(estimates, common)
					miss, _, _ := fuser.Fuse(estimates, policy)
					stated.AddOuter(-1, &miss)
				}
				if !stated.PositiveDefinite() {
					t.Fatalf("at %v of the way, the stated covariance less the true one is %v", share, stated)
				}
			}
		}
	}
}

func TestAveragingAddsAtMostOneToTheSquaredDistanceUnderPerfectCorrelation(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	var fuser fuse.Fuser
	var distances []float64
	for range 4000 {
		estimates := agreeing(random)
		errAlike(estimates, gaussian.Vector{E: random.NormFloat64(), N: random.NormFloat64(), U: random.NormFloat64(), V: random.NormFloat64()})
		miss, stated, weights := fuser.Fuse(estimates, averaging(0.8))
		plainMiss, plain := fuse.Intersect(estimates, weights)
		got, most := stated.Position().Distance(miss.E, miss.N), plain.Position().Distance(plainMiss.E, plainMiss.N)+1
		if got > most {
			t.Fatalf("the truth is at a squared distance of %v, and at most %v is allowed", got, most)
		}
		distances = append(distances, got)
	}
	slices.Sort(distances)
	if anees, high := floats.Sum(distances)/2/4000, distances[3960]; anees > 1 || high > 9.21 {
		t.Errorf("the ANEES is %.2f, and the 99th percentile of the squared distance %.2f", anees, high)
	}
}

func TestAveragingBuysAccuracyWithArea(t *testing.T) {
	sharp, vague := gaussian.Matrix{0: 1, 4: 1, 7: 1, 9: 1}, gaussian.Matrix{0: 0.5, 4: 0.5, 7: 0.5, 9: 0.5}
	estimates := []fuse.Estimate{{Info: &sharp, Worth: 1}, {Mean: gaussian.Vector{E: 1}, Info: &vague, Worth: 1}}
	var fuser fuse.Fuser
	least, leastCov, _ := fuser.Fuse(estimates, averaging(0))
	average, cov, _ := fuser.Fuse(estimates, averaging(1))
	if least.E > 0.05 || math.Abs(average.E-1.0/3) > 1e-6 {
		t.Errorf("the vaguer report's gain is %.2f at the least area, and %.2f in the average", least.E, average.E)
	}
	// If both have one error, the average has two thirds of the first one's sigma and a third of the second's.
	common, way := (2+math.Sqrt2)*(2+math.Sqrt2)/9, average.E-least.E
	wanted := max(common, leastCov[gaussian.EE]+way*way)
	if min(cov[gaussian.EE]/wanted, cov[gaussian.NN]/common) < 1 || max(cov[gaussian.EE]/wanted, cov[gaussian.NN]/common) > 1.02 {
		t.Errorf("a way of %.2f east takes the covariance from %v to %v", way, leastCov, cov)
	}
}

func TestCopiesShareOneSayInTheAverage(t *testing.T) {
	unit := gaussian.Matrix{0: 1, 4: 1, 7: 1, 9: 1}
	estimates := slices.Repeat([]fuse.Estimate{{Mean: gaussian.Vector{E: 1}, Info: &unit, Worth: 0.25}}, 4)
	if mean, _, _ := new(fuse.Fuser).Fuse(append(estimates, fuse.Estimate{Info: &unit, Worth: 1}), averaging(0.8)); math.Abs(mean.E-0.5) > 1e-3 {
		t.Errorf("four copies at 1 and a report at 0 give %.3f", mean.E)
	}
}

func TestReportsThatQuarrelWidenTheResult(t *testing.T) {
	unit := gaussian.Matrix{0: 1, 4: 1, 7: 1, 9: 1}
	_, cov, _ := new(fuse.Fuser).Fuse([]fuse.Estimate{{Info: &unit, Worth: 1}, {Mean: gaussian.Vector{E: 10}, Info: &unit, Worth: 1}}, averaging(0))
	if cov[gaussian.EE] < 3 {
		t.Errorf("two reports 10 sigmas apart give a variance of %v", cov[gaussian.EE])
	}
}

func TestEchoesAddNoCertainty(t *testing.T) {
	one := randomEstimates(rand.New(rand.NewPCG(3, 3)))[:1]
	_, cov, _ := new(fuse.Fuser).Fuse(slices.Repeat(one, 100), averaging(0.8))
	if got, want := math.Sqrt(cov.PositionDet()), area(one, []float64{1}); math.Abs(got/want-1) > 1e-3 {
		t.Errorf("a hundred echoes have the area %v, and one report %v", got, want)
	}
}

// The camera may be looking at any vessel for 200 m along its bearing. Only the radar says which one the track is of.
func TestABearingDoesNotOutweighTheEchoThatPlacesItsVessel(t *testing.T) {
	var camera, radar gaussian.Matrix
	camera.SetInverse(&gaussian.Matrix{gaussian.EE: 200 * 200, gaussian.NN: 5 * 5, gaussian.UU: 1, gaussian.VV: 1})
	radar.SetInverse(&gaussian.Matrix{gaussian.EE: 12 * 12, gaussian.NN: 30 * 30, gaussian.UU: 9, gaussian.VV: 9})
	estimates := []fuse.Estimate{{Mean: gaussian.Vector{E: 150}, Info: &camera, Worth: 1}, {Info: &radar, Worth: 1}}
	plainMean, plainCov, plainWeights := new(fuse.Fuser).Fuse(estimates, fuse.Policy{Averaging: 0.8, ShortSteps: 9})
	mean, cov, weights := new(fuse.Fuser).Fuse(estimates, fuse.Policy{Averaging: 0.8, ShortSteps: 9, Anchors: true})
	if plainWeights[0] < 0.46 || weights[0] > 0.451 {
		t.Errorf("the camera's weight went from %.3f to %.3f", plainWeights[0], weights[0])
	}
	if area := math.Sqrt(cov.PositionDet() / plainCov.PositionDet()); mean.Plus(-1, plainMean).LengthM2() > 0.1*0.1 || area > 1.05 {
		t.Errorf("the mean went from %v to %v, and the area grew %.3f times", plainMean, mean, area)
	}
}

func TestADiscountMovesTheMeanWithTheWeightAndKeepsTheFloor(t *testing.T) {
	var unit gaussian.Matrix
	unit.AddRound(1, 1)
	estimates := []fuse.Estimate{{Info: &unit, Worth: 1}, {Mean: gaussian.Vector{E: 1}, Info: &unit, Worth: 1, Discount: 0.75}}
	mean, cov, weights := new(fuse.Fuser).Fuse(estimates, averaging(0.8))
	if math.Abs(mean.E-0.2) > 1e-3 || math.Abs(weights[1]-0.2) > 1e-3 || cov[gaussian.EE] < 1 {
		t.Errorf("the mean is %.3f, its variance %.3f, and the weights %v", mean.E, cov[gaussian.EE], weights)
	}
}
