package draw

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
)

// An honest relay is only as honest as what it passes on. Most of its tracks may be sound, so that it is never caught itself,
// while its copy of an overconfident site's track takes the weight that the original has lost.

// taint is the one of a vessel's inputs whose site understates most, if that is plain.
type taint struct {
	of     *input
	factor float64
}

// note takes in an input that has been inflated by some factor.
func (t *taint) note(in *input, inflation float64, p *fuser) {
	if inflation >= local.PlainUnderstatement { // which may only be for its stated floor
		inflation = min(inflation, p.now.Knowledge.Site(int(in.Site), &p.now.Sites[in.Site]).Record.Inflation)
	}
	if factor := max(inflation, p.memory.Sites[in.Site].Surprise.Factor); factor >= local.PlainUnderstatement && factor > t.factor && !in.broadcast {
		*t = taint{in, factor}
	}
}

// widenCopies lets no fused input of a related site claim more than the tainted one should have. A bare fix has its own source.
func (t *taint) widenCopies(p *fuser) {
	if t.of == nil {
		return
	}
	for k := range p.inputs {
		in := &p.inputs[k]
		if in.fused != scene.None && in.Site != t.of.Site && (in.Report.MMSI == 0 || in.Report.Filtering() > 0) && p.now.Knowledge.Likeness.Relate(in.Site, t.of.Site) {
			in.info.Scale(1 / max(1, t.factor*min(1, t.of.Report.ClaimedM2()/in.Report.ClaimedM2())))
		}
	}
}
