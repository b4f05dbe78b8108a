package plane

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// Point is a place on the Earth.
type Point struct{ Lat, Lon float64 }

// Vector is metres, or metres a second, east and north.
type Vector struct{ East, North float64 }

// PositionOf returns a state's place.
func PositionOf(s *api.State) Point { return Point{s.Lat, s.Lon} }

// VelocityOf returns a state's velocity.
func VelocityOf(s *api.State) Vector { return Vector{s.Ve, s.Vn} }

// SpeedOf returns a state's speed, in metres a second.
func SpeedOf(s *api.State) float64 { return VelocityOf(s).Length() }

// To is the way from one point to another that is near it.
func (p Point) To(q Point) Vector {
	scale := geo.ScaleAt(float64((p.Lat + q.Lat) / 2))
	return Vector{float64(geo.WrapLon(q.Lon-p.Lon) * scale.EastM), float64((q.Lat - p.Lat) * scale.NorthM)}
}

// DistanceM returns how far it is to another point nearby.
func (p Point) DistanceM(q Point) float64 { return p.To(q).Length() }

// Moved returns the point at the end of a way, in metres.
func (p Point) Moved(by Vector) Point {
	scale := geo.ScaleAt(p.Lat)
	return Point{p.Lat + by.North/scale.NorthM, geo.WrapLon(p.Lon + by.East/scale.EastM)}
}

// Plus returns the sum.
func (a Vector) Plus(b Vector) Vector { return Vector{a.East + b.East, a.North + b.North} }

// Minus returns the difference.
func (a Vector) Minus(b Vector) Vector { return Vector{a.East - b.East, a.North - b.North} }

// Times returns the vector scaled.
func (a Vector) Times(k float64) Vector { return Vector{float64(a.East * k), float64(a.North * k)} }

// Dot returns the scalar product.
func (a Vector) Dot(b Vector) float64 { return float64(a.East*b.East) + float64(a.North*b.North) }

// Length returns the Euclidean length.
func (a Vector) Length() float64 { return math.Sqrt(a.Dot(a)) }

// Right returns the vector turned a quarter clockwise.
func (a Vector) Right() Vector { return Vector{a.North, -a.East} }

// SigmaM is the root of the position's mean variance on the two axes.
func SigmaM(s *api.State) float64 { return math.Sqrt((s.Cov[0] + s.Cov[4]) / 2) }

// SigmaMps is the same for the velocity.
func SigmaMps(s *api.State) float64 { return math.Sqrt((s.Cov[7] + s.Cov[9]) / 2) }
