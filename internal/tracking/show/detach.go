package show

import (
	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/follow"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// Radars seldom tell a tug from the dark ship beside it, so the ship's echoes join the tug's broadcast, and the ship has no track.
// A craft's echoes are lost among a ship's in the same way. So the echoes that may be foreign are detached, and listed as a part.
//
// Most such echoes are the vessel's own after all. So they are detached only to be named and drawn, and the next step joins them again
// before it associates, audits or doubts anything. See journal/parts.md.

// The log odds here are relative to -7.3, the least that count. Echoes are detached from the first, or about one chance in fifty,
// and stay so down to the second. A vessel that has not been weighed starts from the second.
const detachAbove, detachedDownTo = 3.4, 2.8

// detachEchoes makes a part of the echoes that may not be their vessel's. It appends to the vessels and to the scene's groups.
func detachEchoes(parts []ListedPart, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) ([]ListedPart, []state.Vessel) {
	leaving := make([][]int32, len(vessels))
	s.EachGroup(func(g int) {
		switch v, group := &vessels[g], &s.Groups[g]; {
		case !v.Shown, v.ID == 0, v.BackMs > now.TimeMs-state.YoungMs, doubt.Disputed(v), group.Standing != scene.Current, group.Side != 0, v.Opening.HoldsTwo:
			v.ForeignOdds, v.LacksEchoes = detachedDownTo, false
		case v.LacksEchoes, now.IsTurnOfGroup(g):
			leaving[g] = weighEchoes(v, group, s, sites)
		}
	})
	wholes := make(map[int32]int32, len(parts)) // what leaves a part is a part of the same whole
	for _, p := range parts {
		if p.Whole != scene.None {
			wholes[p.Group] = p.Whole
		}
	}
	for g, members := range leaving {
		if members == nil {
			continue
		}
		var part int32
		part, vessels = detach(members, int32(g), vessels, s, sites, now)
		leanTowardsEchoes(&vessels[g], &s.Groups[part], &s.Groups[g])
		whole, isPart := wholes[int32(g)]
		if !isPart {
			whole = int32(g)
		}
		parts = append(parts, ListedPart{part, whole, int32(g)})
	}
	return parts, vessels
}

// detach moves some of a group's echoes to a vessel of their own, for this second, and returns that.
func detach(members []int32, g int32, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (part int32, all []state.Vessel) {
	part = formerPartOf(members, vessels, s)
	if part == scene.None {
		part, vessels, s.Groups = int32(len(vessels)), append(vessels, state.NewVessel(now.TimeMs)), append(s.Groups, scene.Group{Parent: scene.None})
	}
	s.Transfer(members, part)
	s.Settle(&s.Groups[g])
	s.Settle(&s.Groups[part])
	takeEchoes(&vessels[part], &vessels[g], &s.Groups[part], &s.Groups[g], s, sites, now)
	return part, vessels
}

// formerPartOf returns the part that had some of these sources a second ago, if it is still empty, or none.
func formerPartOf(members []int32, vessels []state.Vessel, s *scene.Scene) int32 {
	for _, i := range members {
		if former := s.Sources[i].Former; former != scene.None && vessels[former].Detached && len(s.Groups[former].Members) == 0 {
			return former
		}
	}
	return scene.None
}

// takeEchoes gives a part what the stages before would have found of its group. It shares the doubts of its whole.
func takeEchoes(v *state.Vessel, whole *state.Vessel, own, wholes *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) {
	follow.TakeFix(&v.Fix, own, s, sites, now)
	v.Detached, v.Shown, v.Dark, v.Ambiguous = true, true, true, true
	v.Existence, v.Feeds, v.Latest = whole.Existence, s.Feeds(own), predict.LatestOf(own, s, now.TimeMs)
	v.Hull, v.Gauged, v.PartOf = whole.Hull, v.Feeds >= state.Corroborated, tether.Towards(own, wholes, 1)
	v.Confusion, v.Elsewhere, v.QuarrelS = whole.Confusion, whole.Elsewhere, whole.QuarrelS
	if v.Silence = max(0, whole.Feeds-v.Feeds); v.Feeds < state.Corroborated {
		widenAsUnseen(v)
	}
}

// leanTowardsEchoes keeps a broadcast that may be misplaced about where its detached echoes would have drawn it.
func leanTowardsEchoes(v *state.Vessel, echoes, own *scene.Group) {
	d := echoes.From(&own.Point, own.Scale)
	both := v.Misplaced.Plus(1, echoes.Cov.Position()).Plus(1, own.Spread)
	east, north := v.Misplaced.Times(both.Inverse().Times(d.E, d.N))
	v.ToCentre = v.ToCentre.Plus(1, gaussian.Vector{E: east, N: north})
}
