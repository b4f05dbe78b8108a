package tracking

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A dark launch keeps beside a dinghy that only broadcasts, and then draws slowly away. With few feeds the audit may blame the sites
// for that gap, and widen them until association holds both craft in one group, hundreds of metres apart. But a wrong site's track
// moves off by more than its velocity says, and a second craft by just that. So such echoes are drawn apart, as detach.go draws a part.

// opening follows the gap from a group's broadcast to its sharpest echo. Pairs are east and north.
type opening struct {
	sinceMs         int64      // or 0 while there is no gap
	firstM, sailedM [2]float32 // the gap then, and the sum of their relative velocity since
	holdsTwo        bool       // it has widened as they state, and they lie clear of each other
}

// With so many feeds, the audit can tell which is out, and association parts two craft.
const judgedFromFeeds = 2 * corroborated

// followOpening goes by the reports as they were sent, since the audit may have moved and widened them to meet.
func (v *vessel) followOpening(g *scene.Group, s *scene.Scene, sites siteList, now *moment) {
	const fromM, freshMs = 25, 5000
	o := &v.opening
	o.holdsTwo = false
	if g.MMSI == 0 || v.feeds >= judgedFromFeeds {
		return
	}
	fix, echo := g.NewestFix(), heldEcho(g, s)
	if fix == nil || echo == nil { // association may part them for a second or two, and join them again
		return
	}
	sent, seen := now.asSent(sites.strandOf(fix)), now.asSent(sites.strandOf(echo))
	d := seen.From(&sent, g.Scale)
	if d.LengthM2() < fromM*fromM {
		sites.strandOf(fix).leftByEcho, *o = false, opening{}
		return
	}
	whenSent := d.Plus(-float64(fix.SeenAgoMs)/1000, gaussian.Vector{E: d.U, N: d.V}) // a turn or a start since then opens a gap too
	o.note(d, now.TimeMs)
	noise := g.Spread.Plus(1, gaussian.Round(float64(fix.ClaimM2+echo.ClaimM2)))
	if fix.SeenAgoMs <= freshMs && echo.Existence >= sureFrom && o.hasWidenedAsStated(d, noise) && o.isWider(whenSent) {
		sites.strandOf(fix).leftByEcho = true
	}
	o.holdsTwo = sites.strandOf(fix).leftByEcho && v.isApart(v, d)
}

// heldEcho returns a group's sharpest echo without an MMSI, or nil. One missed look does not end it.
func heldEcho(g *scene.Group, s *scene.Scene) (sharpest *scene.Source) {
	for _, i := range g.Members {
		echo := &s.Sources[i]
		if !echo.Hearsay && echo.MMSI == 0 && echo.Standing != scene.Ended && (sharpest == nil || echo.ClaimM2 < sharpest.ClaimM2) {
			sharpest = echo
		}
	}
	return sharpest
}

// isLeftByEcho reports whether a group has a fix from which an echo has sailed away. Once association does part the two, neither may hide the other.
func isLeftByEcho(g *scene.Group, s *scene.Scene) bool {
	return slices.ContainsFunc(g.Members, func(i int32) bool { return s.Sources[i].LeftByEcho })
}

// A gap must widen by so much within so long. A radar whose bearings are out opens one as it states too, but more slowly.
const widensByM, widensWithinMs = 40, 90_000

func (o *opening) note(d gaussian.Vector, nowMs int64) {
	if nowMs-o.sinceMs > widensWithinMs {
		o.sinceMs, o.firstM, o.sailedM = nowMs, [2]float32{float32(d.E), float32(d.N)}, [2]float32{}
		return
	}
	o.sailedM = [2]float32{o.sailedM[0] + float32(d.U), o.sailedM[1] + float32(d.V)}
}

func (o *opening) isWider(d gaussian.Vector) bool {
	return math.Sqrt(d.LengthM2()) >= math.Sqrt(length2(o.firstM))+widensByM
}

func (o *opening) hasWidenedAsStated(d gaussian.Vector, noise gaussian.Plane) bool {
	const gate, unexplained = 9, 0.5
	grown := gaussian.Vector{E: d.E - float64(o.firstM[0]), N: d.N - float64(o.firstM[1])}
	slipped := gaussian.Vector{E: grown.E - float64(o.sailedM[0]), N: grown.N - float64(o.sailedM[1])}
	return o.isWider(d) && noise.Distance(grown.E, grown.N) >= gate && slipped.LengthM2() < unexplained*unexplained*grown.LengthM2()
}

// showSailedApart gives those echoes a track of their own. Each of the two is ambiguous, and its ellipse reaches the other.
func showSailedApart(parts []listedPart, vessels []vessel, s *scene.Scene, sites siteList, now *moment) ([]listedPart, []vessel) {
	for _, g := range where(vessels, func(v *vessel, _ int32) bool { return v.opening.holdsTwo }) {
		if !vessels[g].shown || vessels[g].id == 0 || s.Groups[g].Side != 0 {
			continue
		}
		members := echoesThatLeft(&s.Groups[g], s, sites, now)
		if len(members) == 0 {
			continue
		}
		var part int32
		part, vessels = detach(members, g, vessels, s, sites, now)
		d := s.Groups[part].From(&s.Groups[g].Point, s.Groups[g].Scale)
		for _, v := range [...]*vessel{&vessels[g], &vessels[part]} {
			v.asPart, v.ambiguous = v.asPart.Plus(eitherWay, gaussian.Outer(d.E, d.N)), true
		}
		vessels[part].everShown = true
		vessels[g].lacksEchoes = true
		parts = append(parts, listedPart{part, none, g})
	}
	return parts, vessels
}

// echoesThatLeft returns a group's echoes that lie nearer to its sharpest than to its broadcast.
func echoesThatLeft(g *scene.Group, s *scene.Scene, sites siteList, now *moment) []int32 {
	fix, echo := g.NewestFix(), heldEcho(g, s)
	if fix == nil || echo == nil { // they have just been listed as a part
		return nil
	}
	sent, seen := now.asSent(sites.strandOf(fix)), now.asSent(sites.strandOf(echo))
	return slices.DeleteFunc(slices.Clone(g.Members), func(i int32) bool {
		at := now.asSent(sites.strandOf(&s.Sources[i]))
		return s.Sources[i].MMSI != 0 || s.Sources[i].Hearsay || at.From(&sent, g.Scale).LengthM2() < at.From(&seen, g.Scale).LengthM2()
	})
}

func (o *opening) code(c *codec) {
	integers(c, &o.sinceMs)
	c.smallFloats(&o.firstM[0], &o.firstM[1], &o.sailedM[0], &o.sailedM[1])
	c.flags(&o.holdsTwo)
}
