package gaussian

import "math"

// blocks is a Matrix [A B; B' D] factored by position and speed, with K = A⁻¹B and the Schur
// complement S = D − B'K. This takes two divisions in a row, where Cholesky's method takes four.
type blocks struct {
	aEE, aEN, aNN      float64 // A⁻¹
	kEU, kEV, kNU, kNV float64
	sUU, sUV, sVV      float64 // S
	detA, detS         float64
}

func (b *blocks) factor(m *Matrix) {
	b.detA = m.PositionDet()
	r := 1 / b.detA
	b.aEE, b.aEN, b.aNN = float64(m[NN]*r), float64(-m[EN]*r), float64(m[EE]*r)
	b.kEU, b.kEV = float64(b.aEE*m[EU])+float64(b.aEN*m[NU]), float64(b.aEE*m[EV])+float64(b.aEN*m[NV])
	b.kNU, b.kNV = float64(b.aEN*m[EU])+float64(b.aNN*m[NU]), float64(b.aEN*m[EV])+float64(b.aNN*m[NV])
	b.sUU = m[UU] - (float64(m[EU]*b.kEU) + float64(m[NU]*b.kNU))
	b.sUV = m[UV] - (float64(m[EU]*b.kEV) + float64(m[NU]*b.kNV))
	b.sVV = m[VV] - (float64(m[EV]*b.kEV) + float64(m[NV]*b.kNV))
	b.detS = float64(b.sUU*b.sVV) - float64(b.sUV*b.sUV)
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
	var b blocks
	b.factor(of)
	r := 1 / b.detS
	uu, uv, vv := float64(b.sVV*r), float64(-b.sUV*r), float64(b.sUU*r)
	eu, ev := float64(b.kEU*uu)+float64(b.kEV*uv), float64(b.kEU*uv)+float64(b.kEV*vv)
	nu, nv := float64(b.kNU*uu)+float64(b.kNV*uv), float64(b.kNU*uv)+float64(b.kNV*vv)
	m[EE] = b.aEE + float64(eu*b.kEU) + float64(ev*b.kEV)
	m[EN] = b.aEN + float64(eu*b.kNU) + float64(ev*b.kNV)
	m[NN] = b.aNN + float64(nu*b.kNU) + float64(nv*b.kNV)
	m[EU], m[EV], m[NU], m[NV] = -eu, -ev, -nu, -nv
	m[UU], m[UV], m[VV] = uu, uv, vv
}

// Distance returns the squared Mahalanobis distance d'm⁻¹d, and the determinant of m.
func (m *Matrix) Distance(d *Vector) (squared, det float64) {
	var b blocks
	b.factor(m)
	u := d.U - (float64(b.kEU*d.E) + float64(b.kNU*d.N))
	v := d.V - (float64(b.kEV*d.E) + float64(b.kNV*d.N))
	position := float64(d.E*(float64(b.aEE*d.E)+float64(2*b.aEN*d.N))) + float64(d.N*b.aNN*d.N)
	speed := (float64(u*(float64(b.sVV*u)-float64(2*b.sUV*v))) + float64(v*b.sUU*v)) / b.detS
	return position + speed, float64(b.detA * b.detS)
}

// LeastPositionVariance is the variance along the short axis of the position ellipse.
func (m *Matrix) LeastPositionVariance() float64 {
	difference := m[EE] - m[NN]
	greatest := (m[EE] + m[NN] + math.Sqrt(float64(difference*difference)+float64(4*m[EN]*m[EN]))) / 2
	return m.PositionDet() / greatest
}
