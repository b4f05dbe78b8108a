package compact

import (
	"encoding/binary"
	"math"
)

// Ellipse is the uncertainty of a position, as one sigma along each of two perpendicular axes.
type Ellipse struct {
	MajorM, MinorM float64
	AngleRad       float64 // of the major axis, from east towards north
}

// Cov returns the covariance of (east m, north m) that the ellipse stands for.
func (e Ellipse) Cov() (ee, en, nn float64) {
	sin, cos := math.Sincos(e.AngleRad)
	major, minor := e.MajorM*e.MajorM, e.MinorM*e.MinorM
	return major*cos*cos + minor*sin*sin, (major - minor) * sin * cos, major*sin*sin + minor*cos*cos
}

// Sigmas lie on a logarithmic scale, from 1 cm to more than the size of the earth in steps of 0.03%.
const (
	leastSigmaM      = 0.01
	stepsPerDoubling = 2048
	stepsPerHalfTurn = 1 << 16
)

func sigmaM(code uint16) float64   { return leastSigmaM * math.Exp2(float64(code)/stepsPerDoubling) }
func angleRad(code uint16) float64 { return float64(code) * math.Pi / stepsPerHalfTurn }

func ellipseAt(b []byte) Ellipse {
	le := binary.LittleEndian
	return Ellipse{MajorM: sigmaM(le.Uint16(b)), MinorM: sigmaM(le.Uint16(b[2:])), AngleRad: angleRad(le.Uint16(b[4:]))}
}

// roundOutward returns the codes of an ellipse which, drawn about the rounded position at one sigma
// or more, holds the given covariance's ellipse drawn about the exact one.
//
// Rounding the axes up is not enough: a thin ellipse pokes out of one that is slightly turned or moved.
// So the angle is rounded first, and the covariance is bounded in that frame: with correlation ρ,
// [a c; c b] ≤ (1+|ρ|) [a 0; 0 b]. Then both axes grow by the share of the shorter that the centre may move.
func roundOutward(ee, en, nn float64) (major, minor, angle uint16) {
	angle = uint16(int(math.Round(math.Atan2(2*en, ee-nn) / 2 * stepsPerHalfTurn / math.Pi)))
	sin, cos := math.Sincos(angleRad(angle))
	const least = leastSigmaM * leastSigmaM
	a := max(least, ee*cos*cos+2*en*sin*cos+nn*sin*sin)
	b := max(least, ee*sin*sin-2*en*sin*cos+nn*cos*cos)
	c := (nn-ee)*sin*cos + en*(cos*cos-sin*sin)
	forTurning := math.Sqrt(1 + math.Abs(c)/math.Sqrt(a*b))
	forMoving := positionErrorM / math.Sqrt(min(a, b))
	growth := forTurning + forMoving
	return sigmaCode(growth * math.Sqrt(a)), sigmaCode(growth * math.Sqrt(b)), angle
}

func sigmaCode(sigmaM float64) uint16 {
	return uint16(min(math.MaxUint16, math.Ceil(math.Log2(sigmaM/leastSigmaM)*stepsPerDoubling)))
}
