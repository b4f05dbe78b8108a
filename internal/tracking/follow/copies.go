package follow

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// findCopies brings the Origin of each of a group's sources up to date.
func findCopies(g int, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const mostMatches = 8 * local.ExactMatch
	members := s.Groups[g].Members
	members = members[:min(len(members), local.MostCompared)]
	if len(members) > 1 && now.IsTurnOfGroup(g) {
		// They take turns, since each is held against all the others. A vessel that has rested makes up for those that it has missed.
		turn, turns := now.TimeMs/scan.SecondMs/state.ReviewEveryS, (int(now.StepS(g))+state.ReviewEveryS-1)/state.ReviewEveryS
		for k := range int64(min(turns, len(members))) {
			findShadow(&s.Sources[members[(turn+k)%int64(len(members))]], members, s, sites, now)
		}
	}
	var store [local.MostCompared]local.Velocities
	pasts := store[:0]
	for _, i := range members {
		source := &s.Sources[i]
		if source.Broadcast { // all of those are one witness anyway
			continue
		}
		t := sites.TrackOf(source)
		c := &t.Copying
		if !c.IsNew || c.Matches == 0 && source.TenureS*scan.SecondMs > local.SettledMs && !now.IsTurnOfGroup(g) {
			continue
		}
		if len(pasts) == 0 {
			pasts = local.AppendPasts(pasts, members, s, sites)
		}
		if exactly, coarsely := local.FirstToReport(t, source.Site, pasts); exactly != scene.None {
			c.Of, c.Matches = exactly, min(c.Matches+local.ExactMatch, mostMatches)
		} else if coarsely != scene.None && (c.Matches == 0 || coarsely == c.Of) {
			c.Of, c.Matches = coarsely, min(c.Matches+1, mostMatches)
		} else {
			c.Matches -= min(c.Matches, local.ExactMatch)
		}
		c.IsNew, source.Origin = false, state.Origin(t, source.Site, now)
	}
}

// findShadow looks for the original of one of a group's members.
// A relay may add an MMSI or drop one. Two tracks that both have one are one witness anyway.
//
// Each look shares most of its velocities with the last, so a copy can go for a minute with no plain one. A faint one
// keeps a doubt that stands: of a shadow, or of a track that is too new to have been cleared.
func findShadow(source *scene.Source, members []int32, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const found, most = 2, 8
	if source.Standing == scene.Ended || now.Sites[source.Site].Independent {
		return
	}
	t := sites.TrackOf(source)
	c, doubted, cleared := &t.Copying, int32(scene.None), uint8(1)
	var own, theirs local.Wander
	if own.Set(c, c.Recent[0], now.TimeMs); own.Count < local.FewestCompared {
		members = nil
	}
	own.MeasureRate()
	for _, i := range members {
		other := &s.Sources[i]
		if other.Site == source.Site || source.MMSI != 0 && other.MMSI != 0 || other.Standing == scene.Ended {
			continue
		}
		original := sites.TrackOf(other)
		if original.Copying.Recent[local.FewestCompared-1] == (local.VelocityMark{}) {
			continue
		}
		if other.Broadcast && original.IsPlainlyUnfiltered() { // its errors do not wander, and any radar follows its turns
			continue
		}
		theirs.Set(&original.Copying, c.Recent[0], now.TimeMs)
		suspected := c.Shadowing > 0 && c.Shadowed == other.Site
		switch look := own.Shadows(&theirs, suspected); {
		case look == local.PlainShadow:
			c.Shadowed, c.Shadowing = other.Site, min(c.Shadowing+found, most)
			return
		case look == local.FaintShadow && (suspected || c.Shadowing == 0 && (!t.HasWandered() || !original.HasWandered())):
			doubted = other.Site
		case look == local.NoShadow && suspected:
			cleared = found
		}
	}
	if doubted != scene.None {
		c.Shadowed, c.Shadowing = doubted, max(c.Shadowing, found)
	} else {
		c.Shadowing -= min(c.Shadowing, cleared)
	}
}
