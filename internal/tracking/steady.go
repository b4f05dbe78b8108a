package tracking

import "coastpic/internal/tracking/gaussian"

// Every site's tracker allows for a turn at every moment, so all of them wander about a vessel that holds its course. The fused
// velocity's gap from the vessel's mean one is then mostly error, and the covariance says what error of position goes with that.
// So a dark vessel is drawn back by a share of
//
//	δ = −Pxv Pvv⁻¹ (v − v̄),
//
// and δδ′ is added to its covariance, in case it has really begun to turn. A gap of over a sigma is taken for a turn, and the share
// then fades, so that the track never moves by over 0.4 sigma. Association never sees it. See journal/averaging.md.

// leg is a vessel's mean velocity since it last turned. It goes by time and not by steps, so that a rest does not change it.
type leg struct{ ve, vn, spanS float32 }

func (l *leg) follow(p *gaussian.Point, seconds uint8) {
	const longestS, plainTurnMps = 120, 1.5
	gap := gaussian.Vector{E: p.Ve - float64(l.ve), N: p.Vn - float64(l.vn)}
	if l.spanS == 0 || !(gap.LengthM2() < plainTurnMps*plainTurnMps) {
		*l = leg{float32(p.Ve), float32(p.Vn), 1}
		return
	}
	l.spanS = min(l.spanS+float32(seconds), longestS)
	gain := min(1, float64(seconds)/float64(l.spanS))
	l.ve, l.vn = float32(float64(l.ve)+float64(gain*gap.E)), float32(float64(l.vn)+float64(gain*gap.N))
}

// steadiness is how far, from 0 to 1, a vessel's leg is believed. One that weaves never has a long leg, and an echo that wanders
// along a hull passes for speed.
func (p *painter) steadiness(v *vessel) float64 {
	const heldS = 40
	return float64((1 - p.now.hulls.assumed) * ramp(float64(v.leg.spanS), 0, heldS))
}

// steady draws a fused estimate, which is from some origin, back towards its vessel's course.
func (p *painter) steady(mean *gaussian.Vector, cov *gaussian.Matrix, origin *gaussian.Point, v *vessel) {
	const most, turnMps = 0.7, 1.2
	if !v.dark || v.ambiguous || v.leg.spanS == 0 || !p.isAnyClearOfLoops() {
		return
	}
	gap := gaussian.Vector{E: origin.Ve + mean.U - float64(v.leg.ve), N: origin.Vn + mean.V - float64(v.leg.vn)}
	east, north := cov.Speed().Inverse().Times(gap.E, gap.N)
	turning := max(gap.LengthM2()/(turnMps*turnMps), float64(east*gap.E)+float64(north*gap.N))
	share := most * p.steadiness(v) / (1 + float64(turning*turning))
	way := gaussian.Vector{}.
		Plus(-share*east, gaussian.Vector{E: cov[gaussian.EU], N: cov[gaussian.NU]}).
		Plus(-share*north, gaussian.Vector{E: cov[gaussian.EV], N: cov[gaussian.NV]})
	*mean = mean.Plus(1, way)
	cov.AddOuter(1, &way)
}
