package tracking

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// The audit needs a few looks at a site to find an offset. Until then, as after a cold start, any of its tracks may be a displaced
// copy of another. So they start wide: towards each vessel nearby that moves alike, and that has witnesses which they lack.

// isUnaudited reports whether a group rests only on sites that the audit has hardly looked at.
func (q *inquiry) isUnaudited(g *scene.Group) bool {
	const enoughLooks = 5
	for source := range q.Voices(g) {
		if q.now.known.site(int(source.Site), &q.now.Sites[source.Site]).record.Looks >= enoughLooks {
			return false
		}
	}
	return true
}

// originalsOf returns Σ p dd' over the vessels that an unaudited group may be a displaced copy of.
func (q *inquiry) originalsOf(g int32) (spread gaussian.Plane) {
	const chance, reachM, leastShare = 0.4, 1000, 0.25
	group := &q.Groups[g]
	if !q.vessels[g].shown || !q.isUnaudited(group) {
		return spread
	}
	for h := range q.Around(&group.Point, group.Scale, reachM, reachM) {
		other := &q.Groups[h]
		d := other.From(&group.Point, group.Scale)
		if h == g || group.MMSI != 0 && group.MMSI != other.MMSI || !moveAlike(d, &group.Cov, &other.Cov) {
			continue
		}
		if share := q.shareLacking(group, other); share >= leastShare {
			spread = spread.Plus(chance*share, gaussian.Outer(d.E, d.N))
		}
	}
	return spread
}

// shareLacking returns the share of another group's witnesses that do not report a group. A receiver misses a dark vessel anyway.
func (q *inquiry) shareLacking(g, other *scene.Group) float64 {
	lacking := 0.0
	for source := range q.Voices(other) {
		if (!source.Broadcast || g.MMSI != 0) && !q.Reports(g, source.Site) {
			lacking++
		}
	}
	return lacking / float64(other.Voices)
}
