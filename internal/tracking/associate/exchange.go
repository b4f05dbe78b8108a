package associate

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// A broadcast comes from several receivers, and radars pass it on. If it has been put with its neighbour's echoes, no one site
// can mend that: each copy is held by the other copies, and each echo by the other echoes. So all the echoes move at once,
// and the broadcast keeps its group, and its id.

// parts is a group taken apart: its broadcast with the copies of that, and what sites see for themselves.
type parts struct{ told, seen scene.Group }

// An exchange must save this much.
const leastSaving = 5.0

// exchange has groups exchange their echoes where their broadcasts then fit better, and reports whether any did.
func (c *cluster) exchange() bool {
	ours, theirs := &c.parts[0], &c.parts[1]
	for g := range int32(len(c.groups)) {
		if len(c.groups) == 1 || c.groups[g].MMSI == 0 || !c.takeApart(g, ours) {
			continue
		}
		h := c.partnerOf(g, ours, theirs)
		if h == none {
			continue
		}
		c.takeApart(h, theirs)
		for _, i := range ours.seen.Members {
			c.move(i, h)
		}
		for _, i := range theirs.seen.Members {
			c.move(i, g)
		}
		c.Settle(&c.groups[g])
		c.Settle(&c.groups[h])
	}
	return c.settle()
}

// followBroadcasts makes an exchange of the other moves, where they have taken a broadcast from its own echoes to those of
// a nameless neighbour. The sources stay as they are grouped, but the two groups change places.
func (c *cluster) followBroadcasts() {
	for _, i := range c.reported {
		fix := &c.Sources[i]
		if !fix.Broadcast || fix.TenureS > 0 {
			continue
		}
		g, h := int32(slices.Index(c.numbers, fix.Former)), fix.Group
		if g == none || g == h || !c.hasLost(g, h, fix.MMSI) {
			continue
		}
		left, joined := slices.Clone(c.groups[g].Members), slices.Clone(c.groups[h].Members)
		for _, j := range left {
			c.move(j, h)
		}
		for _, j := range joined {
			c.move(j, g)
		}
		c.settle()
	}
}

// hasLost reports whether all that gave one group its MMSI has gone to another that had none, and both have echoes
// close enough to have crossed. Further apart it is the broadcast that has moved, and its old echo must go on remembering it.
func (c *cluster) hasLost(g, h int32, mmsi uint32) bool {
	left, joined := &c.groups[g], &c.groups[h]
	if left.Known != mmsi || joined.Known != 0 || left.MMSI != 0 || left.Passed == mmsi {
		return false
	}
	const crossedWithinM = 80
	if left.From(&joined.Point, left.Scale).LengthM2() > crossedWithinM*crossedWithinM {
		return false
	}
	return c.takeApart(g, &c.parts[0]) && c.takeApart(h, &c.parts[1])
}

// partnerOf returns the group that saves most by an exchange with one that has been taken apart, or none.
func (c *cluster) partnerOf(g int32, ours, theirs *parts) int32 {
	group := &c.groups[g]
	own, ownDet := fit(&ours.told, &ours.seen, group.Spread)
	best, most, compared := int32(none), leastSaving, 0
	if own <= leastSaving {
		return none
	}
	for _, h := range c.nearGroup(group) {
		other := &c.groups[h]
		if h == g || compared >= mostCompared || !areNear(group, other) {
			continue
		}
		if compared++; !c.takeApart(h, theirs) {
			continue
		}
		crossed, crossedDet := fit(&ours.told, &theirs.seen, group.Spread)
		saving := own - crossed + portable.Log(ownDet/crossedDet)
		if theirs.told.Voices > 0 {
			before, beforeDet := fit(&theirs.told, &theirs.seen, other.Spread)
			after, afterDet := fit(&theirs.told, &ours.seen, other.Spread)
			saving += before - after + portable.Log(beforeDet/afterDet)
		}
		if saving > most {
			best, most = h, saving
		}
	}
	return best
}

// takeApart reports whether a group has echoes that it may give away.
func (c *cluster) takeApart(g int32, into *parts) bool {
	group := &c.groups[g]
	if group.Side != 0 {
		return false
	}
	var fix *scene.Source
	for source := range c.Voices(group) {
		if source.Broadcast && (fix == nil || source.Area < fix.Area) {
			fix = source
		}
	}
	into.told.Members, into.seen.Members = into.told.Members[:0], into.seen.Members[:0]
	for _, i := range group.Members {
		part := &into.seen
		if fix != nil && Repeats(&c.Sources[i], fix) {
			part = &into.told
		}
		part.Members = append(part.Members, i)
	}
	c.Without(&into.told.Consensus, &into.told, none)
	c.Without(&into.seen.Consensus, &into.seen, none)
	return into.seen.Standing != scene.Ended
}

// Repeats reports whether a source says no more than a broadcast does. A site may pass one on without its MMSI.
func Repeats(source, fix *scene.Source) bool {
	const vaguer, copyDistance = 4, 0.5
	if source.Hearsay && source.MMSI == fix.MMSI {
		return true
	}
	return source.Area < vaguer*fix.Area && source.Distance(fix) < copyDistance
}

// fit returns the squared Mahalanobis distance between two settled groups on a hull of some spread, and the determinant
// of the covariance that measures it.
func fit(a, b *scene.Group, spread gaussian.Plane) (squared, det float64) {
	sum := a.Cov
	sum.AddScaled(1, &b.Cov)
	sum.AddPosition(spread)
	return sum.Distance(a.From(&b.Point, a.Scale))
}
