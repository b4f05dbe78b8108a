package plane

// Motion is a position and a velocity.
type Motion struct{ Position, Velocity Vector }

// Blocks is a symmetric 4x4 matrix over position and velocity: [PP PV; PV' VV].
type Blocks struct{ PP, PV, VV Matrix }

// Times returns k b.
func (b Blocks) Times(k float64) Blocks { return Blocks{b.PP.Times(k), b.PV.Times(k), b.VV.Times(k)} }

// Plus returns b + c.
func (b Blocks) Plus(c Blocks) Blocks {
	return Blocks{b.PP.Plus(c.PP), b.PV.Plus(c.PV), b.VV.Plus(c.VV)}
}

// Inverse returns b⁻¹, by the Schur complement of PP.
func (b Blocks) Inverse() Blocks {
	pp := b.PP.Inverse()
	gain := pp.Mul(b.PV)
	vv := b.VV.Minus(b.PV.T().Mul(gain)).symmetric().Inverse()
	pv := gain.Mul(vv).Times(-1)
	return Blocks{pp.Minus(pv.Mul(gain.T())).symmetric(), pv, vv}
}

// PositiveDefinite reports whether b can be a covariance.
func (b Blocks) PositiveDefinite() bool {
	rest := b.VV.Minus(b.PV.T().Mul(b.PP.Inverse()).Mul(b.PV))
	return b.PP.XX > 0 && b.PP.Det() > 0 && rest.XX > 0 && rest.Det() > 0
}

// Apply returns b m.
func (b Blocks) Apply(m Motion) Motion {
	return Motion{
		b.PP.Apply(m.Position).Plus(b.PV.Apply(m.Velocity)),
		b.PV.T().Apply(m.Position).Plus(b.VV.Apply(m.Velocity)),
	}
}

// Form returns m' b m.
func (b Blocks) Form(m Motion) float64 {
	return b.PP.Form(m.Position) + 2*m.Position.Dot(b.PV.Apply(m.Velocity)) + b.VV.Form(m.Velocity)
}

// Minus returns m − n.
func (m Motion) Minus(n Motion) Motion {
	return Motion{m.Position.Minus(n.Position), m.Velocity.Minus(n.Velocity)}
}

// Estimate is a Gaussian belief about a motion.
type Estimate struct {
	Motion
	Cov Blocks
}

// Predict moves the estimate on at constant velocity, under white acceleration of density q.
func (e *Estimate) Predict(seconds float64, q Matrix) {
	t, c := seconds, &e.Cov
	e.Position = e.Position.Plus(e.Velocity.Times(t))
	c.PP = c.PP.Plus(c.PV.Plus(c.PV.T()).Times(t)).Plus(c.VV.Times(t * t)).Plus(q.Times(t * t * t / 3))
	c.PV = c.PV.Plus(c.VV.Times(t)).Plus(q.Times(t * t / 2))
	c.VV = c.VV.Plus(q.Times(t))
}

// Update is Kalman's, for a measured position. It takes the innovation and its inverse covariance.
func (e *Estimate) Update(innovation Vector, inverse Matrix) {
	c := e.Cov
	positionGain, velocityGain := c.PP.Mul(inverse), c.PV.T().Mul(inverse)
	e.Position = e.Position.Plus(positionGain.Apply(innovation))
	e.Velocity = e.Velocity.Plus(velocityGain.Apply(innovation))
	e.Cov = Blocks{
		PP: c.PP.Minus(positionGain.Mul(c.PP)).symmetric(),
		PV: c.PV.Minus(positionGain.Mul(c.PV)),
		VV: c.VV.Minus(velocityGain.Mul(c.PV)).symmetric(),
	}
}

// Combine adds the weighted information of two estimates. Weights that sum to 1 make it
// covariance intersection; larger ones make it overconfident wherever the two share inputs.
func Combine(a *Estimate, aWeight float64, b *Estimate, bWeight float64) Estimate {
	bInformation := b.Cov.Inverse().Times(bWeight)
	cov := a.Cov.Inverse().Times(aWeight).Plus(bInformation).Inverse()
	pull := cov.Apply(bInformation.Apply(b.Minus(a.Motion)))
	return Estimate{Motion{a.Position.Plus(pull.Position), a.Velocity.Plus(pull.Velocity)}, cov}
}

// Rotate turns the estimate clockwise about a centre.
func (e *Estimate) Rotate(centre Vector, radians float64) {
	north := Heading(radians)
	r := Matrix{north.Y, north.X, -north.X, north.Y}
	turned := func(m Matrix) Matrix { return r.Mul(m).Mul(r.T()) }
	e.Motion = Motion{centre.Plus(r.Apply(e.Position.Minus(centre))), r.Apply(e.Velocity)}
	e.Cov = Blocks{turned(e.Cov.PP), turned(e.Cov.PV), turned(e.Cov.VV)}
}
