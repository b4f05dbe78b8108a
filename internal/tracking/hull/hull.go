// Package hull allows for ships not being points. A broadcast gives the antenna, often near the stern, and a radar
// gives the middle of the side that it sees. The picture gives the hull's centre, and no site's covariance knows the difference.
package hull

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// Axis is the direction in which a hull points. The zero Axis is unknown.
type Axis struct {
	East, North float64 // a unit vector
	Doubt       float64 // the variance of its angle, in radians
}

// AxisOf returns the axis of a vessel with some velocity, from its stated heading or else from its course.
func AxisOf(headingDeg api.Optional[float64], ve, vn float64) Axis {
	const compass, leeway, sidewaysMps2, slowestMps = 0.05 * 0.05, 0.1 * 0.1, 0.3 * 0.3, 0.8
	if headingDeg.Given {
		sin, cos := portable.SinCos(geo.WrapLon(headingDeg.Value) * geo.RadiansPerDegree / 2)
		return Axis{2 * sin * cos, float64(cos*cos) - float64(sin*sin), compass}
	}
	speed := math.Sqrt(float64(ve*ve) + float64(vn*vn))
	if speed < slowestMps {
		return Axis{}
	}
	return Axis{ve / speed, vn / speed, leeway + sidewaysMps2/(speed*speed)}
}

func (a Axis) known() bool { return a != Axis{} }

// ellipse returns the covariance with these deviations along the hull and across it.
func (a Axis) ellipse(alongM, acrossM float64) gaussian.Plane {
	along, across := float64(alongM*alongM), float64(acrossM*acrossM)
	if !a.known() {
		return gaussian.Round((along + across) / 2)
	}
	return gaussian.Round(across+float64(a.Doubt*along)).Plus(max(0, along-across), gaussian.Outer(a.East, a.North))
}

// Hull is what is known of a vessel's shape. The zero Hull is a point.
type Hull struct {
	LengthM, BeamM float64
	Axis
}

// Stated returns the hull that a vessel says it has. The particulars may be nil.
func Stated(particulars *api.Particulars, axis Axis) Hull {
	const longestM, slenderest = 460, 10
	length, beam := particulars.SizeM()
	length = min(length, longestM)
	return Hull{length, max(length/slenderest, min(beam, length/2)), axis}
}

const (
	// A radar's point lies about these shares of the length and of the beam from the centre.
	echoAlong, echoAcross = 0.17, 0.4
	// An antenna whose place is not stated lies about these shares from it.
	antennaAlong, antennaAcross = 0.3, 0.25
)

// Along returns a variance along the axis, or its mean over all directions if the axis is unknown.
func (a Axis) Along(p gaussian.Plane) float64 {
	if !a.known() {
		return (p.EE + p.NN) / 2
	}
	return p.Quadratic(a.East, a.North)
}

// AtLeast returns the hull, made long enough to explain some variance of its echoes along it.
func (h Hull) AtLeast(alongM2 float64) Hull {
	const longestM, slenderness = 400, 7
	if lengthM := min(longestM, math.Sqrt(max(0, alongM2))/seenAlong); lengthM > h.LengthM {
		h.LengthM, h.BeamM = lengthM, max(h.BeamM, lengthM/slenderness)
	}
	return h
}

const seenAlong = 0.12

// Echo returns the covariance of a radar's or a camera's point about the hull's centre.
func (h Hull) Echo() gaussian.Plane { return h.ellipse(echoAlong*h.LengthM, echoAcross*h.BeamM) }

// Centre returns the way from a vessel's antenna to its hull's centre, and the covariance of that.
// The particulars may be nil, and lengthM is what the hull is otherwise known to measure.
func Centre(particulars *api.Particulars, lengthM float64, axis Axis) (eastM, northM float64, doubt gaussian.Plane) {
	if particulars == nil || particulars.ToBowM == 0 || particulars.ToSternM == 0 {
		h := Stated(particulars, axis)
		return 0, 0, axis.ellipse(antennaAlong*max(h.LengthM, lengthM), antennaAcross*h.BeamM)
	}
	forward, starboard := (particulars.ToBowM-particulars.ToSternM)/2, (particulars.ToStarboardM-particulars.ToPortM)/2
	if !axis.known() {
		return 0, 0, axis.ellipse(forward, starboard)
	}
	eastM, northM = float64(forward*axis.East)+float64(starboard*axis.North), float64(forward*axis.North)-float64(starboard*axis.East)
	return eastM, northM, doubt.Plus(axis.Doubt, gaussian.Outer(northM, -eastM))
}

// Covers reports whether a point so far from the hull's centre, and so uncertain, may be an echo of it.
func (h Hull) Covers(eastM, northM float64, cov gaussian.Plane) bool {
	const sigmas = 2.5
	if !h.known() {
		reachM := float64(h.LengthM/2) + float64(sigmas*math.Sqrt((cov.EE+cov.NN)/2))
		return float64(eastM*eastM)+float64(northM*northM) < reachM*reachM
	}
	along, across := float64(eastM*h.East)+float64(northM*h.North), float64(eastM*h.North)-float64(northM*h.East)
	acrossM2 := cov.Quadratic(h.North, -h.East) + float64(h.Doubt*along*along)
	return math.Abs(along) < float64(h.LengthM/2)+float64(sigmas*math.Sqrt(cov.Quadratic(h.East, h.North))) &&
		math.Abs(across) < float64(h.BeamM/2)+float64(sigmas*math.Sqrt(acrossM2))
}
