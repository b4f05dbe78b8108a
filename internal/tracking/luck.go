package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// An honest report lies outside its 99% ellipse one second in a hundred, but those seconds come together, since errors last. On a busy
// coast that averages out. On a quiet one, a single fix that is 14 m out for half a minute is several percent of the picture.
// So the fewer the vessels, the more margin each gets, as a tolerance interval is wider for a smaller sample.

// fewnessOf returns the share of that margin which a picture needs: all of it up to 6 vessels, half at 13, and none from 50.
// Clutter must not count, so a dark track does only once several feeds see it, or it has lasted.
func fewnessOf(shown []listing, nowMs int64) float64 {
	const few, many, plentyFeeds, lastingMs = 6, 50, 3, 40_000
	count := 0.0
	for k := 0; k < len(shown) && count < many; k++ {
		if v := shown[k].vessel; v.dark {
			count += max(ramp(v.feeds, corroborated, plentyFeeds), ramp(float64(nowMs-v.foundedMs), lastingMs/2, lastingMs))
		} else {
			count++
		}
	}
	return ramp(1/math.Sqrt(max(few, count)), 1/math.Sqrt(many), 1/math.Sqrt(few))
}

// luck says how far a track is at the mercy of its sources' noise. Both are from 0 to 1.
type luck struct {
	noisy float64 // the weight of the sources that have any. A script has none
	// reliance is the share of the stated variance that their errors would make if only copies were correlated.
	// Intersection already gives several feeds a margin, and one feed none.
	reliance float64
}

func (p *painter) luckOf(weights []float64) (l luck) {
	fixes := 0.0 // all of them are one transponder's
	for k := range p.inputs {
		in := &p.inputs[k]
		if in.fused == none || !p.isNoisy(in) {
			continue
		}
		weight := weights[in.fused]
		if l.noisy += weight; in.broadcast || in.repeatsBroadcast() {
			fixes += weight
		} else {
			l.reliance += weight * weight / float64(in.worth)
		}
	}
	return luck{min(1, l.noisy), min(1, l.reliance+float64(fixes*fixes))}
}

// isNoisy reports whether an input shows any sign of a sensor behind it: corrections, a filter's covariance, or being reckoned on between looks.
func (p *painter) isNoisy(in *input) bool {
	return p.memory.sites[in.site].origin.tracker || in.idleness.corrections > 0 || in.report.filtering() > 0 || in.updatedMs < in.timeMs
}

// widen adds the margin for a fused covariance.
func (l luck) widen(cov, fused *gaussian.Matrix, fewness float64) {
	const margin = 1.3
	const noiseM, doubtM = 200, 400 // so wide an ellipse is made of doubts, which have their own margins
	ofNoise := ramp(fused.LeastPositionVariance(), doubtM*doubtM, noiseM*noiseM)
	cov.AddScaled(margin*fewness*l.reliance*ofNoise, fused)
}
