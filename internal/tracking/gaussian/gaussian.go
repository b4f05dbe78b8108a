// Package gaussian is the linear algebra of a vessel's state: east, north, and the speed along each.
//
// A general matrix library would spend more on its loops than on the arithmetic, so the 4x4 cases
// are written out. The tests hold each against gonum.
package gaussian

import "math"

// Vector is a difference of states: metres east and north, and metres a second east and north.
// Go keeps a small struct in registers, but not an array, nor anything whose address is taken.
type Vector struct{ E, N, U, V float64 }

// Matrix is a symmetric 4x4 matrix, held as its upper triangle, row by row.
type Matrix [10]float64

// The entries of a Matrix: E and N are position, U and V the speeds east and north.
const (
	EE = iota
	EN
	EU
	EV
	NN
	NU
	NV
	UU
	UV
	VV
)

// LengthM2 is the squared length of v's position, whatever its speed.
func (v Vector) LengthM2() float64 { return float64(v.E*v.E) + float64(v.N*v.N) }

// Plus returns v + k·other.
func (v Vector) Plus(k float64, other Vector) Vector {
	return Vector{v.E + float64(k*other.E), v.N + float64(k*other.N), v.U + float64(k*other.U), v.V + float64(k*other.V)}
}

// AddScaled adds k·other to m.
func (m *Matrix) AddScaled(k float64, other *Matrix) {
	m[EE] += float64(k * other[EE])
	m[EN] += float64(k * other[EN])
	m[EU] += float64(k * other[EU])
	m[EV] += float64(k * other[EV])
	m[NN] += float64(k * other[NN])
	m[NU] += float64(k * other[NU])
	m[NV] += float64(k * other[NV])
	m[UU] += float64(k * other[UU])
	m[UV] += float64(k * other[UV])
	m[VV] += float64(k * other[VV])
}

// SetSum sets m to a + b.
func (m *Matrix) SetSum(a, b *Matrix) {
	m[EE], m[EN], m[EU], m[EV], m[NN] = a[EE]+b[EE], a[EN]+b[EN], a[EU]+b[EU], a[EV]+b[EV], a[NN]+b[NN]
	m[NU], m[NV], m[UU], m[UV], m[VV] = a[NU]+b[NU], a[NV]+b[NV], a[UU]+b[UU], a[UV]+b[UV], a[VV]+b[VV]
}

// AddOuter adds k·vv' to m.
func (m *Matrix) AddOuter(k float64, v *Vector) {
	m.AddScaled(k, &Matrix{
		v.E * v.E, v.E * v.N, v.E * v.U, v.E * v.V,
		v.N * v.N, v.N * v.U, v.N * v.V,
		v.U * v.U, v.U * v.V,
		v.V * v.V,
	})
}

// AddRound adds the same variance in every direction of position, and another in every direction of speed.
func (m *Matrix) AddRound(position, speed float64) {
	m[EE] += position
	m[NN] += position
	m[UU] += speed
	m[VV] += speed
}

// Scale multiplies m by k.
func (m *Matrix) Scale(k float64) {
	for i := range m {
		m[i] = float64(m[i] * k)
	}
}

// SigmaM is the root mean square of a covariance's error in position.
func (m *Matrix) SigmaM() float64 { return math.Sqrt(m[EE] + m[NN]) }

// Times returns m·v.
func (m *Matrix) Times(v Vector) Vector {
	return Vector{
		float64(m[EE]*v.E) + float64(m[EN]*v.N) + float64(m[EU]*v.U) + float64(m[EV]*v.V),
		float64(m[EN]*v.E) + float64(m[NN]*v.N) + float64(m[NU]*v.U) + float64(m[NV]*v.V),
		float64(m[EU]*v.E) + float64(m[NU]*v.N) + float64(m[UU]*v.U) + float64(m[UV]*v.V),
		float64(m[EV]*v.E) + float64(m[NV]*v.N) + float64(m[UV]*v.U) + float64(m[VV]*v.V),
	}
}

// Quadratic returns v'·m·v.
func (m *Matrix) Quadratic(v Vector) float64 {
	return float64(v.E*(float64(m[EE]*v.E)+float64(2*(float64(m[EN]*v.N)+float64(m[EU]*v.U)+float64(m[EV]*v.V))))) +
		float64(v.N*(float64(m[NN]*v.N)+float64(2*(float64(m[NU]*v.U)+float64(m[NV]*v.V))))) +
		float64(v.U*(float64(m[UU]*v.U)+float64(2*m[UV]*v.V))) +
		float64(v.V*m[VV]*v.V)
}

// TraceWith returns the trace of m·other.
func (m *Matrix) TraceWith(o *Matrix) float64 {
	return (float64(m[EE]*o[EE]) + float64(m[NN]*o[NN])) + (float64(m[UU]*o[UU]) + float64(m[VV]*o[VV])) +
		float64(2*((float64(m[EN]*o[EN])+float64(m[EU]*o[EU])+float64(m[EV]*o[EV]))+(float64(m[NU]*o[NU])+float64(m[NV]*o[NV])+float64(m[UV]*o[UV]))))
}

// PositionDet is the determinant of the position block: the square of the ellipse's area, over π².
func (m *Matrix) PositionDet() float64 { return float64(m[EE]*m[NN]) - float64(m[EN]*m[EN]) }

// SetSandwich sets m to outer·inner·outer.
func (m *Matrix) SetSandwich(outer, inner *Matrix) {
	e := outer.Times(inner.Times(Vector{outer[EE], outer[EN], outer[EU], outer[EV]}))
	n := outer.Times(inner.Times(Vector{outer[EN], outer[NN], outer[NU], outer[NV]}))
	u := outer.Times(inner.Times(Vector{outer[EU], outer[NU], outer[UU], outer[UV]}))
	v := outer.Times(inner.Times(Vector{outer[EV], outer[NV], outer[UV], outer[VV]}))
	*m = Matrix{e.E, e.N, e.U, e.V, n.N, n.U, n.V, u.U, u.V, v.V}
}

// AddSandwich adds outer·inner·outer to m, for an inner matrix that has only a position block.
func (m *Matrix) AddSandwich(outer *Matrix, inner Plane) {
	east, north := Vector{outer[EE], outer[EN], outer[EU], outer[EV]}, Vector{outer[EN], outer[NN], outer[NU], outer[NV]}
	a, b := Vector{}.Plus(inner.EE, east).Plus(inner.EN, north), Vector{}.Plus(inner.EN, east).Plus(inner.NN, north)
	e, n := Vector{}.Plus(east.E, a).Plus(north.E, b), Vector{}.Plus(east.N, a).Plus(north.N, b)
	u, v := Vector{}.Plus(east.U, a).Plus(north.U, b), Vector{}.Plus(east.V, a).Plus(north.V, b)
	m.SetSum(m, &Matrix{e.E, e.N, e.U, e.V, n.N, n.U, n.V, u.U, u.V, v.V})
}
