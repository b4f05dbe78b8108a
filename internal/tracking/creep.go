package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A boat under two knots, or a ship at anchor under three, sends only each three minutes. It can creep 270 m from its fix in that
// time, and has told no lie. To allow that much for every fix at rest would join it to its neighbours. So a fix is widened only
// along the way that all its own echoes have made since, step by step.

// No vessel whose transponder is that slow makes more than this speed.
const idlingMps = 2

// creep is how far a slow broadcast's echoes have moved from it. Pairs are east and north.
type creep struct {
	wayM     [2]float32 // to the nearest of them
	firstM   [2]float32 // as much of that as was plain when the fix was new, and so is a radar's misalignment
	plainly  float32    // how surely, from 0 to 1, the rest is more than noise
	compared bool       // it has had an echo since it was sent
	passing  bool       // its echoes had then only just come from elsewhere, so they may be a passer-by
}

// followCreep brings the creep of a group's slow broadcasts up to date.
func followCreep(g *scene.Group, s *scene.Scene, sites siteList) {
	for _, i := range g.Members {
		if fix := &s.Sources[i]; fix.Hearsay && fix.Speed2() < stillBelowMps*stillBelowMps {
			if echo := nearestEcho(fix, g, s); echo != nil {
				c := &sites.strandOf(fix).creep
				c.passing = c.passing || hasOnlyMetEchoes(g, s, slowlyMetS)
				sentCov := fix.Cov.Position().Plus(-1, c.spread())
				if c.follow(fix, echo, sentCov.Plus(1, echo.Cov.Position()).Plus(1, g.Spread)); c.passing || c.plainly > 0 && hasEchoLeftAt(fix, sentCov, s) {
					c.plainly = 0
				}
			}
		}
	}
}

func nearestEcho(fix *scene.Source, g *scene.Group, s *scene.Scene) (nearest *scene.Source) {
	leastM2 := math.Inf(1)
	for _, i := range g.Members {
		if echo := &s.Sources[i]; isSighting(echo) {
			if apartM2 := echo.From(&fix.Point, fix.Scale).LengthM2(); apartM2 < leastM2 {
				nearest, leastM2 = echo, apartM2
			}
		}
	}
	return nearest
}

// A way may be noise up to the first squared distance, and is none from the second.
const noiseUpTo, plainFrom = 6, 12

// hasEchoLeftAt reports whether radars see a dark vessel just where a fix was sent, which is more likely its sender than one that has crept off.
func hasEchoLeftAt(fix *scene.Source, sentCov gaussian.Plane, s *scene.Scene) bool {
	const reachM = 60
	for h := range s.Around(&fix.Point, fix.Scale, reachM, reachM) {
		other := &s.Groups[h]
		if h == fix.Group || other.MMSI != 0 || other.Standing == scene.Ended {
			continue
		}
		if d := other.From(&fix.Point, fix.Scale); other.Cov.Position().Plus(1, sentCov).Distance(d.E, d.N) < plainFrom {
			return true
		}
	}
	return false
}

func (c *creep) follow(fix, echo *scene.Source, noise gaussian.Plane) {
	plainness := func(east, north float64) float64 { return ramp(noise.Distance(east, north), noiseUpTo, plainFrom) }
	d := echo.From(&fix.Point, fix.Scale)
	if !c.compared {
		share := plainness(d.E, d.N)
		c.firstM, c.compared = [2]float32{float32(share * d.E), float32(share * d.N)}, true
	}
	since := gaussian.Vector{E: d.E - float64(c.firstM[0]), N: d.N - float64(c.firstM[1])}
	reachM := idlingMps * float64(min(fix.SeenAgoMs, LongestSilenceMs)) / 1000
	c.wayM, c.plainly = [2]float32{float32(d.E), float32(d.N)}, 0
	if since.LengthM2() < reachM*reachM {
		c.plainly = float32(plainness(since.E, since.N))
	}
}

// endCreep forgets how far the vessel had got from a measurement that has been replaced at some age.
func (t *strand) endCreep(ageMs int64) {
	if ageMs > movingBroadcastMs {
		t.offset = [2]float32{}
	}
	t.creep = creep{}
}

// spread returns what puts the far end of the way just inside an ellipse. An echo that has stayed at the fix still fits that better.
func (c *creep) spread() gaussian.Plane {
	const misfit = 8
	return gaussian.Plane{}.Plus(float64(c.plainly)/misfit, gaussian.Outer(float64(c.wayM[0]), float64(c.wayM[1])))
}

// wayCrept returns what lets a track's ellipse reach back to its fixes, since the echo may be a tender's that has left an unseen yacht.
func (p *painter) wayCrept() (widest gaussian.Plane) {
	for k := range p.inputs {
		if in := &p.inputs[k]; !in.guest && !in.spare && in.creep.plainly > 0 {
			if spread := in.creep.spread(); spread.EE+spread.NN > widest.EE+widest.NN {
				widest = spread
			}
		}
	}
	return widest.Plus(1, widest) // with room for the errors of both ends
}
