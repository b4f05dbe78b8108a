package fix

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// UnknownSpeed is the sigma, in m/s, of a velocity that nobody has measured.
const UnknownSpeed = 10

// ArrivalSigmaS is the doubt about the time of a radar's fix that is timed by its arrival: it is of some moment of the antenna's last turn.
const ArrivalSigmaS = 3.0

// AddPositionError adds an independent error with one sigma along a direction and another across it.
func (f *Fix) AddPositionError(degrees, alongM, acrossM float64) {
	var first, second gaussian.Vector
	first.E, first.N = Toward(degrees, alongM)
	second.E, second.N = Toward(degrees+90, acrossM)
	f.addError(first, second)
}

// AddVelocityError does the same for the velocity, in m/s.
func (f *Fix) AddVelocityError(degrees, along, across float64) {
	var first, second gaussian.Vector
	first.U, first.V = Toward(degrees, along)
	second.U, second.V = Toward(degrees+90, across)
	f.addError(first, second)
}

func (f *Fix) addError(first, second gaussian.Vector) {
	cov := (*gaussian.Matrix)(&f.Cov)
	cov.AddOuter(1, &first)
	cov.AddOuter(1, &second)
}

// AddTimeError allows for a fix that was taken earlier or later than it says: the target is then
// somewhere else along its course.
func (f *Fix) AddTimeError(sigmaS float64) {
	cov := (*gaussian.Matrix)(&f.Cov)
	cov.AddOuter(sigmaS*sigmaS, &gaussian.Vector{E: f.Ve, N: f.Vn})
	cov[gaussian.EE] += sigmaS * sigmaS * cov[gaussian.UU]
	cov[gaussian.EN] += sigmaS * sigmaS * cov[gaussian.UV]
	cov[gaussian.NN] += sigmaS * sigmaS * cov[gaussian.VV]
}

// AllowForAnyCorrelation is for a tracker's output that gives the errors of position and velocity but
// not how they go together. Whatever B is, [A B; B' C] is no larger than [2A 0; 0 2C].
func (f *Fix) AllowForAnyCorrelation() { (*gaussian.Matrix)(&f.Cov).Scale(2) }

// SetMotion sets the velocity from a speed in m/s and a course, either of which may be NaN for
// "not known". What is known has the error sigma, in m/s, and courseSigma, in degrees.
func (f *Fix) SetMotion(speed, course, sigma, courseSigma float64) {
	switch {
	case math.IsNaN(speed):
		f.AddVelocityError(0, UnknownSpeed, UnknownSpeed)
	case math.IsNaN(course):
		f.AddVelocityError(0, math.Hypot(sigma, speed), math.Hypot(sigma, speed))
	default:
		f.Ve, f.Vn = Toward(course, speed)
		f.AddVelocityError(course, sigma, math.Hypot(sigma, speed*courseSigma*math.Pi/180))
	}
}
