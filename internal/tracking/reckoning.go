package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// A radar's tracker that loses a turning craft carries its track straight on, for half a minute at worst, as sure as ever
// that it exists. Its ellipse grows as if nothing had happened, though the turn is why the echoes stopped.

// isReckonedFrom reports whether a report is only an earlier one carried on: the same velocity, and a wider ellipse.
// Few sites say when they last measured a track, and this tells without.
func (r *Reading) isReckonedFrom(before *Reading) bool {
	const roundingMps = 0.002
	if max(math.Abs(r.Ve-before.Ve), math.Abs(r.Vn-before.Vn)) > roundingMps {
		return false
	}
	return r.Cov[gaussian.EE]+r.Cov[gaussian.NN] > before.Cov[gaussian.EE]+before.Cov[gaussian.NN]
}

// measuredMs is when a radar or camera last measured the strand's vessel, as far as can be told.
func (t *strand) measuredMs() int64 { return min(t.seenMs(), t.updatedMs) }

// unseenTurn returns the variances of position and of speed that a turn may have added since the strand was last measured.
// Fast craft are small, and turn hardest.
func (t *strand) unseenTurn(timeMs int64) (positionM2, speed2 float64) {
	const fastMps, fastTurn, widestTurn = 20, 0.2, 1.5 // turns are in radians, and radians a second
	seconds := float64(max(0, min(timeMs, t.timeMs)-t.measuredMs())) / 1000
	speed2 = float64(t.report.Ve*t.report.Ve) + float64(t.report.Vn*t.report.Vn)
	turn := min(widestTurn, fastTurn*min(1, speed2/(fastMps*fastMps))*seconds)
	speed2 *= turn * turn
	seconds = float64(seconds/2) + float64(max(0, timeMs-t.timeMs))/1000 // for which the error of speed has lasted, on the whole
	return speed2 * seconds * seconds, speed2
}
