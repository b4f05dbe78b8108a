package draw

import (
	"math"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A vessel that broadcasts is often reported ten times, mostly by copies. Its best fix and three best echoes place it better than
// the least area of all ten would, for under half the work (journal/drawing.md). The rest are spares: listed, with no weight.
// A dark vessel has none, and nor has one of which anything is in doubt.

const enoughEchoes = 3

// mayHaveSpares reports whether a vessel's broadcast is borne out, with nothing against it.
func mayHaveSpares(now *state.Moment, v *state.Vessel) bool {
	if v.Dark || v.Feeds < state.Corroborated || v.Ambiguous || v.Conflict || v.LacksEchoes || doubt.Disputed(v) || v.InDistress() {
		return false
	}
	return latestSpeed2(&v.Latest) < state.ShipMps*state.ShipMps && (v.Stated || now.Hulls.Assumed == 0)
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
func (f *fuser) findSpares(v *state.Vessel) {
	if len(f.inputs) <= 1+enoughEchoes || !mayHaveSpares(f.now, v) {
		return
	}
	const slightlyMixed = 0.25
	const afterEchoes = 1e-6 // another site's track with the MMSI may be only the broadcast again
	var fixes, echoes best
	for k := range f.inputs {
		in := &f.inputs[k]
		switch site := &f.traits[in.Site]; {
		case site.MayLoop || in.Mixing > slightlyMixed || in.Discount > 0:
			return
		case in.Guest || in.Astray:
		case in.broadcast && in.Report.MMSI == v.MMSI && in.standing == scene.Current:
			fixes.offer(in, 1/f.roughAreaM2(in, site))
		case in.Report.MMSI != 0:
			echoes.offer(in, afterEchoes/f.roughAreaM2(in, site))
		default:
			echoes.offer(in, float64(in.Worth)/f.roughAreaM2(in, site))
		}
	}
	if fixes.inputs[0] == nil {
		return
	}
	for k := range f.inputs {
		in := &f.inputs[k]
		in.spare = !in.Guest && !in.Astray
	}
	fixes.inputs[0].spare, fixes.inputs[0].Worth = false, 1
	for _, in := range echoes.inputs {
		if in != nil {
			in.spare, in.Worth = false, 1 // it stands for its copies too
		}
	}
}

// spareMoving marks the echoes of sensors that move, where a mast has a sharper one. All of such a sensor's errors are alike,
// so in the average they would only draw every track one way, and widen it for that (journal/moving-sensors.md).
func (f *fuser) spareMoving() {
	if !f.now.AnyMoving {
		return
	}
	sharpestM2 := math.Inf(1)
	for k := range f.inputs {
		if in := &f.inputs[k]; !in.Guest && !in.Astray && !in.spare && !in.broadcast && in.standing == scene.Current && !f.now.Sites[in.Site].Moving {
			sharpestM2 = min(sharpestM2, f.roughAreaM2(in, &f.traits[in.Site]))
		}
	}
	for k := range f.inputs {
		if in := &f.inputs[k]; f.now.Sites[in.Site].Moving && !in.Guest && !in.Astray && !in.broadcast {
			in.spare = in.spare || f.roughAreaM2(in, &f.traits[in.Site]) > sharpestM2
		}
	}
}

// roughAreaM2 returns about the area of an input's estimate, from its report and its site alone.
func (f *fuser) roughAreaM2(in *input, site *local.Traits) float64 {
	const spreadsMps = 1
	areaM2 := float64(site.Understating*math.Sqrt((*gaussian.Matrix)(&in.Report.Cov).PositionDet())) + float64(f.now.Floors[in.Site])
	return areaM2 + float64(spreadsMps*float64(f.timeMs-in.TimeMs)/1000*math.Sqrt(areaM2))
}
