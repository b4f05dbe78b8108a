package tracking_test

import (
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// The vague radars err as the sharp one does, but further, so their average lies on the wrong side of it. They are not alike enough to be widened.
func TestVagueRadarsThatErrWithASharpOneMakeNoTrackOverconfident(t *testing.T) {
	t.Parallel()
	var sum, outside, count float64
	for seed := range uint64(3) {
		for _, correlation := range []float64{0.8, 0.9} {
			w := newWaters(t, 2+seed)
			launchSharedNoise(w, correlation, 20, 50, 50, 50, 50, 50)
			w.sail(40)
			w.failing(260, w.boats, w.hasTrack(func(b *boat, track *api.Track) bool {
				d := b.wayTo(track)
				distance := (*gaussian.Matrix)(&track.Cov).Position().Distance(d.E, d.N)
				if sum, count = sum+distance/2, count+1; distance > 9.21 {
					outside++
				}
				return true
			}))
		}
	}
	if count == 0 || sum > count || outside > 0.01*count {
		t.Errorf("the ANEES is %.2f, and %.2f%% lie outside their ellipses", sum/count, 100*outside/count)
	}
}

// launchSharedNoise adds dark boats, and exact Kalman filters of them whose echoes' noise has some correlation.
func launchSharedNoise(w *waters, correlation float64, sigmasM ...float64) {
	const noise = 0.02
	for k := range 40 {
		w.launch(3000*float64(k%10-5), 3000+3000*float64(k/10), w.between(3, 5), 0)
	}
	common := map[*boat]gaussian.Vector{}
	for k, sigmaM := range sigmasM {
		tracks := map[*boat]filter{}
		w.site(coast.Radar, 6000*float64(k-2), -3000, func() (reports []api.Report) {
			for _, b := range w.boats {
				if k == 0 {
					common[b] = w.wander(b, noise, correlation)
				}
				reports = append(reports, w.follow(tracks, b, common[b], sigmaM, correlation, noise))
			}
			return reports
		})
	}
}

// K-1002. Each radar is the sharpest for some boats, so over all of them the radars seem unlike.
func TestRadarsAroundABayThatShareNoiseMakeNoTrackOverconfident(t *testing.T) {
	t.Parallel()
	const radars, boatsEach, shared, noise = 8, 6, 0.6, 0.003
	around := func(radiusM, turns float64) gaussian.Vector {
		return gaussian.Vector{E: radiusM * math.Sin(2*math.Pi*turns), N: radiusM * math.Cos(2*math.Pi*turns)}
	}
	var sum, count float64
	for seed := range uint64(4) {
		w, common := newWaters(t, seed), map[*boat]gaussian.Vector{}
		for k := range radars * boatsEach {
			at, way := around(12_000, float64(k/boatsEach)/radars).Plus(1, around(2000, float64(k)/boatsEach)), around(3, w.random.Float64())
			w.launch(at.E-150*way.E, at.N-150*way.N, way.E, way.N)
		}
		for k := range radars {
			mast, tracks := around(12_000, float64(k)/radars), map[*boat]filter{}
			w.site(coast.Radar, mast.E, mast.N, func() (reports []api.Report) {
				for _, b := range w.boats {
					if k == 0 {
						common[b] = w.wander(b, noise, shared)
					}
					sigmaM := 10 * max(1, min(7, math.Sqrt(b.Plus(-1, mast).LengthM2())/2000))
					reports = append(reports, w.follow(tracks, b, common[b], sigmaM, shared, noise))
				}
				return reports
			})
		}
		w.sail(40)
		w.failing(260, w.boats, w.hasTrack(func(b *boat, track *api.Track) bool {
			d := b.wayTo(track)
			sum, count = sum+(*gaussian.Matrix)(&track.Cov).Position().Distance(d.E, d.N)/2, count+1
			return true
		}))
	}
	if count == 0 || sum > count {
		t.Errorf("the ANEES is %.2f", sum/count)
	}
}

// wander moves a boat by some process noise, and returns the share of this second's errors that all its echoes have, in sigmas.
func (w *waters) wander(b *boat, noise, shared float64) gaussian.Vector {
	u, v := math.Sqrt(noise)*w.random.NormFloat64(), math.Sqrt(noise)*w.random.NormFloat64()
	b.Vector = b.Plus(1, gaussian.Vector{E: u / 2, N: v / 2, U: u, V: v})
	return w.noisy(gaussian.Vector{}, math.Sqrt(shared), 0).mean
}

// follow takes a radar's Kalman filter of a boat through an echo that has those errors.
func (w *waters) follow(tracks map[*boat]filter, b *boat, common gaussian.Vector, sigmaM, shared, noise float64) api.Report {
	track := filter{mean: w.noisy(b.Plus(sigmaM, common), sigmaM*math.Sqrt(1-shared), 1).mean}
	track.cov.AddRound(sigmaM*sigmaM, 1)
	if before, known := tracks[b]; known {
		var info gaussian.Matrix
		info.AddRound(1/(sigmaM*sigmaM), 0)
		track = before.carried(1, noise).times(track.mean, &info)
	}
	tracks[b] = track
	return track.report(b.label)
}
