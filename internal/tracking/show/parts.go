package show

import (
	"math"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// Among hulls, a craft beside a ship gives much the same reports as one end of that ship. To hide every such group loses one dark
// vessel in ten in a busy strait, and to show each as a vessel doubles the ships. So a group in doubt is listed as a part: it has
// a track and an id of its own, and part_of names the whole that it may belong to. See journal/parts.md.

// From these odds of being a vessel of its own, a group has lain on no other's hull of late.
const clearOfHulls = 3

// ListedPart is a group, its whole, and the host that it had, or none. A piece that is more likely a vessel has no whole.
type ListedPart struct{ Group, Whole, Host int32 }

// listParts finds the parts, and shows them. Some are new vessels. They are no guests until nameWholes, so that they get ids as other vessels do.
func listParts(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (all []state.Vessel, parts []ListedPart) {
	proven := now.Hulls.Proven >= 0.5
	state.EachOf(vessels, func(v *state.Vessel, _ int32) {
		if v.ToCentre, v.AsPart = (gaussian.Vector{}), (gaussian.Plane{}); !proven {
			v.ForeignOdds, v.LacksEchoes = detachedDownTo, false
		}
	})
	if now.Hulls.Suspected == 0 {
		return vessels, nil
	}
	parts = parallel.Gather(len(vessels), state.Grain, func(found []ListedPart, g int) []ListedPart {
		// A whole that has no id yet takes its guest's, as when a dark ship begins to broadcast.
		if whole := possibleWholeOf(int32(g), vessels, s, now); whole != scene.None && vessels[whole].Shown && vessels[whole].ID != 0 {
			return append(found, ListedPart{int32(g), whole, vessels[g].Host})
		}
		return found
	})
	for k, p := range parts {
		v := &vessels[p.Group]
		shareDoubts(v, &vessels[p.Whole])
		if v.Shown, v.Host = true, scene.None; v.Piece { // the whole is now drawn without it, and may lie off its centre
			const beyondItsHull = 0.25
			vessels[p.Whole].WidenEnd(tether.Towards(&s.Groups[p.Group], &s.Groups[p.Whole], beyondItsHull*v.AsPiece.Chance()))
			leanTowards(&vessels[p.Whole], v, &s.Groups[p.Group], &s.Groups[p.Whole])
			established := v.EverShown && v.Feeds >= state.Corroborated && v.Existence >= judge.ShowAbove
			if established && !isLikelyAPart(v, v.AsPiece, &s.Groups[p.Group], &s.Groups[p.Whole], now.TimeMs) {
				parts[k].Whole = scene.None
			}
		}
	}
	if proven {
		parts, vessels = detachEchoes(parts, vessels, s, sites, now)
	}
	return vessels, parts
}

// leanTowards moves a dark vessel's track as far towards a listed piece as fusing the two would, times the chance that they are one.
func leanTowards(v *state.Vessel, piece *state.Vessel, pieces, own *scene.Group) {
	const overstated = 0.65 // a piece may be another ship's, or clutter
	if own.MMSI == 0 && piece.Feeds > 0 {
		d := pieces.From(&own.Point, own.Scale)
		v.ToCentre = v.ToCentre.Plus(overstated*piece.AsPiece.Chance()*piece.Feeds/(piece.Feeds+v.Feeds), gaussian.Vector{E: d.E, N: d.N})
	}
}

// shareDoubts widens a part that one feed alone reports. It is listed only for lying beside its whole, so it may be wherever that may be.
func shareDoubts(v *state.Vessel, whole *state.Vessel) {
	if v.Feeds >= state.Corroborated {
		return
	}
	if v.AsPart = doubt.OtherPlaces(whole); v.Existence < judge.HideBelow {
		widenAsUnseen(v)
	}
}

// widenAsUnseen allows for a part that other feeds do not see being one feed's wrong idea of a vessel some way off.
func widenAsUnseen(v *state.Vessel) {
	const astrayM = 100
	v.AsPart = v.AsPart.Plus(v.ShareUnseen(), gaussian.Round(astrayM*astrayM))
}

// possibleWholeOf returns the vessel that a group is to be listed as a part of, or none.
func possibleWholeOf(g int32, vessels []state.Vessel, s *scene.Scene, now *state.Moment) int32 {
	switch v, group := &vessels[g], &s.Groups[g]; {
	case group.Voices == 0, group.MMSI != 0, group.Passed != 0, group.Passive:
		return scene.None
	case v.Shown:
		return shipOfEnd(g, vessels, s, now)
	case !isWorthListing(v, group):
		return scene.None
	case v.Host != scene.None && isOnBoat(v, group, &vessels[v.Host], &s.Groups[v.Host]):
		return scene.None
	case v.Piece && v.Host != scene.None && isPlainlyAPiece(v, group, &vessels[v.Host], &s.Groups[v.Host]):
		return scene.None
	case v.Host != scene.None:
		return v.Host
	}
	return nearestShown(g, vessels, s) // radars that do not see it may only fail to tell it from that one
}

// shipOfEnd returns the ship that a vessel which is shown is likely to be one end of, or none. In a crowd nearly all such are boats,
// and one radar alone gives the same reports of a ship and of two boats in line.
func shipOfEnd(g int32, vessels []state.Vessel, s *scene.Scene, now *state.Moment) int32 {
	v := &vessels[g]
	if v.Crowded || v.InDistress() || v.AsEnd.WeighedS == 0 || v.AsEnd.OwnOdds >= clearOfHulls {
		return scene.None
	}
	ship, _ := tether.WholeOf(g, vessels, s, true, now.TimeMs)
	if ship == scene.None || vessels[ship].Feeds < state.Corroborated || vessels[ship].Crowded || !isLikelyAPart(v, v.AsEnd, &s.Groups[g], &s.Groups[ship], now.TimeMs) {
		return scene.None
	}
	return ship
}

// isOnBoat reports whether one feed's guest lies within a boat's length of its host. A sharp sensor often holds a bow, a stern
// or a wake apart, and only moored boats lie so close.
func isOnBoat(v *state.Vessel, g *scene.Group, host *state.Vessel, hosts *scene.Group) bool {
	return v.Feeds < state.Corroborated && !host.Crowded && g.From(&hosts.Point, g.Scale).LengthM2() < tether.BoatM*tether.BoatM
}

// isWorthListing reports whether a hidden group may be a vessel. One that is listed is held to less, so that it does not come and go.
func isWorthListing(v *state.Vessel, g *scene.Group) bool {
	const leastExistence = 0.0001
	worst, leastOdds := scene.Current, -2.3
	if v.WholeID != 0 {
		worst, leastOdds = scene.Missed, leastOdds-0.5
	}
	drifted := v.Parent != scene.None && v.StrayS == 0 // it is then one feed's wrong idea of its parent, wherever it lies
	switch {
	case g.Standing > worst, v.Existence < leastExistence, oddsAgainstClutter(v, g) < leastOdds, doubt.Disputed(v) && v.Feeds < state.Corroborated:
		return false
	case v.Piece:
		return !drifted || v.Host == v.Parent
	}
	return !drifted
}

// isPlainlyAPiece reports whether a piece has under one chance in twenty of being a vessel with no other track. Silence
// says little here, since the ship hides such a craft from most radars. The factors are a logistic regression's.
func isPlainlyAPiece(v *state.Vessel, g *scene.Group, host *state.Vessel, hosts *scene.Group) bool {
	const perOwnOdds, perDrift, perAside, perFurtherFeed, inACrowd, onceShown, listed = 0.56, 0.79, 0.46, 0.76, 2, 0.86, 0.7
	d := g.From(&hosts.Point, g.Scale)
	_, aside := host.Hull.Place(d.E, d.N, g.Cov.Position())
	odds := float64(perOwnOdds*v.AsPiece.OwnOdds) + damped(perDrift, driftBetween(g, hosts)) + damped(perAside, aside) + damped(perFurtherFeed, v.MostFeeds-1)
	if host.Crowded { // moored boats do not drift apart
		odds += inACrowd
	}
	if v.EverShown {
		odds += onceShown
	}
	if v.WholeID != 0 {
		odds += listed
	}
	return odds < 0
}

// isLikelyAPart reports whether a group that lies on another's hull is to have part_of, given the sites' testimony. A ship's end
// is mostly young and vague, moves just as the ship does, and is unseen by the radars that do not split the hull.
func isLikelyAPart(v *state.Vessel, testimony state.Ownness, g, whole *scene.Group, nowMs int64) bool {
	const usual, perOwnOdds, perDrift, perUnseen, perAgeS, oldS, perVariance, kept = 1.35, 0.72, 0.92, 2.86, 0.47, 60, 0.44, 0.4
	const mostByLooks = 0.3 // sharp radars may hold a ship's ends apart for good
	byLooks := usual - float64(perUnseen*v.ShareUnseen()) + damped(perAgeS, min(oldS, float64(nowMs-v.FoundedMs)/1000))
	byLooks -= damped(perVariance, g.Cov[gaussian.EE]+g.Cov[gaussian.NN])
	odds := float64(perOwnOdds*testimony.OwnOdds) + damped(perDrift, driftBetween(g, whole)) + min(byLooks, mostByLooks)
	return odds < 0 || v.WholeID != 0 && odds < kept
}

// driftBetween returns the squared Mahalanobis distance between two groups' velocities.
func driftBetween(a, b *scene.Group) float64 {
	return a.Cov.Speed().Plus(1, b.Cov.Speed()).Distance(a.Ve-b.Ve, a.Vn-b.Vn)
}

// oddsAgainstClutter returns the log odds that a hidden group is a vessel with no other track, and not clutter. Beside a ship its
// existence tells that badly, since the ship hides a craft from most radars. The factors are a logistic regression's.
func oddsAgainstClutter(v *state.Vessel, g *scene.Group) float64 {
	const usual, perFeed, mostFeeds, perUnseen, perVagueSpeed, asGuest, asPiece = -2.2, 2.2, 3, 3.9, 0.8, 1, 0.8
	const leastSigmaMps = 0.1
	sigmaMps := leastSigmaMps + math.Sqrt((g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/2)
	odds := usual + float64(perFeed*min(v.MostFeeds, mostFeeds)) - float64(perUnseen*v.ShareUnseen())
	if v.Host != scene.None {
		odds += asGuest
	}
	if v.Piece {
		odds += asPiece
	}
	return odds - float64(perVagueSpeed*portable.Log(sigmaMps))
}

// nearestShown returns the shown vessel that is nearest to a group, within a ship's length, or none.
func nearestShown(g int32, vessels []state.Vessel, s *scene.Scene) int32 {
	const reachM = 300
	group, nearest, leastM2 := &s.Groups[g], int32(scene.None), math.Inf(1)
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		if apartM2 := group.From(&s.Groups[h].Point, group.Scale).LengthM2(); vessels[h].Shown && apartM2 < leastM2 {
			nearest, leastM2 = h, apartM2
		}
	}
	return nearest
}
