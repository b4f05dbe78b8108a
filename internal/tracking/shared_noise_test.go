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
					u, v := math.Sqrt(noise)*w.random.NormFloat64(), math.Sqrt(noise)*w.random.NormFloat64()
					b.Vector = b.Plus(1, gaussian.Vector{E: u / 2, N: v / 2, U: u, V: v})
					common[b] = w.noisy(gaussian.Vector{}, math.Sqrt(correlation), 0).mean
				}
				track := filter{mean: w.noisy(b.Plus(sigmaM, common[b]), sigmaM*math.Sqrt(1-correlation), 1).mean}
				track.cov.AddRound(sigmaM*sigmaM, 1)
				if before, known := tracks[b]; known {
					var info gaussian.Matrix
					info.AddRound(1/(sigmaM*sigmaM), 0)
					track = before.carried(1, noise).times(track.mean, &info)
				}
				tracks[b], reports = track, append(reports, track.report(b.label))
			}
			return reports
		})
	}
}
