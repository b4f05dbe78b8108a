package tracking

import "coastpic/internal/tracking/gaussian"

// While a tracker settles its claims shrink anyway, which hides a loop that begins with its tracks. But an echo says nothing of the
// velocity once the position is given: it leaves that block of the information matrix as prediction made it. And an intersection is
// a mean of information matrices, so it has no more there than its best input. So what even the best of a vessel's tracks gains
// there, it has counted twice.

// speedInfo returns the trace of the velocities' block of the inverse of a covariance.
func speedInfo(cov *gaussian.Matrix) float64 {
	var info gaussian.Matrix
	info.SetInverse(cov)
	return info[gaussian.UU] + info[gaussian.VV]
}

// noteOvercount takes in a strand's next report. Prediction with no process noise gives the most that it can have by itself.
func (c *claims) noteOvercount(from, to *Reading, seconds float64, ageMs int64) {
	const watchedMs, fadesInS, least, most = 2 * settlesMs, 60, 0.05, 1e4
	excess := float64(c.overcount) / (1 + seconds/fadesInS)
	if ageMs <= watchedMs && to.isSharpenedFrom(from) {
		predicted := gaussian.Matrix(from.Cov)
		predicted.Predict(seconds, gaussian.Acceleration{})
		if gained := speedInfo((*gaussian.Matrix)(&to.Cov)) / speedInfo(&predicted); gained > 1 {
			excess = min(most, float64((1+excess)*gained)-1)
		}
	}
	if c.overcount = 0; excess > least {
		c.overcount = float32(excess)
	}
}

// overcountedM2 returns the variance that a claim lacks, if it has counted some multiple of its information twice.
// It also lags, having listened less to its sensor.
func overcountedM2(excess, claimedM2 float64) float64 {
	const honest, plain, margin, widestM = 1, 3, 2, 100
	return min(widestM*widestM, margin*excess*ramp(excess, honest, plain)*claimedM2)
}
