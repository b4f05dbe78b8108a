package judge

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// In a crowd the sites' trackers lose their vessels and start again, so there are more tracks than vessels. Those left over cross,
// and make a group of their own. Each is honest, but their intersection is sharp, and may lie far from any vessel. What gives such
// a group away is a better one within reach of its sources, and that it is vague, does not last, and is unseen by other sites.

// company is how a group without a broadcast lies among its neighbours.
type company struct {
	spread   gaussian.Plane // of a vessel about its consensus, if only one of its sources were of that vessel
	tenureS  float64        // for how long its sources have been in it, on average
	distance float64        // squared, in that spread, to the nearest group with more feeds
	// Where radars mix boats, the sharpest is the one to count them. mixed is how plainly, from 0 to 1, they mix its neighbours
	// with more feeds, and counted is the share of those whose sharpest site reports this group too, or less if its own sharpest echo is mixed.
	mixed, counted float64
}

// A group has no company beyond this squared distance.
const companyGate = 36

func companyOf(g int32, vessels []state.Vessel, s *scene.Scene) company {
	group, c, total := &s.Groups[g], company{spread: spreadOf(&s.Groups[g], s), distance: companyGate}, 0.0
	for source := range s.Voices(group) {
		worth := float64(source.Worth)
		total, c.tenureS = total+worth, c.tenureS+float64(worth*float64(source.TenureS))
	}
	c.tenureS /= total
	var neighbours, mixing, counted float64
	for h := range s.Around(&group.Point, group.Scale, math.Sqrt(companyGate*c.spread.EE), math.Sqrt(companyGate*c.spread.NN)) {
		if vessels[h].Feeds <= vessels[g].Feeds {
			continue
		}
		other := &s.Groups[h]
		d := other.From(&group.Point, group.Scale)
		if distance := c.spread.Plus(1, other.Cov.Position()).Distance(d.E, d.N); distance < c.distance {
			c.distance = distance
		}
		if echo := s.SharpestEcho(other); echo != nil {
			neighbours, mixing = neighbours+1, mixing+min(1, float64(other.Mixing))
			if s.Reports(group, echo.Site) {
				counted++
			}
		}
	}
	if echo := s.SharpestEcho(group); echo != nil && mixing > 0 {
		const plainlyMixed, halvedByMixing = 0.05, 4
		c.mixed = portable.Ramp(mixing/neighbours, 0, plainlyMixed)
		c.counted = counted / neighbours * halvedByMixing / (halvedByMixing + float64(echo.Mixing))
	}
	return c
}

// unseen returns the share of the feeds that should see a group and do not. Radars that mix boats also lose them,
// so their silence says less against one that the sharpest radar counts.
func (c *company) unseen(silence, feeds float64) float64 {
	const excused = 0.6
	return float64(silence / (silence + feeds) * (1 - float64(excused*c.mixed*c.counted)))
}

// spreadOf returns the covariance of a vessel about a group's consensus, if only one of the sources were of that vessel.
func spreadOf(g *scene.Group, s *scene.Scene) gaussian.Plane {
	sum, total := gaussian.Plane{}, 0.0
	for source := range s.Voices(g) {
		d, worth := source.From(&g.Point, g.Scale), float64(source.Worth)
		sum, total = sum.Plus(worth, source.Cov.Position()).Plus(worth, gaussian.Outer(d.E, d.N)), total+worth
	}
	return gaussian.Plane{}.Plus(1/total, sum)
}

// leftOver returns the probability that a group is only what is left over of its neighbours, given the share of the feeds that
// should see it and do not, and the area of its sharpest source. The factors are a logistic regression's (journal/existence.md).
func (c *company) leftOver(unseen, area float64) float64 {
	const usual, perUnseen, perTenure, perDistance, perCounted = 0.5, 7.3, 1.25, 1.25, 6
	const mostTenureS, usualM2, sharpM2, vagueM2 = 30, 100, 50, 2000
	if c.distance >= companyGate {
		return 0
	}
	odds := float64(perUnseen*unseen) + portable.Log(max(sharpM2, min(vagueM2, area))/usualM2) + usual
	odds -= float64(perTenure*portable.Log(1+min(c.tenureS, mostTenureS))) + float64(perDistance*portable.Log(1+c.distance))
	const lastingS, mostIfLasting = 50, 0.3 // a group that has stood by itself for so long stays in doubt, but is shown, whoever misses it
	most := mostIfLasting + float64((1-mostIfLasting)*portable.Ramp(c.tenureS, lastingS, mostTenureS))
	return min(most, portable.Logistic(odds-float64(perCounted*c.mixed*(c.counted-0.5))))
}

// crossing returns what the chance of being left over adds to the covariance of each of a group's sources. A new group has not shown that it lasts.
func (c *company) crossing(leftOver float64) gaussian.Plane {
	const leastChance, mostChance, provenS = 0.12, 0.5, 3
	if c.distance >= companyGate {
		return gaussian.Plane{}
	}
	return gaussian.Plane{}.Plus(min(mostChance, max(0, leftOver-leastChance, mostChance*(1-c.tenureS/provenS))), c.spread)
}
