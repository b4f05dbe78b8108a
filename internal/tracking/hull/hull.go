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
	// No ship makes this speed so far off its heading. Its compass is wrong, or it is double-ended.
	const steamingMps, leastCosine = 3, 0.87
	speed := math.Sqrt(float64(ve*ve) + float64(vn*vn))
	if headingDeg.Given {
		sin, cos := portable.SinCos(geo.WrapLon(headingDeg.Value) * geo.RadiansPerDegree / 2)
		stated := Axis{2 * sin * cos, float64(cos*cos) - float64(sin*sin), compass}
		if speed < steamingMps || float64(stated.East*ve)+float64(stated.North*vn) > leastCosine*speed {
			return stated
		}
	}
	if speed < slowestMps {
		return Axis{}
	}
	return Axis{ve / speed, vn / speed, leeway + sidewaysMps2/(speed*speed)}
}

// AxisAlong returns the axis along which some echoes are scattered, if they plainly are.
func AxisAlong(scatter gaussian.Plane) Axis {
	const leastM2, roundest, leastDoubt = 200, 0.4, 0.02
	mean, half := float64((scatter.EE+scatter.NN)/2), float64((scatter.EE-scatter.NN)/2)
	radius := math.Sqrt(float64(half*half) + float64(scatter.EN*scatter.EN))
	along, across := mean+radius, max(0, mean-radius)
	if along < leastM2 || across > roundest*along {
		return Axis{}
	}
	east, north := math.Sqrt(max(0, 1+half/radius)/2), math.Sqrt(max(0, 1-half/radius)/2)
	return Axis{east, math.Copysign(north, scatter.EN), leastDoubt + across/(4*along)}
}

// IsKnown reports whether anything gives the direction.
func (a Axis) IsKnown() bool { return a != Axis{} }

