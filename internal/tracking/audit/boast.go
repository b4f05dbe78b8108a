package audit

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Boast catches the sharpest site on a coast, which no vaguer reference can contradict. An estimate
// that is really better than another must differ from it, by about the variance that it claims to
// have removed: E[dd'] = Pb − Pa for an efficient one, and more otherwise. A site that claims much
// more than a peer, and says just what the peer says, has counted something twice.
type Boast struct {
	Compared, Count float64 // the vessels in common, and those on which it claims to be much sharper
	Claimed         float64 // Σ (1 − Pa/Pb): the share of the peer's variance that it claims to have removed
	Shown           float64 // Σ d'Pb⁻¹d / 2: the share by which it differs
	LogRatio        float64 // Σ ln (Pb/Pa)
}

// add counts a sample if its claim is far sharper than the other source's. The choice depends on the
// claims alone, so it does not bias the differences.
func (b *Boast) add(s *sample, other *scene.Source, d *gaussian.Vector) {
	const sharper, capped = 0.6, 3
	b.Compared++
	precision := other.Cov.Position().Inverse()
	if ratio := float64(precision.TraceWith(s.cov.Position()) / 2); ratio < sharper {
		b.Count++
		b.Claimed += 1 - ratio
		b.Shown += min(precision.Quadratic(d.E, d.N)/2, capped)
		b.LogRatio -= portable.Log(ratio)
	}
}

func (b *Boast) pool(now Boast) {
	const keep = 0.75
	*b = Boast{float64(keep*b.Compared) + now.Compared, float64(keep*b.Count) + now.Count, float64(keep*b.Claimed) + now.Claimed, float64(keep*b.Shown) + now.Shown, float64(keep*b.LogRatio) + now.LogRatio}
}

// boast returns the factor by which the site outclaims its peers without differing from them, or 0.
// It must do so on most of the vessels that they have in common, and the peer must not be one that
// is merely timid.
func (e *examination) boast() float64 {
	const enough, mostly, hollow, timid = 40, 0.7, 0.15, 0.45
	peers, logRatio := 0.0, 0.0
	for _, peer := range e.next.Peers {
		other, b := &e.Sites[peer.Number], &peer.Boast
		if b.Count >= max(enough, mostly*b.Compared) && b.Shown < hollow*b.Claimed && !other.corrects() && other.level() > timid {
			peers++
			logRatio += b.LogRatio / b.Count
		}
	}
	if peers == 0 {
		return 0
	}
	return portable.Exp(logRatio / peers)
}
