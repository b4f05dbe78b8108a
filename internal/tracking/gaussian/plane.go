package gaussian

import "math"

// Plane is a symmetric 2x2 matrix, east and north: the position block of a covariance, or its speed block.
type Plane struct{ EE, EN, NN float64 }

// Round returns the plane with one variance in every direction.
func Round(variance float64) Plane { return Plane{EE: float64(variance), NN: float64(variance)} }

// Outer returns vv' for v = (east, north).
func Outer(east, north float64) Plane {
	return Plane{float64(east * east), float64(east * north), float64(north * north)}
}

// Position returns the position block.
func (m *Matrix) Position() Plane { return Plane{m[EE], m[EN], m[NN]} }

// Speed returns the speed block.
func (m *Matrix) Speed() Plane { return Plane{m[UU], m[UV], m[VV]} }

// AddPosition adds p to the position block.
func (m *Matrix) AddPosition(p Plane) {
	m[EE] += p.EE
	m[EN] += p.EN
	m[NN] += p.NN
}

// Plus returns p + k·other.
func (p Plane) Plus(k float64, other Plane) Plane {
	return Plane{p.EE + float64(k*other.EE), p.EN + float64(k*other.EN), p.NN + float64(k*other.NN)}
}

// Det returns the determinant.
func (p Plane) Det() float64 { return float64(p.EE*p.NN) - float64(p.EN*p.EN) }

// Major returns the greatest variance in any direction.
func (p Plane) Major() float64 {
	half := float64((p.EE - p.NN) / 2)
	return float64((p.EE+p.NN)/2) + math.Sqrt(float64(half*half)+float64(p.EN*p.EN))
}

// Inverse returns the inverse of a positive definite plane.
func (p Plane) Inverse() Plane {
	r := 1 / p.Det()
	return Plane{float64(p.NN * r), float64(-p.EN * r), float64(p.EE * r)}
}

// Times returns p·v for v = (east, north).
func (p Plane) Times(east, north float64) (float64, float64) {
	return float64(p.EE*east) + float64(p.EN*north), float64(p.EN*east) + float64(p.NN*north)
}

// Quadratic returns v'·p·v for v = (east, north).
func (p Plane) Quadratic(east, north float64) float64 {
	return float64(east*(float64(p.EE*east)+float64(2*p.EN*north))) + float64(north*p.NN*north)
}

// Distance returns the squared Mahalanobis distance v'·p⁻¹·v for v = (east, north).
func (p Plane) Distance(east, north float64) float64 {
	return Plane{p.NN, -p.EN, p.EE}.Quadratic(east, north) / p.Det()
}

// TraceWith returns the trace of p·other.
func (p Plane) TraceWith(other Plane) float64 {
	return float64(p.EE*other.EE) + float64(2*p.EN*other.EN) + float64(p.NN*other.NN)
}
