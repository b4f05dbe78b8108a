package associate

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// A cluster of up to this many groups is read through, which is quicker than to index it.
const mostUnindexed = 48

// near lists the cluster's groups that may be within the gate of an estimate. The list lasts until the next call.
// In a large cluster it leaves out those that are not placed yet, and can miss one that is much vaguer; that group's own sources find the pair.
func (c *cluster) near(p *gaussian.Point, scale geo.Scale, spread gaussian.Plane) []int32 {
	c.nearby = c.nearby[:0]
	if len(c.groups) <= mostUnindexed {
		for g := range int32(len(c.groups)) {
			c.nearby = append(c.nearby, g)
		}
		return c.nearby
	}
	if !c.indexed {
		c.index.Reset()
		for g := range c.groups {
			if group := &c.groups[g]; group.Voices > 0 && !group.Fresh {
				c.index.Add(&group.Point, int32(g))
			}
		}
		c.index.Sort()
		c.indexed = true
	}
	eastM, northM := reachOf(spread, gate)
	for g := range c.index.Within(p, scale, eastM, northM) {
		c.nearby = append(c.nearby, g)
	}
	return c.nearby
}

func (c *cluster) nearGroup(g *scene.Group) []int32 {
	if g.Voices == 0 {
		return nil
	}
	return c.near(&g.Point, g.Scale, g.Cov.Position().Plus(1, g.Spread))
}

// reachOf returns how far to each side of an estimate a typical group can lie, and be within a squared distance of it.
func reachOf(spread gaussian.Plane, squared float64) (eastM, northM float64) {
	const typicalM2 = 15 * 15
	return math.Sqrt(squared * (spread.EE + typicalM2)), math.Sqrt(squared * (spread.NN + typicalM2))
}
