package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A vessel that broadcasts is often reported ten times, mostly by copies. Its best fix and three best echoes place it better than
// the least area of all ten would, for under half the work (journal/drawing.md). The rest are spares: listed, with no weight.
// A dark vessel has none, and nor has one of which anything is in doubt.

const enoughEchoes = 3

// mayHaveSpares reports whether a vessel's broadcast is borne out, with nothing against it.
func (m *moment) mayHaveSpares(v *vessel) bool {
	if v.dark || v.feeds < corroborated || v.ambiguous || v.conflict || v.lacksEchoes || v.disputed() || v.inDistress() {
		return false
	}
	return v.latest.speed2() < shipMps*shipMps && (v.stated || m.hulls.assumed == 0)
}

// best keeps the few inputs of most merit, the best first.
type best struct {
	inputs [enoughEchoes]*input
	merits [enoughEchoes]float64
}

func (b *best) offer(in *input, merit float64) {
	at := len(b.merits)
	for ; at > 0 && merit > b.merits[at-1]; at-- {
		if at < len(b.merits) {
			b.inputs[at], b.merits[at] = b.inputs[at-1], b.merits[at-1]
		}
	}
	if at < len(b.merits) {
		b.inputs[at], b.merits[at] = in, merit
	}
}

// findSpares marks the inputs that a vessel can do without.
func (p *painter) findSpares(v *vessel) {
	if len(p.inputs) <= 1+enoughEchoes || !p.now.mayHaveSpares(v) {
		return
	}
	const slightlyMixed = 0.25
	const afterEchoes = 1e-6 // another site's track with the MMSI may be only the broadcast again
	var fixes, echoes best
	for k := range p.inputs {
		in := &p.inputs[k]
		switch site := &p.traits[in.site]; {
		case site.mayLoop || in.mixing > slightlyMixed || in.discount > 0:
			return
		case in.guest || in.astray:
		case in.broadcast && in.report.MMSI == v.mmsi && in.standing == scene.Current:
			fixes.offer(in, 1/p.roughAreaM2(in, site))
		case in.report.MMSI != 0:
			echoes.offer(in, afterEchoes/p.roughAreaM2(in, site))
		default:
			echoes.offer(in, float64(in.worth)/p.roughAreaM2(in, site))
		}
	}
	if fixes.inputs[0] == nil {
		return
	}
	for k := range p.inputs {
		in := &p.inputs[k]
		in.spare = !in.guest && !in.astray
	}
	fixes.inputs[0].spare, fixes.inputs[0].worth = false, 1
	for _, in := range echoes.inputs {
		if in != nil {
			in.spare, in.worth = false, 1 // it stands for its copies too
		}
	}
}

// spareMoving marks the echoes of sensors that move, where a mast has a sharper one. All of such a sensor's errors are alike,
// so in the average they would only draw every track one way, and widen it for that (journal/moving-sensors.md).
func (p *painter) spareMoving() {
	if !p.now.anyMoving {
		return
	}
	sharpestM2 := math.Inf(1)
	for k := range p.inputs {
		if in := &p.inputs[k]; !in.guest && !in.astray && !in.spare && !in.broadcast && in.standing == scene.Current && !p.now.Sites[in.site].Moving {
			sharpestM2 = min(sharpestM2, p.roughAreaM2(in, &p.traits[in.site]))
		}
	}
	for k := range p.inputs {
		if in := &p.inputs[k]; p.now.Sites[in.site].Moving && !in.guest && !in.astray && !in.broadcast {
			in.spare = in.spare || p.roughAreaM2(in, &p.traits[in.site]) > sharpestM2
		}
	}
}

// roughAreaM2 returns about the area of an input's estimate, from its report and its site alone.
func (p *painter) roughAreaM2(in *input, site *traits) float64 {
	const spreadsMps = 1
	areaM2 := float64(site.understating*math.Sqrt((*gaussian.Matrix)(&in.report.Cov).PositionDet())) + float64(p.now.floors[in.site])
	return areaM2 + float64(spreadsMps*float64(p.timeMs-in.timeMs)/1000*math.Sqrt(areaM2))
}
