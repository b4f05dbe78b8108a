package doubt

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// The audit needs a few looks at a site to find an offset. Until then, as after a cold start, any of its tracks may be a displaced
// copy of another. So they start wide: towards each vessel nearby that moves alike, and that has witnesses which they lack.
//
// On a quiet coast it never has enough to look at. There the same is done for good, but only for two groups that
// have no site in common, though each lies in the range of the other's.

// auditOf reports whether a group rests only on sites that the audit has hardly looked at, or only on those that it has too little of.
func (q *inquiry) auditOf(g *scene.Group) (young, sparse bool) {
	const enoughLooks = 5
	young, sparse = true, true
	for source := range q.Voices(g) {
		record := &q.now.Knowledge.Site(int(source.Site), &q.now.Sites[source.Site]).Record
		if young, sparse = young && record.Looks < enoughLooks, sparse && record.Sparse; !young && !sparse {
			break
		}
	}
	return young, sparse
}

// originalsOf returns Σ p dd' over the vessels that an unaudited group may be a displaced copy of.
func (q *inquiry) originalsOf(g int32) (spread gaussian.Plane) {
	const chance, reachM, leastShare = 0.4, 1000, 0.25
	group := &q.Groups[g]
	young, sparse := q.auditOf(group)
	if !q.vessels[g].Shown || !young && !sparse || group.MMSI != 0 && !q.namesakes().Has(group.MMSI) {
		return spread
	}
	for h := range q.Around(&group.Point, group.Scale, reachM, reachM) {
		other, v := &q.Groups[h], &q.vessels[h]
		d := other.From(&group.Point, group.Scale)
		if h == g || group.MMSI != 0 && group.MMSI != other.MMSI || !state.MoveAlike(d, &group.Cov, &other.Cov) {
			continue
		}
		if !young && v.Host != scene.None && (v.Host != g || v.Parent != scene.None) { // two radars that are out alike take a sound one's track for a part of theirs
			continue
		}
		share := q.shareLacking(group, other)
		if young && group.MMSI != 0 { // one broadcast in two places needs no witness
			share = 1
		}
		if share >= leastShare && (young || q.misses(group, other) && q.misses(other, group)) {
			spread = spread.Plus(chance*share, gaussian.Outer(d.E, d.N))
		}
	}
	return spread
}

// namesakesIn returns the MMSIs that several groups have.
func namesakesIn(s *scene.Scene) *lookup.Table[uint32] {
	all, several := lookup.New[uint32](len(s.Groups)), lookup.New[uint32](0)
	for g := range s.Groups {
		if mmsi := s.Groups[g].MMSI; all.Has(mmsi) {
			several.Add(mmsi)
		} else {
			all.Add(mmsi)
		}
	}
	return several
}

// misses reports whether no site of a current group reports another, though some radar among them has it well within range.
func (q *inquiry) misses(g, other *scene.Group) (inRange bool) {
	for source := range q.Voices(g) {
		if q.Reports(other, source.Site) {
			return false
		}
		inRange = inRange || isInCover(q.now, source.Site, &other.Point, other.Scale)
	}
	return inRange && g.Standing == scene.Current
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
