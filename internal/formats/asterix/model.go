package asterix

import (
	"math"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/radar"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Sensor holds the errors of a track that comes without I062/500.
type Sensor struct {
	PositionSigmaM float64
	SpeedSigma     float64 // m/s
	// Radar is for categories 048 and 010. Its place is NaN if nobody has given one.
	Radar radar.Sensor
}

// Typical suits a coastal radar's tracker at the far end of its range.
var Typical = Sensor{PositionSigmaM: 100, SpeedSigma: 1.5, Radar: radar.Typical}

const (
	// Trackers send a track every 4 to 12 s at the slowest.
	holdMs = 15_000
	// A track with no radar plot for this long is held by broadcasts, or by nothing. The format's ages stop at 63.75 s.
	longestUnseenMs = 30_000
	// Anything faster, in m/s, is an aircraft.
	fastestVessel = 60

	confirmedExistence, coastingExistence, tentativeExistence = 0.95, 0.7, 0.4
	// A coasting track that states no accuracy has drifted for nobody knows how long.
	coastingFactor = 3
	// The tracker's x and y are not quite east and north away from its origin. A thin ellipse turned by
	// 5 degrees spills 0.8% of its variance sideways, so this share is added in every direction.
	skewShare = 0.01
)

// assess gives a fix its covariance and existence. The format has no room for all of a covariance,
// so what is missing is taken at its worst, and each stated figure is taken to have been rounded down.
func (s *Sensor) assess(f *fix.Fix, record Record) {
	stated, _, _ := splitItems(accuracies, record[Accuracies]) // Split has checked it; an absent one gives none
	sigmaM := s.PositionSigmaM
	f.Existence = confirmedExistence
	if coasting.in(record) {
		f.Existence, sigmaM = coastingExistence, coastingFactor*sigmaM
	}
	if tentative.in(record) {
		f.Existence = tentativeExistence
	}
	if !setPositionError(f, stated) {
		f.AddPositionError(0, sigmaM, sigmaM)
	}
	switch sigmas := stated[VelocitySigmas]; {
	case record[Velocity] == nil:
		f.AddVelocityError(0, fix.UnknownSpeed, fix.UnknownSpeed)
	case sigmas == nil:
		f.AddVelocityError(0, s.SpeedSigma, s.SpeedSigma)
	default:
		east, north := (float64(sigmas[0])+1)*VelocityPerUnit, (float64(sigmas[1])+1)*VelocityPerUnit
		f.AddVelocityError(0, math.Sqrt2*north, math.Sqrt2*east)
	}
	f.AllowForAnyCorrelation()
}

// setPositionError reports whether the track states one. Two sigmas without their covariance are
// widened by √2, which covers an ellipse at any slant.
func setPositionError(f *fix.Fix, stated Record) bool {
	metres, cross, degrees := stated[PositionSigmas], stated[PositionCross], stated[DegreeSigmas]
	var eastM, northM float64
	switch {
	case metres != nil:
		eastM, northM = roundedUp(metres)*MetresPerUnit, roundedUp(metres[2:])*MetresPerUnit
	case degrees != nil:
		scale := geo.ScaleAt(f.Lat)
		northM, eastM = roundedUp(degrees)*DegreesPerUnit*scale.NorthM, roundedUp(degrees[2:])*DegreesPerUnit*scale.EastM
	default:
		return false
	}
	if metres != nil && cross != nil && math.Pow(signed16(cross)*MetresPerUnit, 2) < eastM*northM {
		root := signed16(cross) * MetresPerUnit
		roundingM2 := (2*math.Abs(root) + MetresPerUnit) * MetresPerUnit
		f.Cov[gaussian.EE], f.Cov[gaussian.NN] = eastM*eastM+roundingM2, northM*northM+roundingM2
		f.Cov[gaussian.EN] = root * math.Abs(root)
	} else {
		f.AddPositionError(0, math.Sqrt2*northM, math.Sqrt2*eastM)
	}
	(*gaussian.Matrix)(&f.Cov).AddRound(skewShare*(eastM*eastM+northM*northM), 0)
	return true
}

func roundedUp(data []byte) float64 { return unsigned16(data) + 1 }
