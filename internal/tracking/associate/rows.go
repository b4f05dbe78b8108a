package associate

import (
	"math"
	"slices"

	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// A site has up to three turns in a cluster, and after the first few groups change. What a source would pay to join a group depends
// only on that and on its own, so a later turn works out only the costs that have changed.

// turn is one site's part in a cluster.
type turn struct {
	sources []int32 // that have not ended
	first   int     // where they begin among all the cluster's
	moves   int     // the cluster's count when its rows were last listed, or 0
}

// listRows lists what each of a turn's sources may do.
func (c *cluster) listRows(t *turn) {
	c.rows, c.options = c.rows[:0], c.options[:0]
	for k, i := range t.sources {
		o, costs, first := c.openRow(i, c.termsOf[t.first+k]), &c.costsOf[t.first+k], len(c.costs)
		if o.sinceMoves = t.moves; !c.hasChanged(o.Group, t.moves) {
			o.former = c.costs[costs[0]:costs[1]]
		}
		near := c.near(&o.Point, o.Scale, o.Cov.Position())
		for _, g := range near {
			c.weigh(&o, g)
		}
		if !slices.Contains(near, o.Group) {
			c.weigh(&o, o.Group)
		}
		o.end, *costs = int32(len(c.options)), [2]int{first, len(c.costs)}
		c.rows = append(c.rows, o.row)
	}
	t.moves = c.moves
}

// openRow is a row whose options are being listed.
type openRow struct {
	row
	*scene.Source
	limit    float64 // no option costs as much
	gate     float64 // so no other group lies beyond this squared distance
	doubling float64 // what it pays to be its site's second in a group
	compared int
	// former are the costs that it had after so many moves.
	former     []option
	sinceMoves int
	// alone means that no other site reports its group, and revives that it may join one that none does.
	alone, revives bool
}

// terms are the parts of a source's costs that no move changes.
type terms struct{ vagueness, doubling float64 }

func (c *cluster) terms(source *scene.Source) terms {
	return terms{portable.Log(16 * source.Cov.Det()), float64(2 * againstDouble(source, c.Sites[source.Site].Doubling))}
}

func (c *cluster) openRow(i int32, t terms) openRow {
	const rounding = 0.01
	source := &c.Sources[i]
	own, vagueness := source.Group, t.vagueness
	peers := c.othersIn(own)
	o := openRow{Source: source, alone: peers.Voices == 0 || peers.Standing == scene.Ended}
	o.row = row{source: i, first: int32(len(c.options)), fallback: max(aloneCost, vagueness+leastGate), fallbackGroup: none}
	if o.alone {
		o.fallbackGroup = own
	}
	if o.alone && source.TenureS > 0 {
		o.fallback -= float64(loneLoyalty * clarity(source))
	}
	o.limit, o.doubling = o.fallback, t.doubling
	// The determinant of a sum is no less than that of either covariance.
	if o.gate = o.limit - vagueness + ln16 + rounding; source.MMSI != 0 {
		o.gate += sameBroadcast
	}
	// One whose own group has ended around it has no better claim to another that has: two such would change places for ever.
	o.revives = isNews(source) && (!o.alone || len(c.groups[own].Members) == 1)
	return o
}

const ln16 = 4 * math.Ln2

// weigh makes a group one of a row's options, if that costs less than to stand alone.
func (c *cluster) weigh(o *openRow, g int32) {
	others, group, isOwn := c.othersIn(g), &c.groups[g], g == o.Group
	if others.Voices == 0 || o.alone && isOwn || !o.revives && others.Standing == scene.Ended {
		return
	}
	if !others.Near(o.Source, group.Spread, gate) {
		return
	}
	if !isOwn && IsLostShip(c.Scene, group) && !mayTakeOver(c.Scene, o.Source, group) {
		return
	}
	if !isOwn && o.alone && holdsApart(c.Scene, o.Source, &c.groups[o.Group], group) {
		return
	}
	if o.compared++; o.compared > mostCompared && !isOwn {
		return
	}
	cost, known := o.formerCost(g)
	switch {
	case known && !c.hasChanged(g, o.sinceMoves):
	case isOwn || others.MayFit(o.Source, group.Spread, o.gate):
		cost = c.cost(o.Source, g)
	default:
		return
	}
	if c.costs = append(c.costs, option{g, cost}); !(cost >= o.limit) {
		c.offer(o, option{g, cost})
	}
}

// formerCost finds a group's. Groups come in much the same order in each turn, so it looks only a little way on from the last.
func (o *openRow) formerCost(g int32) (cost float64, known bool) {
	const ahead = 3
	for k, former := range o.former[:min(len(o.former), ahead)] {
		if former.group == g {
			o.former = o.former[k+1:]
			return former.cost, true
		}
	}
	return 0, false
}

// offer adds an option to a row. To be its site's second there may then be its fallback.
func (c *cluster) offer(o *openRow, one option) {
	c.options = append(c.options, one)
	// A site that gives one MMSI to two tracks has most likely pinned it on a neighbour too.
	second := one.cost - min(0, mmsiCost(o.Source, c.othersIn(one.group), c.groups[one.group].Known)) + o.doubling
	if second < o.fallback && c.hasRoom(one.group, o.Source) {
		o.fallback, o.fallbackGroup = second, one.group
	}
}
