package associate

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Two vessels side by side and one vessel under two labels look alike in geometry. What tells them apart is a
// vote: most sites that see two vessels report two, and few double one. All of these are natural logarithms of
// the odds for two vessels against one.
const (
	splitAbove, mergeBelow = 2.0, -1.0
	// Vessels often lie side by side, and seldom steam so.
	priorStill, priorUnderWay = 0.0, -2.5
	seesOne                   = -1.2
	// Two vessels' errors would hardly ever let them agree this well. It takes metres too, since in an outage any two grow vague enough.
	identicalDistance, identicalM, identical = 0.03, 5, -4
	// Geometry counts for this much for each unit of squared distance beyond the neutral one.
	perDistance, neutralDistance = 0.5, 5
)

const underWaySpeed2 = 1.5 * 1.5

// No merge makes a group larger than the first, and few honest vessels have as many sources as the second.
const mostMembers, heapAbove = 256, 32

// Distinct reports whether two groups are known to be different vessels, wherever they are.
func Distinct(a, b *scene.Group) bool {
	return a.Side.Parted(b.Side) || a.Beacon != b.Beacon || differ(a.MMSI, b.MMSI)
}

// apart returns the log odds that two settled groups are different vessels.
func apart(s *scene.Scene, a, b *scene.Group) float64 {
	distance, _ := fit(a, b, a.Spread.Plus(1, b.Spread))
	if distance > gate || Distinct(a, b) || isTooVague(a, b) || isTooVague(b, a) {
		return math.Inf(1)
	}
	if fitsOnlyByAge(&s.Sources[a.Members[0]], b, s) || fitsOnlyByAge(&s.Sources[b.Members[0]], a, s) {
		return math.Inf(1)
	}
	odds := Poll(s, a, b, 0)
	if distance < identicalDistance && a.From(&b.Point, a.Scale).LengthM2() < identicalM*identicalM {
		odds += identical
	}
	return odds + float64(perDistance*(distance-neutralDistance))
}

// isTooVague reports whether a group's broadcast says too little for another group to be taken for its sender.
func isTooVague(g, other *scene.Group) bool {
	return g.MMSI != 0 && g.MMSI != other.MMSI && g.MMSI != other.Known && saysTooLittle(&g.Point, &g.Cov, &other.Consensus)
}

// saysTooLittle reports whether a fix is so old, or so inflated, that its fitting some echoes is no sign that they sent it. One that
// is only somewhat vague must move as they do by the velocity that it states, whatever turns its covariance allows.
func saysTooLittle(fix *gaussian.Point, cov *gaussian.Matrix, echoes *scene.Consensus) bool {
	const sharpM, vagueM, driftMps, alike = 15, 50, 1, 4
	variance := (cov[gaussian.EE] + cov[gaussian.NN]) / 2
	if variance < sharpM*sharpM {
		return false
	}
	within := echoes.Cov.Speed().Plus(1, gaussian.Round(driftMps*driftMps))
	return variance > vagueM*vagueM || within.Distance(fix.Ve-echoes.Ve, fix.Vn-echoes.Vn) > alike
}

// Poll returns the log odds that two groups are different vessels, whatever the distance between them.
// A doubled track is relayed like any other, so sites that are alike share a vote. Each site is taken to make two
// tracks of one such vessel at least as often as splitting says.
func Poll(s *scene.Scene, a, b *scene.Group, splitting float64) float64 {
	odds := priorStill
	if min(a.Speed2(), b.Speed2()) > underWaySpeed2 {
		odds = priorUnderWay
	}
	if len(b.Members) < len(a.Members) {
		a, b = b, a // a double is the smaller group, and its sources are the ones to compare
	}
	var two, one ballots
	for source := range voters(s, a) {
		if seesBoth(s, source, b) {
			two.add(source)
		} else if !source.Broadcast { // a receiver misses a dark neighbour anyway
			one.add(source)
		}
	}
	for source := range voters(s, b) {
		if !source.Broadcast && !seesBoth(s, source, a) {
			one.add(source)
		}
	}
	heldApart := slices.ContainsFunc(two.list(), func(source *scene.Source) bool { return holdsApart(s, source, a, b) })
	if heldApart {
		odds = priorStill
	}
	for _, source := range two.list() {
		odds += againstDouble(source, max(splitting, s.Sites[source.Site].Doubling)) / s.Copies(source, two.list())
	}
	if heldApart || a.Side != b.Side && two.count > 0 { // a site may see only one because an operator has split its other track off
		return odds
	}
	for _, source := range one.list() {
		odds += seesOne * clarity(source) / s.Copies(source, one.list())
	}
	return odds
}

