package fuse

import "coastpic/internal/tracking/gaussian"

// Extent returns the part of the last fusion's covariance of position that comes from its estimates' extents. What is left
// without it is still no smaller than the intersection of the estimates without theirs.
//
// The extents Hᵢ put X = C (Σ wᵢYᵢHᵢYᵢ) C into the covariance C. Fusion passes a little of that on to the velocity, so only the
// Schur complement of X's speed block can be taken from the position alone. A slightly wider velocity makes that most of it.
func (f *Fuser) Extent(cov *gaussian.Matrix) gaussian.Plane {
	const widerSpeed, slight = 0.02, 0.001
	if len(f.estimates) == 1 {
		return f.estimates[0].Extent
	}
	var inner, x gaussian.Matrix
	for i := range f.estimates {
		if e := &f.estimates[i]; f.weights[i] > slight && e.Extent != (gaussian.Plane{}) {
			inner.AddSandwich(e.Info, gaussian.Plane{}.Plus(f.weights[i], e.Extent))
		}
	}
	if inner == (gaussian.Matrix{}) {
		return gaussian.Plane{}
	}
	x.SetSandwich(&f.cov, &inner)
	added := float64(widerSpeed * min(cov[gaussian.UU], cov[gaussian.VV]))
	cov.AddRound(0, added)
	precision := x.Speed().Plus(1, gaussian.Round(added)).Inverse()
	u, v := precision.Times(x[gaussian.NU], x[gaussian.NV])
	return x.Position().Plus(-1, gaussian.Plane{
		EE: precision.Quadratic(x[gaussian.EU], x[gaussian.EV]),
		EN: float64(u*x[gaussian.EU]) + float64(v*x[gaussian.EV]),
		NN: precision.Quadratic(x[gaussian.NU], x[gaussian.NV]),
	})
}
