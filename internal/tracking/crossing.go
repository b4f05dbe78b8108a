package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// In a crowd, vague tracks of different vessels cross. Their intersection is sharp, and may lie far from all those vessels.
// What gives such a group away is that it does not last, and that the other sites do not see it.

// widenCrossings widens each vessel without a broadcast by the chance that it is only such a crossing.
func widenCrossings(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	// The chance is greatest for a new group, and for one about which so many feeds are silent. Each feed that reports it excuses some silence.
	const mostChance, provenS, mostSilent, excusedPerFeed = 0.5, 3, 3, 0.25
	watchers := watchersOf(sites, now)
	parallel.Each(len(vessels), 256, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		if v.host != none || group.Standing != scene.Current {
			return
		}
		if group.MMSI != 0 || group.Voices < 2 {
			return
		}
		spread, tenureS := mixtureOf(group, s)
		if !hasCompany(int32(g), spread, vessels, s) {
			return
		}
		unseen := (silence(group, s, watchers, false) - float64(excusedPerFeed*v.feeds)) / mostSilent
		v.confusion = v.confusion.Plus(mostChance*min(1, max(0, unseen, 1-tenureS/provenS)), spread)
	})
}

// mixtureOf returns how a vessel would lie about a group's consensus if only one of its sources were of that vessel,
// and for how long the sources have been in the group, on average.
func mixtureOf(g *scene.Group, s *scene.Scene) (spread gaussian.Plane, tenureS float64) {
	total := 0.0
	for source := range s.Voices(g) {
		d, worth := source.From(&g.Point, g.Scale), float64(source.Worth)
		spread = spread.Plus(worth, source.Cov.Position()).Plus(worth, gaussian.Outer(d.E, d.N))
		total, tenureS = total+worth, tenureS+float64(worth*float64(source.TenureS))
	}
	return gaussian.Plane{}.Plus(1/total, spread), tenureS / total
}

// hasCompany reports whether another vessel is shown within some spread of a group, so that a source might be of that one.
func hasCompany(g int32, spread gaussian.Plane, vessels []vessel, s *scene.Scene) bool {
	const sigmas = 3
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, sigmas*math.Sqrt(spread.EE), sigmas*math.Sqrt(spread.NN)) {
		if h != g && vessels[h].shown {
			return true
		}
	}
	return false
}
