package follow

import (
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// findCopies brings the Origin of each of a group's sources up to date.
func findCopies(g int, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const mostTried, mostMatches = 32, 8 * local.ExactMatch
	members := s.Groups[g].Members
	members = members[:min(len(members), mostTried)]
	// Velocities that a rest has left out can clear nobody.
	const forgottenMs = 40_000
	clears := !slices.ContainsFunc(members, func(i int32) bool {
		return now.TimeMs-sites.TrackOf(&s.Sources[i]).Copying.RestartedMs < forgottenMs
	})
	if len(members) > 1 && now.IsTurnOfGroup(g) {
		findShadows(members, clears, s, sites, now)
	}
	var store [mostTried]local.Velocities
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
		} else if clears {
			c.Matches -= min(c.Matches, local.ExactMatch)
		}
		c.IsNew, source.Origin = false, state.Origin(t, source.Site, now)
	}
}

// findShadows looks for the original of one of a group's members. They take turns, since each is held against all the others.
// A relay may add an MMSI or drop one. Two tracks that both have one are one witness anyway.
//
// Each look shares most of its velocities with the last, so a copy can go for a minute with no plain one. A faint one
// keeps a doubt that stands: of a shadow, or of a track that is too new to have been cleared.
func findShadows(members []int32, clears bool, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const found, most = 2, 8
	source := &s.Sources[members[now.TimeMs/scan.SecondMs/state.ReviewEveryS%int64(len(members))]]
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
	} else if clears {
		c.Shadowing -= min(c.Shadowing, cleared)
	}
}