// holdsApart reports whether a source's site has a track in each of two attested vessels. Those stay two, whoever else has lost
// one of them, until its two tracks run together. In a crowd under way, or in a swinging loop, its tracks may have left their boats.
func holdsApart(s *scene.Scene, source *scene.Source, own, other *scene.Group) bool {
	const outvoted = 2 // the voices of a vessel that most sites have lost
	return own.Attested && other.Attested && min(own.Voices, other.Voices) <= outvoted &&
		!source.InCrowd && !s.Sites[source.Site].Swings && seesBoth(s, source, other)
}

// clarity returns how far, from 0 to 1, a source's site has just one track for each boat around it.
func clarity(source *scene.Source) float64 { return 1 / (1 + float64(source.Mixing)) }

// againstDouble returns the log odds against a second label, from a site that has one at some rate. In a fleet under way they are up to
// twice that, since a label close by is more likely another boat.
func againstDouble(source *scene.Source, rate float64) float64 {
	if source.InCrowd {
		return float64(-portable.Log(rate) * (1 + clarity(source)))
	}
	return -portable.Log(rate)
}

// seesBoth reports whether a source's site has had a track in a group at the same time as that source. One missed scan does not undo that.
func seesBoth(s *scene.Scene, source *scene.Source, g *scene.Group) bool {
	for _, i := range g.Members {
		other := &s.Sources[i]
		if other.Site != source.Site || other.Standing == scene.Ended {
			continue
		}
		overlap := min(source.AgeMs+source.HeldMs, other.AgeMs+other.HeldMs) >= max(source.AgeMs, other.AgeMs)
		if overlap || max(source.Standing, other.Standing) == scene.Current {
			return true
		}
	}
	return false
}

// voters yields one source for each site that still reports a group.
func voters(s *scene.Scene, g *scene.Group) func(yield func(*scene.Source) bool) {
	return func(yield func(*scene.Source) bool) {
		last := int32(none)
		for _, i := range g.Members[:min(len(g.Members), mostMembers)] {
			source := &s.Sources[i]
			if source.Standing == scene.Ended || source.Site == last {
				continue
			}
			if last = source.Site; !yield(source) {
				return
			}
		}
	}
}

type ballots struct {
	sources [32]*scene.Source
	count   int
}

func (b *ballots) add(source *scene.Source) {
	if b.count < len(b.sources) {
		b.sources[b.count] = source
		b.count++
	}
}

func (b *ballots) list() []*scene.Source { return b.sources[:b.count] }

// split splits the groups that hold two vessels, and reports whether there were any.
func (c *cluster) split() bool {
	since := c.splitAt
	c.splitAt = c.moves
	for g := range int32(len(c.groups)) {
		stay, leave := &c.halves[0], &c.halves[1]
		if !c.hasChanged(g, since) || !c.divide(&c.groups[g], stay, leave) {
			continue
		}
		if apart(c.Scene, stay, leave) <= splitAbove {
			c.Settle(&c.groups[g]) // which gives its sources their says back
			continue
		}
		if c.standsFor(&c.groups[g], leave, stay) {
			leave = stay
		}
		to := c.found(g)
		for _, i := range leave.Members {
			c.move(i, to)
		}
	}
	return c.settle()
}

// standsFor reports whether one part of a group has a better claim than another to go on as the group: its broadcast,
// or else the sources that have been in it longer.
func (c *cluster) standsFor(g, part, other *scene.Group) bool {
	if g.Known != 0 && part.MMSI != other.MMSI {
		return part.MMSI == g.Known
	}
	return c.tenureOf(part) > c.tenureOf(other)
}

func (c *cluster) tenureOf(g *scene.Group) (seconds int32) {
	for _, i := range g.Members {
		seconds += min(c.Sources[i].TenureS, c.Sources[i].FormerS)
	}
	return seconds
}

