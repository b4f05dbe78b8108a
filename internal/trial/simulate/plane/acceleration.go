package plane

// Acceleration is the two states that a filter of six keeps beside its Estimate.
type Acceleration struct {
	Mean       Vector
	PA, VA, AA Matrix // its covariance with the position, with the velocity, and with itself
}

// Predict moves both on at constant acceleration, under white jerk of density j.
func (a *Acceleration) Predict(e *Estimate, seconds float64, j Matrix) {
	t, h, c := seconds, seconds*seconds/2, &e.Cov
	e.Predict(t, Matrix{})
	e.Position, e.Velocity = e.Position.Plus(a.Mean.Times(h)), e.Velocity.Plus(a.Mean.Times(t))
	pa, va := a.PA.Plus(a.PA.T()), a.VA.Plus(a.VA.T())
	c.PP = c.PP.Plus(pa.Times(h)).Plus(va.Times(t * h)).Plus(a.AA.Times(h * h)).Plus(j.Times(t * h * h / 5))
	c.PV = c.PV.Plus(a.PA.Times(t)).Plus(a.VA.Times(t * t)).Plus(a.VA.T().Times(h)).Plus(a.AA.Times(t * h)).Plus(j.Times(h * h / 2))
	c.VV = c.VV.Plus(va.Times(t)).Plus(a.AA.Times(t * t)).Plus(j.Times(t * t * t / 3))
	a.PA = a.PA.Plus(a.VA.Times(t)).Plus(a.AA.Times(h)).Plus(j.Times(t * h / 3))
	a.VA = a.VA.Plus(a.AA.Times(t)).Plus(j.Times(h))
	a.AA = a.AA.Plus(j.Times(t))
}

// Update is Estimate.Update for all six states.
func (a *Acceleration) Update(e *Estimate, innovation Vector, inverse Matrix) {
	gain, weighed := a.PA.T().Mul(inverse), inverse.Mul(a.PA)
	*a = Acceleration{
		Mean: a.Mean.Plus(gain.Apply(innovation)),
		PA:   a.PA.Minus(e.Cov.PP.Mul(weighed)),
		VA:   a.VA.Minus(e.Cov.PV.T().Mul(weighed)),
		AA:   a.AA.Minus(gain.Mul(a.PA)).symmetric(),
	}
	e.Update(innovation, inverse)
}
