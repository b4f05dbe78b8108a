package scene

import "coastpic/internal/tracking/gaussian"

// Prior is where a vessel's earlier consensuses put it. It serves association alone, and is not in checkpoints.
type Prior struct {
	point gaussian.Point
	info  gaussian.Matrix
}

// Follow takes in a consensus, and predicts a second on.
func (p *Prior) Follow(c *Consensus) {
	const news, gate, keptBeyond, noise = 0.2, 16, 0.3, 0.02 // errors last, so only a share of a consensus is news
	if c.Voices == 0 {
		return
	}
	var info, cov gaussian.Matrix
	info.SetInverse(&c.Cov)
	d := p.point.From(&c.Point, c.Scale)
	if info.Quadratic(d) > gate {
		p.info.Scale(keptBeyond)
	}
	info.Scale(news)
	info.AddScaled(1, &p.info)
	cov.SetInverse(&info)
	p.point = c.Point
	p.point.Move(cov.Times(p.info.Times(d)), c.Scale)
	p.point.Advance(1, c.Scale)
	cov.Predict(1, gaussian.Acceleration(gaussian.Round(noise)))
	p.info.SetInverse(&cov)
}
