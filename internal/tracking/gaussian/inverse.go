package gaussian

import "math"

// block is a symmetric 2x2 matrix, and gain any 2x2 matrix. Each is small enough for Go to keep in registers.
type (
	block struct{ xx, xy, yy float64 }
	gain  struct{ eu, ev, nu, nv float64 }
)

// factor divides m = [A B; B' D] by position and speed. It returns A⁻¹, K = A⁻¹B and the Schur complement
// S = D − B'K. An inverse then takes two divisions in a row, where Cholesky's method takes four.
func (m *Matrix) factor() (a block, k gain, s block) {
	r := 1 / m.PositionDet()
	a = block{float64(m[NN] * r), float64(-m[EN] * r), float64(m[EE] * r)}
	k.eu, k.ev = float64(a.xx*m[EU])+float64(a.xy*m[NU]), float64(a.xx*m[EV])+float64(a.xy*m[NV])
	k.nu, k.nv = float64(a.xy*m[EU])+float64(a.yy*m[NU]), float64(a.xy*m[EV])+float64(a.yy*m[NV])
	s.xx = m[UU] - (float64(m[EU]*k.eu) + float64(m[NU]*k.nu))
	s.xy = m[UV] - (float64(m[EU]*k.ev) + float64(m[NU]*k.nv))
	s.yy = m[VV] - (float64(m[EV]*k.ev) + float64(m[NV]*k.nv))
	return a, k, s
}

func (b block) det() float64 { return float64(b.xx*b.yy) - float64(b.xy*b.xy) }

// Det returns the determinant of m.
func (m *Matrix) Det() float64 {
	_, _, s := m.factor()
	return float64(m.PositionDet() * s.det())
}

// PositiveDefinite reports whether m is a covariance that can be inverted. It eliminates one variable
// at a time, which unlike the blocks is sound for a matrix that is all but singular.
func (m *Matrix) PositiveDefinite() bool {
	e := 1 / m[EE]
	nn, nu, nv := m[NN]-float64(e*m[EN]*m[EN]), m[NU]-float64(e*m[EN]*m[EU]), m[NV]-float64(e*m[EN]*m[EV])
	n := 1 / nn
	uu := m[UU] - float64(e*m[EU]*m[EU]) - float64(n*nu*nu)
	uv := m[UV] - float64(e*m[EU]*m[EV]) - float64(n*nu*nv)
	vv := m[VV] - float64(e*m[EV]*m[EV]) - float64(n*nv*nv)
	return m[EE] > 0 && nn > 0 && uu > 0 && vv > uv/uu*uv
}

// Load widens each variance by a millionth, which makes any covariance safe to invert.
func (m *Matrix) Load() {
	const loading = 1 + 1e-6
	m[EE], m[NN], m[UU], m[VV] = float64(m[EE]*loading), float64(m[NN]*loading), float64(m[UU]*loading), float64(m[VV]*loading)
}

// SetInverse sets m to the inverse of a positive definite matrix.
func (m *Matrix) SetInverse(of *Matrix) {
	a, k, s := of.factor()
	r := 1 / s.det()
	uu, uv, vv := float64(s.yy*r), float64(-s.xy*r), float64(s.xx*r)
	eu, ev := float64(k.eu*uu)+float64(k.ev*uv), float64(k.eu*uv)+float64(k.ev*vv)
	nu, nv := float64(k.nu*uu)+float64(k.nv*uv), float64(k.nu*uv)+float64(k.nv*vv)
	m[EE] = a.xx + float64(eu*k.eu) + float64(ev*k.ev)
	m[EN] = a.xy + float64(eu*k.nu) + float64(ev*k.nv)
	m[NN] = a.yy + float64(nu*k.nu) + float64(nv*k.nv)
	m[EU], m[EV], m[NU], m[NV] = -eu, -ev, -nu, -nv
	m[UU], m[UV], m[VV] = uu, uv, vv
}

// Distance returns the squared Mahalanobis distance d'm⁻¹d, and the determinant of m.
func (m *Matrix) Distance(d Vector) (squared, det float64) {
	a, k, s := m.factor()
	u := d.U - (float64(k.eu*d.E) + float64(k.nu*d.N))
	v := d.V - (float64(k.ev*d.E) + float64(k.nv*d.N))
	position := float64(d.E*(float64(a.xx*d.E)+float64(2*a.xy*d.N))) + float64(d.N*a.yy*d.N)
	speed := (float64(u*(float64(s.yy*u)-float64(2*s.xy*v))) + float64(v*s.xx*v)) / s.det()
	return position + speed, float64(m.PositionDet() * s.det())
}

// LeastPositionVariance is the variance along the short axis of the position ellipse.
func (m *Matrix) LeastPositionVariance() float64 {
	difference := m[EE] - m[NN]
	greatest := (m[EE] + m[NN] + math.Sqrt(float64(difference*difference)+float64(4*m[EN]*m[EN]))) / 2
	return m.PositionDet() / greatest
}
