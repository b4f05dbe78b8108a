package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
)

// Old news that goes round a loop shakes its tracks as echoes would. So a young or a swinging loop seems to have all the gain that it
// states, and response.go finds no lag. But its drift has a residual: a part that no Kalman filter of positions has.
// Honest trackers of other makes have residuals too, but those lie any way, and are new at each look. A loop's has a pattern.
// Either it holds back the velocity that the drift of position asks for, or it lasts from look to look.
// But so does an acceleration that a tracker keeps, and has no way to send. So lasting counts only for a site that also slips.

// circulation pools the residuals of a site's tracks that have no MMSI. A broadcast measures velocity too, so its residual says nothing.
type circulation struct {
	tracks, logResidual, heldBack, lasting float64 // the rest are sums over the first, and the last two are of cosines
	// size is the usual residual's, and share how plainly, from 0 to 1, they have a loop's size and pattern.
	size, share float64
}

// cosine returns that between two vectors' east and north, or 0 if either has no length.
func cosine(a, b gaussian.Vector) float64 {
	if size := math.Sqrt(a.LengthM2() * b.LengthM2()); size > 0 && size < math.Inf(1) {
		return (float64(a.E*b.E) + float64(a.N*b.N)) / size
	}
	return 0
}

// addTrack takes in a local track. Sizes are averaged by their logarithms, since any site has a few wild tracks.
func (c *circulation) addTrack(t *Track) {
	const least, most = 1e-4, 0.3
	if t.Report.MMSI != 0 {
		return
	}
	drift, residual := vectorOf(t.response.drift), gaussian.Vector{E: float64(t.response.residual[0]), N: float64(t.response.residual[1])}
	way := gaussian.Vector{}.Plus(followsInS(t.Report), residual)
	size := max(least, most*portable.Ramp((*gaussian.Matrix)(&t.Report.Cov).Speed().Distance(way.E, way.N), 0, most))
	c.tracks, c.logResidual, c.lasting = c.tracks+1, c.logResidual+portable.Log(size), c.lasting+float64(t.response.lasting)
	c.heldBack -= cosine(residual, gaussian.Vector{E: drift.U - residual.E, N: drift.V - residual.N})
}

// Repeating returns how surely, from 0 to 1, a site's corrections of position repeat themselves. Any sound filter's are new each time,
// whatever states it keeps, and so add up to slips of about half their size. Old news brings the same correction again.
func (s *Site) Repeating() float64 {
	const filters, loops = 0.65, 0.9
	u, p := &s.Sluggishness, &s.Slippage
	if u.Corrections == 0 {
		return 1
	}
	slips := u.Slips / u.Tracks
	if p.weight > 0 { // this pool is the quicker to show a loop that has just begun
		slips = max(slips, p.ratio/p.weight)
	}
	return max(p.Distrust, portable.Ramp(slips/min(1, u.Corrections/u.Tracks), filters, loops))
}

// add pools one scan's, beside some share of the earlier ones. Their lasting counts as far as the site is repeating.
func (c *circulation) add(now circulation, keep, repeating float64) {
	const few, ofLasting, honest, plain = 5, 1.6, 0.0005, 0.007
	c.tracks, c.logResidual = float64(keep*c.tracks)+now.tracks, float64(keep*c.logResidual)+now.logResidual
	c.heldBack, c.lasting = float64(keep*c.heldBack)+now.heldBack, float64(keep*c.lasting)+now.lasting
	if now.tracks > 0 {
		pattern := max(0, c.heldBack, repeating*ofLasting*c.lasting) / (c.tracks + few)
		c.size = portable.Exp(c.logResidual / c.tracks)
		c.share = portable.Ramp(float64(c.size*pattern*pattern*pattern), honest, plain)
	}
}

// circulating returns how surely, from 0 to 1, old news goes round through a site. Two honest kinds have the pattern too: errors that
// only wander, which are no filter's, and one filter's tracks carried on, which are no blend.
func (s *Site) circulating() float64 {
	const wide, wider = 2, 3
	p := &s.Responses
	filtering := max(p.Filtering(), s.Surprise.Filtering())
	if s.Probation.sharp && s.Probation.scans < probationScans { // a wide swing drowns the signs of a filter, as it does those of a blend
		filtering = 1
	}
	blending := max(s.Surprise.blending(), portable.Ramp(p.drift/p.tracks, wide, wider), p.runningAway())
	return p.circulation.share * max(filtering*blending, s.Slippage.Distrust)
}

// LoopSigns is a site's circulating and blending.
type LoopSigns struct{ circulating, Blending float64 }

// LoopSigns returns how far the site looks like a member of a loop.
func (s *Site) LoopSigns() LoopSigns { return LoopSigns{s.circulating(), s.blending()} }

// swing returns how far old news may have swung a track of some drift, in the same units. Much more drift than goes with the residuals has
// another cause.
func (s *Site) swing(circulating, drift float64) float64 {
	const ofResidual = 40
	drift = min(drift, ofResidual*s.Responses.circulation.size)
	return circulating * drift * (1 + float64(2*drift))
}

// blending returns how surely, from 0 to 1, a site's tracks may be made of several. Its single corrections are slow to show
// a loop that has just begun, and cease to show one that has gone deaf.
func (s *Site) blending() float64 {
	return max(s.Surprise.blending(), s.circulating(), deafnessAt(s.Responses.slowness), s.Responses.runningAway())
}

// swinging returns how surely, from 0 to 1, old news swings a site's tracks by more than their own ellipses.
func (s *Site) swinging() float64 {
	const plain = 2
	return s.circulating() * portable.Ramp(s.Responses.drift/s.Responses.tracks, swingsFrom, plain)
}

// A site whose tracks drift by more than this, in their own variances, may be swinging.
const swingsFrom = 1

// IsSwinging reports whether old news more likely than not swings the site's tracks beyond their ellipses.
func (s *Site) IsSwinging() bool { return s.Responses.circulation.share > 0 && s.swinging() > 0.5 }

// IsDeaf reports whether a site may take in an echo with no correction that shows. Old news hides that from its slowness.
func (s *Site) IsDeaf() bool {
	return deafnessAt(s.Responses.slowness) > 0 || s.Responses.circulation.share > 0 && s.Responses.runningAway()*s.circulating() > 0
}

// Caught returns how surely, from 0 to 1, a site that is so far distrusted has been shown to be in a loop that multiplies.
func (s *Site) Caught(distrust float64) float64 { return max(distrust*s.blending(), s.swinging()) }
