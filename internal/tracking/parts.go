package tracking

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Among hulls, a craft beside a ship gives much the same reports as one end of that ship. To hide every such group loses one dark
// vessel in ten in a busy strait, and to show each as a vessel doubles the ships. So a group in doubt is listed as a part: it has
// a track and an id of its own, and part_of names the whole that it may belong to. See journal/parts.md.

// listedPart is a group, its whole, and the host that it had, or none.
type listedPart struct{ group, whole, host int32 }

// listParts finds the parts, and shows them. Some are new vessels. They are no guests until nameWholes, so that they get ids as other vessels do.
func listParts(vessels []vessel, s *scene.Scene, now *moment) (all []vessel, parts []listedPart) {
	for g := range vessels {
		vessels[g].toCentre, vessels[g].asPart = gaussian.Vector{}, gaussian.Plane{}
	}
	if now.known.solidity.suspected() == 0 {
		return vessels, nil
	}
	for g := range int32(len(vessels)) {
		// A whole that has no id yet takes its guest's, as when a dark ship begins to broadcast.
		if whole := possibleWholeOf(g, vessels, s, now); whole != none && vessels[whole].shown && vessels[whole].id != 0 {
			parts = append(parts, listedPart{g, whole, vessels[g].host})
		}
	}
	for _, p := range parts {
		v := &vessels[p.group]
		v.shareDoubts(&vessels[p.whole])
		if v.shown, v.host = true, none; v.piece { // the whole is now drawn without it, and may lie off its centre
			const beyondItsHull = 0.25
			vessels[p.whole].widenEnd(towards(&s.Groups[p.group], &s.Groups[p.whole], beyondItsHull*v.asPiece.chance()))
			vessels[p.whole].leanTowards(v, &s.Groups[p.group], &s.Groups[p.whole])
		}
	}
	if now.known.solidity.proven() >= 0.5 {
		parts, vessels = detachEchoes(parts, vessels, s, now)
	}
	return vessels, parts
}

// leanTowards moves a dark vessel's track as far towards a listed piece as fusing the two would, times the chance that they are one.
func (v *vessel) leanTowards(piece *vessel, pieces, own *scene.Group) {
	const overstated = 0.65 // a piece may be another ship's, or clutter
	if own.MMSI == 0 && piece.feeds > 0 {
		d := pieces.From(&own.Point, own.Scale)
		v.toCentre = v.toCentre.Plus(overstated*piece.asPiece.chance()*piece.feeds/(piece.feeds+v.feeds), gaussian.Vector{E: d.E, N: d.N})
	}
}

// shareDoubts widens a part that one feed alone reports. It is listed only for lying beside its whole, so it may be wherever that may be.
func (v *vessel) shareDoubts(whole *vessel) {
	if v.feeds >= corroborated {
		return
	}
	if v.asPart = whole.otherPlaces(); v.existence < hideBelow {
		v.widenAsUnseen()
	}
}

// widenAsUnseen allows for a part that other feeds do not see being one feed's wrong idea of a vessel some way off.
func (v *vessel) widenAsUnseen() {
	const astrayM = 100
	v.asPart = v.asPart.Plus(v.shareUnseen(), gaussian.Round(astrayM*astrayM))
}

// shareUnseen returns the share of the feeds that should see a vessel, and do not.
func (v *vessel) shareUnseen() float64 { return v.silence / (v.silence + max(1, v.feeds)) }

// nameWholes gives each part the id of its whole, and its host back.
func nameWholes(parts []listedPart, vessels []vessel) {
	for g := range vessels {
		vessels[g].wholeID = 0
	}
	for _, p := range parts {
		vessels[p.group].wholeID, vessels[p.group].host = cmp.Or(vessels[p.whole].shownAs, vessels[p.whole].id), p.host
	}
}

