package gaussian

import "math"

// Root returns the columns of the upper triangular U for which m = UU′. If m is the inverse of LL′, with L lower, then U = mL.
func (m *Matrix) Root() (e, n, u, v Vector) {
	rest := *m
	column := func(c Vector, pivot float64) Vector {
		c = Vector{}.Plus(1/math.Sqrt(pivot), c)
		rest.AddOuter(-1, &c)
		return c
	}
	v = column(Vector{rest[EV], rest[NV], rest[UV], rest[VV]}, rest[VV])
	u = column(Vector{rest[EU], rest[NU], rest[UU], 0}, rest[UU])
	n = column(Vector{rest[EN], rest[NN], 0, 0}, rest[NN])
	return Vector{E: math.Sqrt(rest[EE])}, n, u, v
}

// Cover widens the covariance m until it is larger than another in every direction, and spares its area. The position is widened
// first, and takes along the speed that goes with it. The speed alone then makes up the rest. The position passes the other's
// by some share, since with no slack there the speed might have to be infinitely vague.
func (m *Matrix) Cover(other *Matrix, slack float64) {
	const rounding = 1e-6
	info := m.Position().Inverse()
	more := Plane{}.Plus(1+slack, other.Position()).excess(m.Position())
	a, b := info.Times(more.EE, more.EN)
	c, d := info.Times(more.EN, more.NN)
	ee, en := info.Times(a, c)
	_, nn := info.Times(b, d)
	m.AddSandwich(m, Plane{ee, en, nn})

	spare := *m
	spare.AddScaled(-1, other)
	_, _, s := spare.factor()
	speed := m.Speed()
	more = Plane{}.Plus(1+rounding, speed).Plus(-1, Plane{s.xx, s.xy, s.yy}).excess(speed)
	m[UU], m[UV], m[VV] = m[UU]+more.EE, m[UV]+more.EN, m[VV]+more.NN
}

// excess returns the least that must be added to a covariance to make it no smaller than p in any direction.
func (p Plane) excess(over Plane) Plane {
	d := p.Plus(-1, over)
	// These are the eigenvalues of d, measured by the covariance.
	mean := float64(over.Inverse().TraceWith(d) / 2)
	spread := math.Sqrt(max(0, float64(mean*mean)-d.Det()/over.Det()))
	switch most, least := mean+spread, mean-spread; {
	case least >= 0:
		return d
	case most > 0:
		return Plane{}.Plus(most/(most-least), d.Plus(-least, over))
	}
	return Plane{}
}
