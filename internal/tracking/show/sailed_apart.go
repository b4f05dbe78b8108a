package show

import (
	"slices"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A dark launch keeps beside a dinghy that only broadcasts, and then draws slowly away. With few feeds the audit may blame the sites
// for that gap, and widen them until association holds both craft in one group, hundreds of metres apart. But a wrong site's track
// moves off by more than its velocity says, and a second craft by just that. So such echoes are drawn apart, as detach.go draws a part.

// showSailedApart gives the echoes that have sailed away from a broadcast a track of their own. Each of the two is ambiguous, and its ellipse
// reaches the other.
func showSailedApart(
	parts []ListedPart, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment,
) ([]ListedPart, []state.Vessel) {
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return v.Opening.HoldsTwo }) {
		if !vessels[g].Shown || vessels[g].ID == 0 || s.Groups[g].Side != 0 {
			continue
		}
		members := echoesThatLeft(&s.Groups[g], s, sites, now)
		if len(members) == 0 {
			continue
		}
		var part int32
		part, vessels = detach(members, g, vessels, s, sites, now)
		d := s.Groups[part].From(&s.Groups[g].Point, s.Groups[g].Scale)
		for _, v := range [...]*state.Vessel{&vessels[g], &vessels[part]} {
			v.AsPart, v.Ambiguous = v.AsPart.Plus(doubt.EitherWay, gaussian.Outer(d.E, d.N)), true
		}
		vessels[part].EverShown = true
		vessels[g].LacksEchoes = true
		parts = append(parts, ListedPart{part, scene.None, g})
	}
	return parts, vessels
}

// echoesThatLeft returns a group's echoes that lie nearer to its sharpest than to its broadcast.
func echoesThatLeft(g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) []int32 {
	fix, echo := g.NewestFix(), state.HeldEcho(g, s)
	if fix == nil || echo == nil { // they have just been listed as a part
		return nil
	}
	sent, seen := now.AsSent(sites.TrackOf(fix)), now.AsSent(sites.TrackOf(echo))
	return slices.DeleteFunc(slices.Clone(g.Members), func(i int32) bool {
		at := now.AsSent(sites.TrackOf(&s.Sources[i]))
		return s.Sources[i].MMSI != 0 || s.Sources[i].Hearsay || at.From(&sent, g.Scale).LengthM2() < at.From(&seen, g.Scale).LengthM2()
	})
}
