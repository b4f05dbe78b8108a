package remote

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A straight line fails within minutes inshore, and a vessel that lay still may have left. So the ellipse's axes grow with age at
// speeds that hold 99% of real vessels, and its centre goes only part of the way. journal/late-fixes.md has the fit.
const (
	chiSquare99 = 9.21
	// Along its course a vessel strays at √(strayMps² + speed²). Across it, only asideShare of its speed counts.
	strayMps, asideShare = 4, 0.6
	// The centre makes all the way at first, and lastingShare of it after some times steadyS.
	lastingShare, steadyS = 0.4, 180

	// A vessel that is slower than stillMps, and says that it is anchored or moored, keeps within swingM for staysS. Then it may have left.
	stillMps, swingM, staysS = 1, 200, 45 * 60
	atAnchor, moored         = 1, 5

	// fastestMps is what any vessel is taken to be able to make, and slackM how far apart two fixes of one place may be.
	fastestMps, slackM = 25, 1000
)

func square(x float64) float64 { return float64(x * x) }

// speed allows for one that was not stated.
func (f *fix) speed() float64 { return math.Sqrt(square(f.ve) + square(f.vn) + square(f.sigmaMps)) }

func (f *fix) isBerthed() bool {
	return f.status.Given && (f.status.Value == atAnchor || f.status.Value == moored && !f.shuttles()) && f.speed() < stillMps
}

// shuttles tells the kinds that lie alongside only for minutes: fast craft, pilot boats, tugs and their like, and passenger ships.
func (f *fix) shuttles() bool { return 40 <= f.particulars.ShipType && f.particulars.ShipType < 70 }

// reachM is the furthest from a fix that its vessel can be at some time, earlier or later.
func (f *fix) reachM(timeMs int64) float64 {
	seconds := float64(max(timeMs-f.seenMs, f.fixMs-timeMs)) / 1000
	return slackM + float64(4*f.sigmaM) + float64(max(fastestMps, float64(2*f.speed()))*seconds)
}

// fits reports whether one vessel could have made both fixes.
func (f *fix) fits(other *fix) bool {
	return f.distanceM(other.lat, other.lon) <= max(f.reachM(other.fixMs), other.reachM(f.fixMs))
}

// expects reports whether a later fix lies within the ellipse that this one has by then.
func (f *fix) expects(later *fix) bool {
	s, _ := f.reckon(turnAt(keyOf(f.mmsi), later.fixMs))
	return square(offset(s.Lat, s.Lon, later.lat, later.lon).length()) <= chiSquare99*(s.Cov[gaussian.EE]+s.Cov[gaussian.NN])
}

func (f *fix) distanceM(lat, lon float64) float64 { return offset(f.lat, f.lon, lat, lon).length() }

type way struct{ eastM, northM float64 }

func offset(fromLat, fromLon, lat, lon float64) way {
	scale := geo.ScaleAt((fromLat + lat) / 2)
	return way{float64(geo.WrapLon(lon-fromLon) * scale.EastM), float64((lat - fromLat) * scale.NorthM)}
}

func (w way) length() float64 { return math.Sqrt(square(w.eastM) + square(w.northM)) }

// reckon returns one state that holds for all of a turn, and the radius about it that the vessel cannot have left.
func (f *fix) reckon(turn turn) (s api.State, boundM float64) {
	const furthestLat = 89.9
	ageS := float64(max(turn.endMs()-f.seenMs, turnMs)) / 1000
	sailedS := float64(max(turn.endMs()-turnMs/2-f.fixMs, 0)) / 1000
	sailedS *= lastingShare + (1-lastingShare)/(1+sailedS/steadyS)
	speed, leastM2 := f.speed(), square(f.sigmaM)
	if f.isBerthed() {
		ageS, sailedS, leastM2 = max(0, ageS-staysS), 0, leastM2+swingM*swingM/chiSquare99
	}
	scale, made := geo.ScaleAt(f.lat), way{float64(f.ve * sailedS), float64(f.vn * sailedS)}
	s.Lat = min(max(f.lat+made.northM/scale.NorthM, -furthestLat), furthestLat)
	s.Lon, s.Ve, s.Vn = geo.WrapLon(f.lon+made.eastM/scale.EastM), f.ve, f.vn

	// P = σ²I + t² (a I + b v v′), where a is the variance of straying sideways, and b adds the rest along the course.
	a := (strayMps*strayMps + square(f.sigmaMps) + square(asideShare*f.ve) + square(asideShare*f.vn)) / chiSquare99
	b := float64(square(ageS) * ((1 - asideShare*asideShare) / chiSquare99))
	round := leastM2 + float64(square(ageS)*a)
	s.Cov[gaussian.EE], s.Cov[gaussian.NN] = round+float64(b*square(f.ve)), round+float64(b*square(f.vn))
	s.Cov[gaussian.EN] = float64(b*f.ve*f.vn) + 0
	ofSpeed := (strayMps*strayMps + square(speed)) / 2 // it may be on any course by now
	s.Cov[gaussian.UU], s.Cov[gaussian.VV] = ofSpeed, ofSpeed
	return s, math.Ceil(f.reachM(turn.endMs()) + made.length())
}
