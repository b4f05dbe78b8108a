package tracker

import "coastpic/internal/trial/simulate/plane"

// filter is one track inside a Tracker.
type filter struct {
	plane.Estimate
	id        uint64
	score     float64
	confirmed bool
	hits      float64 // counted up to the length of its memory for size
	size      float64

	trend     plane.Vector // a fading mean of its innovations, which a turn pulls away from zero
	manoeuvre float64      // a factor on its process noise
	// doubt is added to the covariance that it reports. A Kalman filter takes its detections to be
	// of one vessel, and would be overconfident wherever they may not be.
	doubt plane.Matrix

	inverse plane.Matrix // of this look's innovation covariance
	cost    float64      // of this look's cheapest pairing

	feeders [2]feeder // the truth: who gave most of its recent detections, and who next most
}

type feeder struct {
	vessel int32
	share  float64
}

const (
	doubtGain, doubtShare = 0.15, 0.5
	feederGain            = 0.25
)

// take updates the filter with a detection.
func (f *filter) take(d Detection) {
	const sizeMemory = 10
	innovation := d.Position.Minus(f.Position)
	f.Update(innovation, f.inverse)
	f.adapt(innovation)
	f.hits = min(f.hits+1, sizeMemory)
	f.size += (d.Size - f.size) / f.hits
	f.score = min(f.score+hitScore, topScore)
	f.confirmed = f.confirmed || f.score > confirmScore
	f.credit(d.Vessel)
}

// adapt raises the process noise while the innovations lean one way.
func (f *filter) adapt(innovation plane.Vector) {
	const gain, usual, most = 0.25, 4.0, 8.0
	f.trend = f.trend.Times(1 - gain).Plus(innovation.Times(gain))
	lean := f.inverse.Form(f.trend) * (2 - gain) / gain // χ² with two degrees, on a steady course
	f.manoeuvre = min(max(1+lean-usual, 1), most)
}

func (f *filter) credit(vessel int32) {
	first, second := &f.feeders[0], &f.feeders[1]
	first.share *= 1 - feederGain
	second.share *= 1 - feederGain
	switch vessel {
	case first.vessel:
		first.share += feederGain
	case second.vessel:
		second.share += feederGain
	default:
		if second.share < feederGain {
			*second = feeder{vessel, feederGain}
		}
	}
	if second.share > first.share {
		*first, *second = *second, *first
	}
}