// possibleWholeOf returns the vessel that a group is to be listed as a part of, or none.
func possibleWholeOf(g int32, vessels []vessel, s *scene.Scene, now *moment) int32 {
	switch v, group := &vessels[g], &s.Groups[g]; {
	case group.Voices == 0, group.MMSI != 0, group.Passed != 0:
		return none
	case v.shown && v.isLikelyAnEnd(group):
		// One radar alone gives the same reports of a ship and of two boats in line.
		if whole, _ := wholeOf(g, vessels, s, true, now.TimeMs); whole != none && vessels[whole].feeds >= corroborated && !vessels[whole].crowded {
			return whole
		}
		return none
	case v.shown, !v.isWorthListing(group):
		return none
	case v.host != none && v.isOnBoat(group, &vessels[v.host], &s.Groups[v.host]):
		return none
	case v.host != none:
		return v.host
	}
	return nearestShown(g, vessels, s) // radars that do not see it may only fail to tell it from that one
}

// isLikelyAnEnd reports whether a vessel that is shown may well be one end of a ship. Boats lie in line at rest far more
// often than under way, and in a crowd nearly all such are boats.
func (v *vessel) isLikelyAnEnd(g *scene.Group) bool {
	const underWay, atRest = 0, -1
	return !v.crowded && !v.inDistress() && (v.asEnd.ownOdds < atRest || v.asEnd.ownOdds < underWay && isUnderWay(g))
}

// isOnBoat reports whether one feed's guest lies within a boat's length of its host. A sharp sensor often holds a bow, a stern
// or a wake apart, and only moored boats lie so close.
func (v *vessel) isOnBoat(g *scene.Group, host *vessel, hosts *scene.Group) bool {
	return v.feeds < corroborated && !host.crowded && g.From(&hosts.Point, g.Scale).LengthM2() < boatM*boatM
}

// isWorthListing reports whether a hidden group may be a vessel. One that is listed is held to less, so that it does not come and go.
func (v *vessel) isWorthListing(g *scene.Group) bool {
	const leastExistence = 0.0001
	worst, leastOdds, plainlyAPiece := scene.Current, -2.3, -6.5
	if v.wholeID != 0 {
		worst, leastOdds, plainlyAPiece = scene.Missed, leastOdds-0.5, plainlyAPiece-1
	}
	drifted := v.parent != none && v.strayS == 0 // it is then one feed's wrong idea of its parent, wherever it lies
	switch {
	case g.Standing > worst, v.existence < leastExistence, v.oddsAgainstClutter(g) < leastOdds, v.disputed() && v.feeds < corroborated:
		return false
	case v.piece:
		return v.asPiece.ownOdds >= plainlyAPiece && (!drifted || v.host == v.parent)
	}
	return !drifted
}

// oddsAgainstClutter returns the log odds that a hidden group is a vessel with no other track, and not clutter. Beside a ship its
// existence tells that badly, since the ship hides a craft from most radars. The factors are a logistic regression's.
func (v *vessel) oddsAgainstClutter(g *scene.Group) float64 {
	const usual, perFeed, mostFeeds, perUnseen, perVagueSpeed, asGuest, asPiece = -2.2, 2.2, 3, 3.9, 0.8, 1, 0.8
	const leastSigmaMps = 0.1
	sigmaMps := leastSigmaMps + math.Sqrt((g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/2)
	odds := usual + float64(perFeed*min(v.mostFeeds, mostFeeds)) - float64(perUnseen*v.shareUnseen())
	if v.host != none {
		odds += asGuest
	}
	if v.piece {
		odds += asPiece
	}
	return odds - float64(perVagueSpeed*portable.Log(sigmaMps))
}

// nearestShown returns the shown vessel that is nearest to a group, within a ship's length, or none.
func nearestShown(g int32, vessels []vessel, s *scene.Scene) int32 {
	const reachM = 300
	group, nearest, leastM2 := &s.Groups[g], int32(none), math.Inf(1)
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		if apartM2 := group.From(&s.Groups[h].Point, group.Scale).LengthM2(); vessels[h].shown && apartM2 < leastM2 {
			nearest, leastM2 = h, apartM2
		}
	}
	return nearest
}