// ellipse returns the covariance with these deviations along the hull and across it.
func (a Axis) ellipse(alongM, acrossM float64) gaussian.Plane {
	along, across := float64(alongM*alongM), float64(acrossM*acrossM)
	if !a.IsKnown() {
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
	if particulars.MayBeLonger() {
		length = max(length, slenderness*beam)
	}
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
	if !a.IsKnown() {
		return (p.EE + p.NN) / 2
	}
	return p.Quadratic(a.East, a.North)
}

// Across is Along for the other axis.
func (a Axis) Across(p gaussian.Plane) float64 { return p.EE + p.NN - a.Along(p) }

// AtLeast returns the hull, made long enough to explain some variance of its echoes along it. A stated length may be
// wrong, but a yacht among others at their moorings is not a ship.
func (h Hull) AtLeast(alongM2 float64) Hull {
	const mostUnderstated = 2.5
	longestM := LongestM
	if h.LengthM > 0 {
		longestM = min(longestM, mostUnderstated*h.LengthM)
	}
	if lengthM := min(longestM, math.Sqrt(max(0, alongM2))/seenAlong); lengthM > h.LengthM {
		h.LengthM, h.BeamM = lengthM, max(h.BeamM, lengthM/slenderness)
	}
	return h
}

// LongestM is the length of the longest ships.
const LongestM = 400.0

const seenAlong, usualShipM, slenderness = 0.17, 100.0, 7

// Of returns a usual hull of some length that lies along the axis.
func (a Axis) Of(lengthM float64) Hull { return Hull{lengthM, lengthM / slenderness, a} }

// Echo returns the covariance of a radar's or a camera's point about the hull's centre.
func (h Hull) Echo() gaussian.Plane { return h.ellipse(echoAlong*h.LengthM, echoAcross*h.BeamM) }

// AnyUpTo returns a covariance whose 99% ellipse holds the centre of any hull up to some length, from an echo on either end of it.
func (a Axis) AnyUpTo(lengthM float64) gaussian.Plane {
	const along, across = 0.145, 0.03 // with the report's own error, three of these reach the end and the side
	if !a.IsKnown() {
		return gaussian.Round(float64(along * lengthM * along * lengthM))
	}
	return a.ellipse(along*lengthM, across*lengthM)
}

// Antenna returns the covariance of an antenna about the hull's centre, when nothing says where it is.
func (h Hull) Antenna() gaussian.Plane {
	return h.ellipse(antennaAlong*h.LengthM, antennaAcross*h.BeamM)
}

// Centre returns the way from a vessel's antenna to its hull's centre, and the covariance of that.
// The particulars may be nil.
func Centre(particulars *api.Particulars, axis Axis) (eastM, northM float64, doubt gaussian.Plane) {
	if particulars == nil || particulars.ToBowM == 0 || particulars.ToSternM == 0 {
		return 0, 0, Stated(particulars, axis).Antenna()
	}
	forward, starboard := (particulars.ToBowM-particulars.ToSternM)/2, (particulars.ToStarboardM-particulars.ToPortM)/2
	if !axis.IsKnown() {
		return 0, 0, axis.ellipse(forward, starboard)
	}
	eastM, northM = float64(forward*axis.East)+float64(starboard*axis.North), float64(forward*axis.North)-float64(starboard*axis.East)
	return eastM, northM, doubt.Plus(axis.Doubt, gaussian.Outer(northM, -eastM))
}

// IsCentred reports whether a vessel of over some length says that its antenna is exactly amidships. Few really are. The particulars may be nil.
func IsCentred(particulars *api.Particulars, overM float64) bool {
	return particulars != nil && particulars.ToBowM > overM/2 && math.Abs(particulars.ToBowM-particulars.ToSternM) <= 1
}

// A transponder is set up wrongly this often: bow for stern, another ship's size, a compass that is out.
// Its antenna then lies about these shares of the length from where it should.
const wrongChance, wrongAlong, wrongAcross = 0.05, 0.4, 0.1

// Unchecked returns what to add to a broadcast's covariance when no echo bears on it.
// A ship that has not yet said how long it is is taken to be of a usual length.
func (h Hull) Unchecked(isShip bool) gaussian.Plane {
	if h.LengthM == 0 && isShip {
		return h.Of(usualShipM).Antenna()
	}
	const reachingBowForStern, boatM2 = 0.4, 2 * 2 // even a boat's antenna is some way from its centre
	return gaussian.Round(boatM2).Plus(reachingBowForStern, h.ellipse(wrongAlong*h.LengthM, wrongAcross*h.LengthM))
}

// Misplaced returns what to add to a broadcast's covariance when the echoes lie so far from the centre that it gives,
// with some noise. That is the chance that it is wrong, by Bayes' rule, times the error that it would then have.
func (h Hull) Misplaced(particulars *api.Particulars, echoesM [2]float64, noise gaussian.Plane) gaussian.Plane {
	const meanAlong, meanAcross, unstatedChance, centredChance, centredFromM = 0.08, 0.45, 0.25, 0.5, 60
	chance, lengthM := wrongChance, h.LengthM
	if statedM, _ := particulars.SizeM(); statedM == 0 { // then it is wrong if it is a ship at all
		chance, lengthM = max(unstatedChance, min(0.9, lengthM/usualShipM)), max(lengthM, usualShipM)
	} else if IsCentred(particulars, centredFromM) {
		chance = centredChance
	}
	east, north := echoesM[0], echoesM[1]
	right, offset := noise.Plus(1, h.ellipse(meanAlong*h.LengthM, meanAcross*h.BeamM)), h.ellipse(wrongAlong*lengthM, wrongAcross*lengthM)
	wrong := right.Plus(1, offset)
	logOdds := portable.Log(chance/(1-chance)*math.Sqrt(right.Det()/wrong.Det())) + float64((right.Distance(east, north)-wrong.Distance(east, north))/2)
	east, north = offset.Times(wrong.Inverse().Times(east, north))
	left := right.Inverse().Plus(1, offset.Plus(1, gaussian.Round(1)).Inverse()).Inverse()
	return gaussian.Plane{}.Plus(reaching(1/(1+portable.Exp(-logOdds))), left.Plus(1, gaussian.Outer(east, north)))
}

// reaching returns the weight to give a place of some chance. The chance itself gives the right variance, but its 99% ellipse
// would stop short of a place that has up to a tenth, and a ship that is misdescribed is so for good.
func reaching(chance float64) float64 {
	const times, enough = 4, 0.2
	return max(chance, min(times*chance, enough))
}

// Place returns where a point so far from the hull's centre, and so uncertain, lies: the length that the hull needs
// to reach it, and its squared distance from the hull's side, in sigmas.
func (h Hull) Place(eastM, northM float64, cov gaussian.Plane) (neededM, aside float64) {
	const placeSigmas = 1.5
	slackM := float64(placeSigmas * math.Sqrt(h.Along(cov)))
	if !h.IsKnown() {
		return 2 * (math.Sqrt(float64(eastM*eastM)+float64(northM*northM)) - slackM), 0
	}
	along, across := float64(eastM*h.East)+float64(northM*h.North), float64(eastM*h.North)-float64(northM*h.East)
	beyondM := max(0, math.Abs(across)-float64(h.BeamM/2))
	return 2 * (math.Abs(along) - slackM), beyondM * beyondM / (cov.Quadratic(h.North, -h.East) + float64(h.Doubt*along*along))
}
