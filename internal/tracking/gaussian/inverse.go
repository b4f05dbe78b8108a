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
	b.kEU, b.kEV = b.aEE*m[EU]+b.aEN*m[NU], b.aEE*m[EV]+b.aEN*m[NV]
	b.kNU, b.kNV = b.aEN*m[EU]+b.aNN*m[NU], b.aEN*m[EV]+b.aNN*m[NV]
	b.sUU = m[UU] - (m[EU]*b.kEU + m[NU]*b.kNU)
	b.sUV = m[UV] - (m[EU]*b.kEV + m[NU]*b.kNV)
	b.sVV = m[VV] - (m[EV]*b.kEV + m[NV]*b.kNV)
	b.detS = b.sUU*b.sVV - b.sUV*b.sUV
}

// PositiveDefinite reports whether m is a covariance that can be inverted.
func (m *Matrix) PositiveDefinite() bool {
	var b blocks
	b.factor(m)
	return m[EE] > 0 && b.detA > 0 && b.sUU > 0 && b.detS > 0
}

// SetInverse sets m to the inverse of a positive definite matrix.
func (m *Matrix) SetInverse(of *Matrix) {
	var b blocks
	b.factor(of)
	r := 1 / b.detS
	uu, uv, vv := float64(b.sVV*r), float64(-b.sUV*r), float64(b.sUU*r)
	eu, ev := b.kEU*uu+b.kEV*uv, b.kEU*uv+b.kEV*vv
	nu, nv := b.kNU*uu+b.kNV*uv, b.kNU*uv+b.kNV*vv
	m[EE] = b.aEE + eu*b.kEU + ev*b.kEV
	m[EN] = b.aEN + eu*b.kNU + ev*b.kNV
	m[NN] = b.aNN + nu*b.kNU + nv*b.kNV
	m[EU], m[EV], m[NU], m[NV] = -eu, -ev, -nu, -nv
	m[UU], m[UV], m[VV] = uu, uv, vv
}

// Distance returns the squared Mahalanobis distance d'm⁻¹d, and the determinant of m.
func (m *Matrix) Distance(d *Vector) (squared, det float64) {
	var b blocks
	b.factor(m)
	u := d[2] - (b.kEU*d[0] + b.kNU*d[1])
	v := d[3] - (b.kEV*d[0] + b.kNV*d[1])
	position := d[0]*(b.aEE*d[0]+2*b.aEN*d[1]) + d[1]*b.aNN*d[1]
	speed := (u*(b.sVV*u-2*b.sUV*v) + v*b.sUU*v) / b.detS
	return position + speed, float64(b.detA * b.detS)
}

// LeastPositionVariance is the variance along the short axis of the position ellipse.
func (m *Matrix) LeastPositionVariance() float64 {
	difference := m[EE] - m[NN]
	greatest := (m[EE] + m[NN] + math.Sqrt(difference*difference+4*m[EN]*m[EN])) / 2
	return m.PositionDet() / greatest
}
