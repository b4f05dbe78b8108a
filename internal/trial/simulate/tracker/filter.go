package tracker

import (
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// filter is one track inside a Tracker.
type filter struct {
	plane.Estimate
	id        uint64
	score     float64
	confirmed bool
	seenMs    int64
	misses    int     // in a row
	hits      float64 // counted up to the length of its memory for size
	size      float64
	spreadM   float64

	acceleration plane.Acceleration // zero, unless its tracker has six states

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
	Echo   // that of its last detection, but with a fading mean of their offsets
}

func (f *feeder) feed(d Detection) {
	const offsetGain = 0.4 // about a filter's own
	d.Offset = f.Offset.Plus(d.Offset.Minus(f.Offset).Times(offsetGain))
	f.share, f.Echo = f.share+feederGain, d.Echo
}

func (f *feeder) origin() truth.Origin {
	return truth.Origin{
		Vessel: f.vessel, OffsetM: [2]float64{f.Offset.X, f.Offset.Y}, Part: f.Part, Merged: f.Merged, Multipath: f.Multipath,
	}
}

const (
	doubtGain, doubtShare = 0.15, 0.5
	feederGain            = 0.25
)

// take updates the filter with a detection.
func (f *filter) take(d Detection, timeMs int64) {
	const sizeMemory = 10
	innovation := d.Position.Minus(f.Position)
	f.acceleration.Update(&f.Estimate, innovation, f.inverse)
	f.adapt(innovation)
	f.hits = min(f.hits+1, sizeMemory)
	f.size += (d.Size - f.size) / f.hits
	f.spreadM += (d.SpreadM - f.spreadM) / f.hits
	f.score = min(f.score+hitScore, topScore)
	f.confirmed = f.confirmed || f.score > confirmScore
	f.seenMs, f.misses = timeMs, 0
	f.credit(d)
}

// miss notes a look without a detection. A confirmed track loses nothing by the first few.
func (f *filter) miss(coastLooks int) {
	if f.misses++; f.misses > coastLooks || !f.confirmed {
		f.score += missScore
	}
}

// adapt raises the process noise while the innovations lean one way.
func (f *filter) adapt(innovation plane.Vector) {
	const gain, usual, most = 0.25, 4.0, 8.0
	f.trend = f.trend.Times(1 - gain).Plus(innovation.Times(gain))
	lean := f.inverse.Form(f.trend) * (2 - gain) / gain // χ² with two degrees, on a steady course
	f.manoeuvre = min(max(1+lean-usual, 1), most)
}

func (f *filter) credit(d Detection) {
	first, second := &f.feeders[0], &f.feeders[1]
	first.share *= 1 - feederGain
	second.share *= 1 - feederGain
	switch d.Vessel {
	case first.vessel:
		first.feed(d)
	case second.vessel:
		second.feed(d)
	default:
		if second.share < feederGain {
			*second = feeder{d.Vessel, feederGain, d.Echo}
		}
	}
	if second.share > first.share {
		*first, *second = *second, *first
	}
}
