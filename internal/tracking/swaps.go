package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// Two boats that meet, and whose sites' trackers then each follow the other, send the very reports of two that keep their ways.
// So beside a neighbour an id may pass to the wrong vessel, and only a broadcast shows that it has not. A track is `ambiguous`
// after each step in which that can have happened. See journal/swapped-ids.md for what each sign finds and costs.

// swapFlaggedMs is how long, so that a reader that skips some seconds still sees it.
const swapFlaggedMs = 15_000

// flagSwaps runs once the vessels are named.
func flagSwaps(before, vessels []vessel, s *scene.Scene, now *moment) {
	nowMs, given := now.TimeMs, map[ID]bool{}
	for _, name := range now.Names {
		given[parseID(name.ID)] = true
	}
	unknown, moved := new(vessel), map[ID]bool{} // an id can be as young as the group that it moves to
	for g := range before {
		if then := &before[g]; then.id != vessels[g].id && nowMs-then.namedMs >= youngMs {
			moved[then.id] = true
		}
	}
	parallel.Each(len(vessels), 512, func(g int) {
		v, then := &vessels[g], unknown
		if g < len(before) {
			then = &before[g]
		}
		arrives := given[v.id] && then.id != v.id && nowMs-then.namedMs < youngMs // from another sector
		if v.shown && (nowMs-v.namedMs >= youngMs && !arrives || moved[v.id]) && canHaveSwapped(int32(g), then, vessels, s) {
			v.swappedMs = nowMs
		}
		v.maySwap = v.swappedMs != 0 && nowMs-v.swappedMs < swapFlaggedMs
	})
}

func canHaveSwapped(g int32, then *vessel, vessels []vessel, s *scene.Scene) bool {
	const reachM = 500
	v, group := &vessels[g], &s.Groups[g]
	if v.breaksWith(then, group, s) {
		return v.hasMigrants || hasNeighbour(g, reachM, vessels, s) // its strands may be all that is left of a neighbour
	}
	return v.dark && hasNeighbour(g, v.unresolvedM(group), vessels, s)
}

// unresolvedM is how near a neighbour must come for all of a vessel's local tracks to pass to it. A lone one goes from further off.
func (v *vessel) unresolvedM(group *scene.Group) float64 {
	const leastM, alone = 20, 2
	errorM := math.Sqrt(group.Cov[gaussian.EE] + group.Cov[gaussian.NN])
	if v.feeds < corroborated {
		errorM *= alone
	}
	return max(leastM, errorM)
}

// breaksWith reports whether a track is not plainly what its group was a step ago.
func (v *vessel) breaksWith(then *vessel, group *scene.Group, s *scene.Scene) bool {
	const jumpM = 60
	switch {
	case !then.shown || then.id != v.id || then.mmsi != v.mmsi:
		return true
	case !v.dark:
		return false
	}
	way := then.fix.wayTo(&v.fix, float64(v.fix.timeMs-then.fix.timeMs)/1000)
	return way.LengthM2() > jumpM*jumpM || then.wholeID != v.wholeID || v.hasMigrants && isMostlyNew(group, s)
}

// isMostlyNew reports whether most of a group's sources have only just come to it.
func isMostlyNew(group *scene.Group, s *scene.Scene) bool {
	const newS = 5
	lead := 0
	for source := range s.Voices(group) {
		if source.TenureS < newS {
			lead++
		} else {
			lead--
		}
	}
	return lead > 0
}

func hasNeighbour(g int32, withinM float64, vessels []vessel, s *scene.Scene) bool {
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, withinM, withinM) {
		if h != g && vessels[h].shown && s.Groups[h].From(&group.Point, group.Scale).LengthM2() <= withinM*withinM {
			return true
		}
	}
	return false
}
