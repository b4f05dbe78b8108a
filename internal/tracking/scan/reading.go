package scan

import (
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
)

// Reading is the numbers of a report. It must hold no pointer, since it can be parked.
type Reading struct {
	api.State
	Existence  float64
	HeadingDeg api.Optional[float64]
	SeenMs     int64
	MMSI       uint32
	Status     api.Optional[uint8]
	ViaAIS     bool
	entry      uint32 // of its particulars in its batch's directory, from 1
}

// Report returns the report as it was sent, given what a reading leaves out.
func (r *Reading) Report(label string, particulars *api.Particulars) api.Report {
	return api.Report{
		Label: label, State: r.State, Existence: r.Existence, MMSI: r.MMSI,
		HeadingDeg: r.HeadingDeg, Status: r.Status, SeenMs: r.SeenMs, Particulars: particulars,
	}
}

// Sender returns a report's MMSI. Some transponders send 0, but their status shows that they are transponders. They get a
// number that no other has, so that they are never taken for the ship beside them.
func (r *Reading) Sender() uint32 {
	if r.MMSI == 0 && r.Status.Given {
		return Nameless
	}
	return r.MMSI
}

// ClaimedM2 returns the mean of the variances of position that a report states, east and north.
func (r *Reading) ClaimedM2() float64 { return float64((r.Cov[gaussian.EE] + r.Cov[gaussian.NN]) / 2) }

// AddLag widens a covariance for a lag. That may lie in any direction, since the vessel has moved on.
// A slow filter's lag builds up slowly, and so means less error of speed.
func (r *Reading) AddLag(cov *gaussian.Matrix, lagM2 float64) {
	const fastestMps = 20
	if lagM2 > 0 {
		sigmaM, sigmaMps := r.Sigmas()
		seconds := max(SlippedInS, r.Filtering()*sigmaM/max(sigmaMps, RoundingMps))
		cov.AddRound(lagM2, min(lagM2/(seconds*seconds), fastestMps*fastestMps))
	}
}

// Livelier raises a process noise to the one that the report's own tracker allows for, which has watched this very vessel.
// A steady Kalman filter with noise q has variances of position P and of speed V such that V³ = 2q²P.
func (r *Reading) Livelier(noise gaussian.Acceleration) gaussian.Acceleration {
	const most = 10                                 // m²/s³
	if r.Cov[gaussian.EU]+r.Cov[gaussian.NV] <= 0 { // it is a bare fix, and no filter's
		return noise
	}
	position, speed := r.Cov[gaussian.EE]+r.Cov[gaussian.NN], float64((r.Cov[gaussian.UU]+r.Cov[gaussian.VV])/2)
	if more := min(most, speed*math.Sqrt(speed/position)) - float64((noise.EE+noise.NN)/2); more > 0 {
		noise.EE, noise.NN = noise.EE+more, noise.NN+more
	}
	return noise
}

// ChangeMps returns by how much a report's velocity differs from an earlier one's, along either axis.
func (r *Reading) ChangeMps(before *Reading) float64 {
	return max(math.Abs(r.Ve-before.Ve), math.Abs(r.Vn-before.Vn))
}

// Sigmas returns the root mean square of a report's stated errors along one axis.
func (r *Reading) Sigmas() (positionM, speedMps float64) {
	return math.Sqrt((r.Cov[gaussian.EE] + r.Cov[gaussian.NN]) / 2), math.Sqrt((r.Cov[gaussian.UU] + r.Cov[gaussian.VV]) / 2)
}

// IsStuckAt reports whether a vessel is under way, and yet just where it was.
func (r *Reading) IsStuckAt(before *Reading) bool {
	return !r.IsStill() && r.LiesAt(before)
}

// LiesAt reports whether two reports have exactly one place.
func (r *Reading) LiesAt(other *Reading) bool { return r.Lat == other.Lat && r.Lon == other.Lon }

// GrowthM2 returns by how much a filter's variance of position grows in a second, which its corrections must take back.
func (r *Reading) GrowthM2() float64 { return r.Cov[gaussian.EU] + r.Cov[gaussian.NV] }

// Filtering returns how surely, from 0 to 1, a covariance is a filter's, whose errors of position and speed go together. A fix measures both.
func (r *Reading) Filtering() float64 {
	if r.GrowthM2() <= 0 {
		return 0
	}
	return portable.Ramp(r.Correlation(), 0.4, 0.6)
}

// Correlation returns that of a report's errors of position and of velocity.
func (r *Reading) Correlation() float64 {
	sigmaM, sigmaMps := r.Sigmas()
	return r.GrowthM2() / (2 * sigmaM * sigmaMps)
}

// IsAtRest reports whether a report is no faster than CreepMps.
func (r *Reading) IsAtRest() bool { return r.Speed2() <= CreepMps*CreepMps }

// Speed2 returns the square of a report's speed.
func (r *Reading) Speed2() float64 { return float64(r.Ve*r.Ve) + float64(r.Vn*r.Vn) }

// IsStill reports whether a report is slower than StillBelowMps.
func (r *Reading) IsStill() bool { return r.Speed2() < StillBelowMps*StillBelowMps }

// BroadcastGapMs is the longest that a transponder takes to send again after a report.
func (r *Reading) BroadcastGapMs() int64 {
	if r.IsStill() {
		return MooredBroadcastMs
	}
	return MovingBroadcastMs
}

// IsBroadcast reports whether a report is a receiver's, of a transponder. It has its other tracks from somewhere else.
func (r *Reading) IsBroadcast(described *coast.Site) bool {
	return described.Kind == coast.AIS && r.Sender() != 0
}

// AreaM2 returns the product of the sigmas along the axes of a report's ellipse.
func (r *Reading) AreaM2() float64 { return math.Sqrt((*gaussian.Matrix)(&r.Cov).PositionDet()) }

// Nameless stands for the MMSI of a transponder that sends 0.
const Nameless = 1_000_000_000

// RoundingMps is the most by which one velocity, rounded twice, differs from itself.
const RoundingMps = 0.002

// SlippedInS is the time in which a slip is taken to have been made, which gives its error of speed.
const SlippedInS = 7

// CreepMps is the speed below which a vessel may be at rest, and about that at which one at rest may creep away.
const CreepMps = 0.5

// StillBelowMps is the speed below which a vessel does not count as under way.
const StillBelowMps = 1.5
