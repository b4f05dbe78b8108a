package follow

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A boat under two knots, or a ship at anchor under three, sends only each three minutes. It can creep 270 m from its fix in that
// time, and has told no lie. To allow that much for every fix at rest would join it to its neighbours. So a fix is widened only
// along the way that all its own echoes have made since, step by step.

// followCreep brings the creep of a group's slow broadcasts up to date.
func followCreep(g *scene.Group, s *scene.Scene, sites local.Sites) {
	for _, i := range g.Members {
		if fix := &s.Sources[i]; fix.Hearsay && fix.Speed2() < scan.StillBelowMps*scan.StillBelowMps {
			if echo := nearestEcho(fix, g, s); echo != nil {
				c := &sites.TrackOf(fix).Creep
				c.Passing = c.Passing || HasOnlyMetEchoes(g, s, slowlyMetS)
				sentCov := fix.Cov.Position().Plus(-1, c.Spread())
				if measureCreep(c, fix, echo, sentCov.Plus(1, echo.Cov.Position()).Plus(1, g.Spread)); c.Passing || c.Plainly > 0 && hasEchoLeftAt(fix, sentCov, s) {
					c.Plainly = 0
				}
			}
		}
	}
}

func nearestEcho(fix *scene.Source, g *scene.Group, s *scene.Scene) (nearest *scene.Source) {
	leastM2 := math.Inf(1)
	for _, i := range g.Members {
		if echo := &s.Sources[i]; state.IsSighting(echo) {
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

func measureCreep(c *local.Creep, fix, echo *scene.Source, noise gaussian.Plane) {
	plainness := func(east, north float64) float64 {
		return portable.Ramp(noise.Distance(east, north), noiseUpTo, plainFrom)
	}
	d := echo.From(&fix.Point, fix.Scale)
	if !c.Compared {
		share := plainness(d.E, d.N)
		c.FirstM, c.Compared = [2]float32{float32(share * d.E), float32(share * d.N)}, true
	}
	since := gaussian.Vector{E: d.E - float64(c.FirstM[0]), N: d.N - float64(c.FirstM[1])}
	reachM := local.IdlingMps * float64(min(fix.SeenAgoMs, scan.LongestSilenceMs)) / 1000
	c.WayM, c.Plainly = [2]float32{float32(d.E), float32(d.N)}, 0
	if since.LengthM2() < reachM*reachM {
		c.Plainly = float32(plainness(since.E, since.N))
	}
}
