package doubt

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A broadcast is unmatched while no echo is plainly its own, though radars look there. That is the lot of many an honest boat in a
// marina or a shadow, and of a ship that misstates its antenna, so it flags nothing. But each of those excuses also fits a false
// broadcast, so none may take its odds to nothing: the dark vessels that keep station with it always share a little.

const unmatchedForS = 12

func isUnmatched(b *state.Broadcast) bool { return b.UnmatchedS >= unmatchedForS }

// countUnmatched brings UnmatchedS up to date.
func (q *inquiry) countUnmatched(g int32) {
	const onHullM, offHullM = 60, 140
	const makeUpS, borrowedS = 4, 16 // for each second; the latter on echoes that it has only met, if it never had its own
	v, group := &q.vessels[g], &q.Groups[g]
	fix := group.NewestFix()
	if fix == nil {
		return
	}
	offM2, told, second := fix.From(&group.Point, group.Scale).LengthM2(), &v.Told, q.now.TimeMs/scan.SecondMs
	isOffHull := v.Sightings >= state.Corroborated && !fix.Discredited && offM2 > offHullM*offHullM
	switch {
	case isOffHull, creepsOverAHull(v, fix), v.Silence > max(state.UnseenVotes, v.Sightings+1), told.IsInDoubt(), v.Sightings == 0 && told.OwnEchoMs == 0 && q.isWatched(g):
		told.UnmatchedS = min(told.UnmatchedS+1, 3*unmatchedForS)
	case told.UnmatchedS == 0, offM2 >= onHullM*onHullM:
	case v.Sightings > 0 && state.IsUnderWay(group) && hasOwnEchoes(v, group, q.Scene, fix):
		told.UnmatchedS = local.Count(told.UnmatchedS, false, 0)
	case second%borrowedS == 0, second%makeUpS == 0 && (v.Sightings == 0 || told.OwnEchoMs != 0 || !isUnmatched(told)):
		told.UnmatchedS--
	}
}

// creepsOverAHull reports whether a boat's fix has echoes that are too large for it, and moves too slowly for radars to tell whether
// they go with it. At speed they can: an echo that keeps pace is a tug's ship, and PassesOver finds one that does not.
func creepsOverAHull(v *state.Vessel, fix *scene.Source) bool {
	const underWayMps, plainMps = 1, 3
	return v.LacksEchoes && v.Stated && v.Hull.LengthM < state.ShipM && fix.Speed2() > underWayMps*underWayMps && fix.Speed2() < plainMps*plainMps
}

// hasOwnEchoes reports whether most of the tracks that see a broadcast began on it, as on coming out of a shadow.
func hasOwnEchoes(v *state.Vessel, g *scene.Group, s *scene.Scene, fix *scene.Source) bool {
	own := 0.0
	for source := range s.Voices(g) {
		if state.IsSighting(source) && source.HeldMs <= min(source.TenureS, fix.TenureS)*scan.SecondMs+local.SettledMs {
			own += float64(source.Worth)
		}
	}
	return 2*own > v.Sightings
}

// isWatched reports whether two feeds have a place well within their range, and see vessels close to it. Their fields of view may
// say that they are blind there, but those are coarse, and a broadcast that lies still has taught them so itself.
func (q *inquiry) isWatched(g int32) bool {
	const closeM = 1000
	if !q.anySeen {
		return false
	}
	group, first := &q.Groups[g], int32(scene.None)
	for h := range q.Around(&group.Point, group.Scale, closeM, closeM) {
		if q.vessels[h].Sightings == 0 || !q.vessels[h].Shown || q.Groups[h].From(&group.Point, group.Scale).LengthM2() > closeM*closeM {
			continue
		}
		for source := range q.Voices(&q.Groups[h]) {
			switch {
			case source.Site == first || !state.IsSighting(source) || !isInRange(q.now, source.Site, &group.Point, group.Scale):
			case first == scene.None:
				first = source.Site
			case !q.Likeness.Relate(first, source.Site):
				return true
			}
		}
	}
	return false
}

// leastOddsUnmatched returns the odds that the dark vessels near an unmatched broadcast share. They put a lone one well inside
// the 99% ellipse, and are too slight to flag it. But a boat that lies where radars once saw it is more likely hidden.
func leastOddsUnmatched(b *state.Broadcast, g *scene.Group) float64 {
	if b.OwnEchoMs != 0 && !state.IsUnderWay(g) {
		return 0.04
	}
	return 0.2
}
