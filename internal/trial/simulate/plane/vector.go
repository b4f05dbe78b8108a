// Package plane is the flat geometry in which the simulator works. It shares no arithmetic with
// the service, so that a mistake in one cannot hide the same mistake in the other.
package plane

import "math"

// Radian is a degree, in radians.
const Radian = math.Pi / 180

// Vector has an east and a north part.
type Vector struct{ X, Y float64 }

// Heading returns the unit vector at an angle clockwise from north.
func Heading(radians float64) Vector {
	sin, cos := math.Sincos(radians)
	return Vector{sin, cos}
}

// Bearing is the vector's angle clockwise from north.
func (a Vector) Bearing() float64 { return math.Atan2(a.X, a.Y) }

// Plus returns a + b.
func (a Vector) Plus(b Vector) Vector { return Vector{a.X + b.X, a.Y + b.Y} }

// Minus returns a − b.
func (a Vector) Minus(b Vector) Vector { return Vector{a.X - b.X, a.Y - b.Y} }

// Times returns k a.
func (a Vector) Times(k float64) Vector { return Vector{k * a.X, k * a.Y} }

// Dot returns a · b.
func (a Vector) Dot(b Vector) float64 { return a.X*b.X + a.Y*b.Y }

// Length returns |a|.
func (a Vector) Length() float64 { return math.Sqrt(a.Dot(a)) }

// Right returns the vector turned a quarter clockwise.
func (a Vector) Right() Vector { return Vector{a.Y, -a.X} }

// Polar returns the vector's direction, north if it has none, and its length.
func (a Vector) Polar() (unit Vector, length float64) {
	if length = a.Length(); length == 0 {
		return Vector{0, 1}, 0
	}
	return a.Times(1 / length), length
}

// Outer returns a a'.
func (a Vector) Outer() Matrix { return Matrix{a.X * a.X, a.X * a.Y, a.X * a.Y, a.Y * a.Y} }

// Matrix is a 2x2 matrix.
type Matrix struct{ XX, XY, YX, YY float64 }

// Round returns the covariance with one variance in every direction.
func Round(variance float64) Matrix { return Matrix{XX: variance, YY: variance} }

// Ellipse returns the covariance with one variance along a unit vector, and another across it.
func Ellipse(unit Vector, along, across float64) Matrix {
	return unit.Outer().Times(along - across).Plus(Round(across))
}

// Plus returns a + b.
func (a Matrix) Plus(b Matrix) Matrix {
	return Matrix{a.XX + b.XX, a.XY + b.XY, a.YX + b.YX, a.YY + b.YY}
}

// Minus returns a − b.
func (a Matrix) Minus(b Matrix) Matrix {
	return Matrix{a.XX - b.XX, a.XY - b.XY, a.YX - b.YX, a.YY - b.YY}
}

// Times returns k a.
func (a Matrix) Times(k float64) Matrix { return Matrix{k * a.XX, k * a.XY, k * a.YX, k * a.YY} }

// Mul returns a b.
func (a Matrix) Mul(b Matrix) Matrix {
	return Matrix{a.XX*b.XX + a.XY*b.YX, a.XX*b.XY + a.XY*b.YY, a.YX*b.XX + a.YY*b.YX, a.YX*b.XY + a.YY*b.YY}
}

// Apply returns a v.
func (a Matrix) Apply(v Vector) Vector { return Vector{a.XX*v.X + a.XY*v.Y, a.YX*v.X + a.YY*v.Y} }

// Form returns v' a v.
func (a Matrix) Form(v Vector) float64 { return v.Dot(a.Apply(v)) }

// T returns the transpose.
func (a Matrix) T() Matrix { return Matrix{a.XX, a.YX, a.XY, a.YY} }

// Det returns the determinant.
func (a Matrix) Det() float64 { return a.XX*a.YY - a.XY*a.YX }

// Inverse returns a⁻¹.
func (a Matrix) Inverse() Matrix { return Matrix{a.YY, -a.XY, -a.YX, a.XX}.Times(1 / a.Det()) }

// symmetric removes the asymmetry that rounding leaves, which would grow in a filter.
func (a Matrix) symmetric() Matrix {
	mean := (a.XY + a.YX) / 2
	return Matrix{a.XX, mean, mean, a.YY}
}