// divide proposes two halves for a group in which a site has two labels, around the two that lie furthest apart.
// It reports false if there is nothing to propose.
func (c *cluster) divide(g, a, b *scene.Group) bool {
	var seedA, seedB *scene.Source
	widest := -1.0
	for one, other := range c.Doubles(g) {
		if distance := one.Distance(other); distance > widest {
			seedA, seedB, widest = one, other, distance
		}
	}
	if seedA == nil {
		return false
	}
	if seedB.TenureS > seedA.TenureS {
		seedA, seedB = seedB, seedA
	}
	const unsure = 1 // a source too vague to tell goes with the one that has been there longer
	leaning := func(i int32) float64 { return c.Sources[i].Distance(seedA) - c.Sources[i].Distance(seedB) - unsure }
	a.Members, b.Members, a.Spread = a.Members[:0], b.Members[:0], g.Spread
	for k := 0; k < len(g.Members); k++ {
		i := g.Members[k]
		switch {
		case k+1 < len(g.Members) && c.arePair(i, g.Members[k+1]):
			k++
			j := g.Members[k]
			if leaning(i) > leaning(j) {
				i, j = j, i
			}
			a.Members, b.Members = append(a.Members, i), append(b.Members, j)
		case leaning(i) > 0:
			b.Members = append(b.Members, i)
		default:
			a.Members = append(a.Members, i)
		}
	}
	if len(a.Members) == 0 || len(b.Members) == 0 {
		return false
	}
	c.Settle(a)
	c.Settle(b)
	return true
}

func (c *cluster) arePair(i, j int32) bool {
	a, b := &c.Sources[i], &c.Sources[j]
	return a.Site == b.Site && max(a.Standing, b.Standing) == scene.Current
}

// areNear is a quick test that passes every two groups within the gate.
func areNear(a, b *scene.Group) bool {
	reach := func(g *scene.Group) float64 {
		return g.Cov[gaussian.EE] + g.Cov[gaussian.NN] + g.Spread.EE + g.Spread.NN
	}
	return a.From(&b.Point, a.Scale).LengthM2() <= gate*(reach(a)+reach(b))
}

// mayBeOne is a quick test that passes every two groups whose odds of being apart are below some. Even if all their sources
// saw one vessel, the way between them would have to be short.
func mayBeOne(a, b *scene.Group, odds float64) bool {
	const rounding = 1.01
	votes := min(priorStill, priorUnderWay) + float64(seesOne*float64(len(a.Members)+len(b.Members)))
	within := rounding * min(gate, neutralDistance+float64((odds-votes)/perDistance))
	return a.MayMeet(&b.Consensus, a.Spread.Plus(1, b.Spread), max(within, rounding*identicalDistance))
}

// merge merges the groups that are one vessel, and reports whether there were any.
func (c *cluster) merge() (merged bool) {
	since := c.mergedAt // two that have not changed since then have been left apart
	c.mergedAt = c.moves
	for g := range c.groups {
		group := &c.groups[g]
		best, least, compared := none, mergeBelow, 0
		for _, h := range c.nearGroup(group) {
			other := &c.groups[h]
			if int(h) >= g || compared >= mostCompared || other.Voices == 0 || len(group.Members)+len(other.Members) > mostMembers {
				continue
			}
			if !areNear(group, other) {
				continue
			}
			if compared++; !c.hasChanged(int32(g), since) && !c.hasChanged(h, since) || !mayBeOne(group, other, least) {
				continue
			}
			if odds := apart(c.Scene, group, other); odds < least && c.mayMerge(group, other) {
				best, least = int(h), odds
			}
		}
		if best == none {
			continue
		}
		from, to := g, best
		if group.Voices > c.groups[best].Voices && g < len(c.numbers) {
			from, to = best, g
		}
		for len(c.groups[from].Members) > 0 {
			c.move(c.groups[from].Members[0], int32(to))
		}
		c.Settle(&c.groups[from])
		// One more member hardly moves a heap, and to settle it after each would cost the cube of its size.
		if merged = true; len(c.groups[to].Members) <= heapAbove {
			c.Settle(&c.groups[to])
		}
	}
	c.settle()
	return merged
}

// mayMerge holds a group that is no longer reported to more than its fit, which is good with anything. The other must have news,
// and must not have been held apart from it by several sites that have since fallen silent about both.
func (c *cluster) mayMerge(a, b *scene.Group) bool {
	const several = 2
	if wouldSailOnAs(c.Scene, a, b) || wouldSailOnAs(c.Scene, b, a) {
		return false
	}
	if a.Standing == scene.Ended {
		a, b = b, a
	}
	if b.Standing != scene.Ended {
		return true
	}
	news, heldApart := false, 0
	for _, i := range a.Members {
		one := &c.Sources[i]
		if one.Standing != scene.Ended {
			news = news || isNews(one)
		} else if slices.ContainsFunc(b.Members, func(j int32) bool { return c.Sources[j].Site == one.Site }) {
			heldApart++
		}
	}
	return news && heldApart < several
}
