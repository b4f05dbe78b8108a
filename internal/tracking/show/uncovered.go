package show

import (
	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A double, a dragged track, a reflection and a second vessel can give the same reports. So no guess may hide what a site is sure of
// and still gets echoes of, if no track is shown at its place. It is shown as ambiguous, with an ellipse that reaches the vessel
// which it may only be a wrong idea of. This comes after the stages that must not build on it.

// showUncovered shows those groups, and appends them to the parts. They have no whole, since a part raises no alert.
func showUncovered(parts []ListedPart, vessels []state.Vessel, s *scene.Scene, now *state.Moment) []ListedPart {
	first := len(parts)
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return !v.Shown && !v.Piece }) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 || group.Standing != scene.Current || group.MMSI != 0 || group.Passed != 0 {
			continue
		}
		e := judge.EvidenceOf(v, group, s, now)
		wasShown := pastOf(g, vessels, s).EverShown
		lasting := v.Host != scene.None && (now.TimeMs-v.FoundedMs >= state.YoungMs || v.SteersFrom(v.Host) || state.IsLeftByEcho(&s.Groups[v.Host], s))
		if !wasShown && !lasting || e.Claimed < local.SureFrom || !e.IsFollowed(group.Standing) {
			continue
		}
		if near := nearestShown(g, vessels, s); near == scene.None || v.IsApart(&vessels[near], group.From(&s.Groups[near].Point, group.Scale)) {
			parts = append(parts, ListedPart{g, scene.None, v.Host})
		}
	}
	for _, p := range parts[first:] {
		v, other := &vessels[p.Group], p.Host
		if other == scene.None {
			other = nearestShown(p.Group, vessels, s)
		}
		if other != scene.None {
			d := s.Groups[other].From(&s.Groups[p.Group].Point, s.Groups[p.Group].Scale)
			v.AsPart = v.AsPart.Plus(doubt.EitherWay, gaussian.Outer(d.E, d.N))
		}
		v.Ambiguous = true
	}
	for _, p := range parts[first:] {
		vessels[p.Group].Shown, vessels[p.Group].Host = true, scene.None
	}
	return parts
}

// reachNamesakes widens an unseen broadcast that is no longer heard towards a vessel with its MMSI. It may be a lie that has just ended.
func reachNamesakes(vessels []state.Vessel, s *scene.Scene) {
	heard := map[uint32]*scene.Group{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return v.Conflict && v.Shown }) {
		if v := &vessels[g]; s.Groups[g].Standing == scene.Current {
			heard[v.MMSI] = &s.Groups[g]
		}
	}
	if len(heard) == 0 {
		return
	}
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		group := &s.Groups[g]
		if other := heard[v.MMSI]; other != nil && v.Shown && v.Sightings == 0 && group.Voices > 0 && group.Standing != scene.Current {
			if d := other.From(&group.Point, group.Scale); d.LengthM2() < state.HiddenWithinM*state.HiddenWithinM {
				v.AsPart = v.AsPart.Plus(doubt.EitherWay, gaussian.Outer(d.E, d.N))
			}
		}
	})
}
