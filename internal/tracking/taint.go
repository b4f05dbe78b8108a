package tracking

// An honest relay is only as honest as what it passes on. Most of its tracks may be sound, so that it is never caught itself,
// while its copy of an overconfident site's track takes the weight that the original has lost.

// taint is the one of a vessel's inputs whose site understates most, if that is plain.
type taint struct {
	of     *input
	factor float64
}

// note takes in an input that has been inflated by some factor.
func (t *taint) note(in *input, inflation float64, p *painter) {
	if inflation >= plainUnderstatement { // which may only be for its stated floor
		inflation = min(inflation, p.now.known.site(int(in.site), &p.now.Sites[in.site]).record.Inflation)
	}
	if factor := max(inflation, p.memory.sites[in.site].surprise.factor); factor >= plainUnderstatement && factor > t.factor && !in.broadcast {
		*t = taint{in, factor}
	}
}

// widenCopies lets no fused input of a related site claim more than the tainted one should have. A bare fix has its own source.
func (t *taint) widenCopies(p *painter) {
	if t.of == nil {
		return
	}
	for k := range p.inputs {
		in := &p.inputs[k]
		if in.fused != none && in.site != t.of.site && (in.report.MMSI == 0 || in.report.filtering() > 0) && p.now.known.likeness.Relate(in.site, t.of.site) {
			in.info.Scale(1 / max(1, t.factor*min(1, t.of.report.claimedM2()/in.report.claimedM2())))
		}
	}
}
