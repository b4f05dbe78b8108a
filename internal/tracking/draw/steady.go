package draw

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/state"
)

// Every site's tracker allows for a turn at every moment, so all of them wander about a vessel that holds its course. The fused
// velocity's gap from the vessel's mean one is then mostly error, and the covariance says what error of position goes with that.
// So a dark vessel is drawn back by a share of
//
//	δ = −Pxv Pvv⁻¹ (v − v̄),
//
// and δδ′ is added to its covariance, in case it has really begun to turn. A gap of over a sigma is taken for a turn, and the share
// then fades, so that the track never moves by over 0.4 sigma. Association never sees it. See journal/averaging.md.

// steadiness is how far, from 0 to 1, a vessel's leg is believed. One that weaves never has a long leg, and an echo that wanders
// along a hull passes for speed.
func (f *fuser) steadiness(v *state.Vessel) float64 {
	const heldS = 40
	return float64((1 - f.now.Hulls.Assumed) * portable.Ramp(float64(v.Leg.SpanS), 0, heldS))
}

// steady draws a fused estimate, which is from some origin, back towards its vessel's course.
func (f *fuser) steady(mean *gaussian.Vector, cov *gaussian.Matrix, origin *gaussian.Point, v *state.Vessel) {
	const most, turnMps = 0.7, 1.2
	if !v.Dark || v.Ambiguous || v.Leg.SpanS == 0 || !f.isAnyClearOfLoops() {
		return
	}
	gap := gaussian.Vector{E: origin.Ve + mean.U - float64(v.Leg.Ve), N: origin.Vn + mean.V - float64(v.Leg.Vn)}
	east, north := cov.Speed().Inverse().Times(gap.E, gap.N)
	turning := max(gap.LengthM2()/(turnMps*turnMps), float64(east*gap.E)+float64(north*gap.N))
	share := most * f.steadiness(v) / (1 + float64(turning*turning))
	way := gaussian.Vector{}.
		Plus(-share*east, gaussian.Vector{E: cov[gaussian.EU], N: cov[gaussian.NU]}).
		Plus(-share*north, gaussian.Vector{E: cov[gaussian.EV], N: cov[gaussian.NV]})
	*mean = mean.Plus(1, way)
	cov.AddOuter(1, &way)
}
