package alerts

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

const knotMps = 1852.0 / 3600

// point is a place on the Earth.
type point struct{ Lat, Lon float64 }

// vector is metres, or metres a second, east and north.
type vector struct{ East, North float64 }

func positionOf(s *api.State) point  { return point{s.Lat, s.Lon} }
func velocityOf(s *api.State) vector { return vector{s.Ve, s.Vn} }
func speedOf(s *api.State) float64   { return velocityOf(s).length() }

// to is the way from one point to another that is near it.
func (p point) to(q point) vector {
	scale := geo.ScaleAt(float64((p.Lat + q.Lat) / 2))
	return vector{float64(geo.WrapLon(q.Lon-p.Lon) * scale.EastM), float64((q.Lat - p.Lat) * scale.NorthM)}
}

func (p point) distanceM(q point) float64 { return p.to(q).length() }

func (p point) moved(by vector) point {
	scale := geo.ScaleAt(p.Lat)
	return point{p.Lat + by.North/scale.NorthM, geo.WrapLon(p.Lon + by.East/scale.EastM)}
}

func (a vector) plus(b vector) vector   { return vector{a.East + b.East, a.North + b.North} }
func (a vector) minus(b vector) vector  { return vector{a.East - b.East, a.North - b.North} }
func (a vector) times(k float64) vector { return vector{float64(a.East * k), float64(a.North * k)} }
func (a vector) dot(b vector) float64   { return float64(a.East*b.East) + float64(a.North*b.North) }
func (a vector) length() float64        { return math.Sqrt(a.dot(a)) }
func (a vector) right() vector          { return vector{a.North, -a.East} }

// sigmaM is the root of the position's mean variance on the two axes.
func sigmaM(s *api.State) float64 { return math.Sqrt((s.Cov[0] + s.Cov[4]) / 2) }

// sigmaMps is the same for the velocity.
func sigmaMps(s *api.State) float64 { return math.Sqrt((s.Cov[7] + s.Cov[9]) / 2) }

// varianceAlong is the variance, along a unit vector, of where a state leads after some seconds.
func varianceAlong(s *api.State, u vector, seconds float64) float64 {
	c := &s.Cov
	form := func(ee, en, nn float64) float64 {
		return u.dot(vector{u.dot(vector{ee, en / 2}), u.dot(vector{en / 2, nn})})
	}
	position, cross, velocity := form(c[0], c[1]+c[1], c[4]), form(c[2], c[3]+c[5], c[6]), form(c[7], c[8]+c[8], c[9])
	return position + float64(seconds*(cross+cross+float64(seconds*velocity)))
}

// chanceWithin is the chance that a normal variable lies within ±limit. The logistic curve is
// within 0.01 of the normal distribution function.
func chanceWithin(limit, mean, sigma float64) float64 {
	below := func(x float64) float64 { return 1 / (1 + portable.Exp(-1.702*(x-mean)/sigma)) }
	return below(limit) - below(-limit)
}
