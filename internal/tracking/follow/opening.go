package follow

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// followOpening goes by the reports as they were sent, since the audit may have moved and widened them to meet.
func followOpening(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const fromM, freshMs = 25, 5000
	o := &v.Opening
	o.HoldsTwo = false
	if g.MMSI == 0 || v.Feeds >= state.JudgedFromFeeds {
		return
	}
	fix, echo := g.NewestFix(), state.HeldEcho(g, s)
	if fix == nil || echo == nil { // association may part them for a second or two, and join them again
		return
	}
	sent, seen := now.AsSent(sites.TrackOf(fix)), now.AsSent(sites.TrackOf(echo))
	d := seen.From(&sent, g.Scale)
	if d.LengthM2() < fromM*fromM {
		sites.TrackOf(fix).LeftByEcho, *o = false, state.Opening{}
		return
	}
	whenSent := d.Plus(-float64(fix.SeenAgoMs)/1000, gaussian.Vector{E: d.U, N: d.V}) // a turn or a start since then opens a gap too
	noteOpening(o, d, now.TimeMs)
	noise := g.Spread.Plus(1, gaussian.Round(float64(fix.ClaimM2+echo.ClaimM2)))
	if fix.SeenAgoMs <= freshMs && echo.Existence >= local.SureFrom && hasWidenedAsStated(o, d, noise) && isWider(o, whenSent) {
		sites.TrackOf(fix).LeftByEcho = true
	}
	o.HoldsTwo = sites.TrackOf(fix).LeftByEcho && v.IsApart(v, d)
}

// A gap must widen by so much within so long. A radar whose bearings are out opens one as it states too, but more slowly.
const widensByM, widensWithinMs = 40, 90_000

func noteOpening(o *state.Opening, d gaussian.Vector, nowMs int64) {
	if nowMs-o.SinceMs > widensWithinMs {
		o.SinceMs, o.FirstM, o.SailedM = nowMs, [2]float32{float32(d.E), float32(d.N)}, [2]float32{}
		return
	}
	o.SailedM = [2]float32{o.SailedM[0] + float32(d.U), o.SailedM[1] + float32(d.V)}
}

func isWider(o *state.Opening, d gaussian.Vector) bool {
	return math.Sqrt(d.LengthM2()) >= math.Sqrt(gaussian.Length2(o.FirstM))+widensByM
}

func hasWidenedAsStated(o *state.Opening, d gaussian.Vector, noise gaussian.Plane) bool {
	const gate, unexplained = 9, 0.5
	grown := gaussian.Vector{E: d.E - float64(o.FirstM[0]), N: d.N - float64(o.FirstM[1])}
	slipped := gaussian.Vector{E: grown.E - float64(o.SailedM[0]), N: grown.N - float64(o.SailedM[1])}
	return isWider(o, d) && noise.Distance(grown.E, grown.N) >= gate && slipped.LengthM2() < unexplained*unexplained*grown.LengthM2()
}
