package tracking

import (
	"slices"

	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/scene"
)

// A craft right beside another may be taken for a part of it, or for a radar's double. The sensors cannot settle that,
// so it is not shown. But the track that may hide it says so: it is ambiguous.

// From this length a hull may give a radar two echoes.
const shipM = 60

// A dark track is ambiguous for this long after it has taken in another vessel, which may still be there.
const justMetMs = 30_000

// flagHiders marks the vessels that may be hiding another.
func flagHiders(vessels []vessel, s *scene.Scene, now *moment) {
	for _, g := range where(vessels, func(v *vessel, g int32) bool {
		return v.host != none && v.mayBeAVessel(&s.Groups[g], &vessels[v.host], now)
	}) {
		vessels[vessels[g].host].ambiguous = true
	}
	eachOf(vessels, func(v *vessel, g int32) {
		if v.dwarfsItsBroadcast() || v.mayBeTwoBoats(&s.Groups[g], s) || v.dark && now.TimeMs-v.metMs < justMetMs {
			v.ambiguous = true
		}
		if v.mayBeAShiftedDouble(&s.Groups[g], s, now) {
			v.ambiguous = true
		}
	})
	for _, g := range where(vessels, func(v *vessel, g int32) bool {
		return v.shown && v.dark && v.feeds < corroborated && isUnderWay(&s.Groups[g])
	}) {
		flagAlongside(g, vessels, s)
	}
}

// mayBeTwoBoats reports whether a sensor has two echoes of a dark vessel in a crowd. The others may only fail to resolve two berths.
func (v *vessel) mayBeTwoBoats(g *scene.Group, s *scene.Scene) bool {
	return v.shown && v.dark && v.crowded && weightOfDoubles(g, s) > 0
}

// mayBeAShiftedDouble reports whether a dark vessel rests on one site, whose tracks may be another site's vessels out of line.
func (v *vessel) mayBeAShiftedDouble(g *scene.Group, s *scene.Scene, now *moment) bool {
	if !v.shown || !v.dark || v.feeds >= corroborated {
		return false
	}
	echo := s.SharpestEcho(g)
	return echo != nil && now.known.site(int(echo.Site), &now.Sites[echo.Site]).record.IsLeftApart()
}

// flagForLeftovers marks the vessel nearest to each group that is hidden as a second track, though a site goes on getting echoes of it.
func flagForLeftovers(vessels []vessel, s *scene.Scene, now *moment) {
	for _, g := range where(vessels, func(v *vessel, _ int32) bool { return !v.shown && v.host == none }) {
		v, group := &vessels[g], &s.Groups[g]
		if v.leftOver <= likelyLeftOver || group.Standing == scene.Ended || group.Voices == 0 {
			continue
		}
		if e := evidenceOf(v, group, s, now); e.isFollowed(group.Standing) {
			if nearest := nearestShown(g, vessels, s); nearest != none {
				vessels[nearest].ambiguous = true
			}
		}
	}
}

// flagAbsorbers marks the vessels that list the id of a hidden one which is still reported.
func flagAbsorbers(vessels []vessel, s *scene.Scene) {
	hidden := map[ID]bool{}
	for _, g := range where(vessels, func(v *vessel, g int32) bool {
		return v.isHidden() && v.everShown && s.Groups[g].Standing == scene.Current
	}) {
		hidden[vessels[g].id] = true
	}
	eachOf(vessels, func(v *vessel, _ int32) {
		if slices.ContainsFunc(v.was[:], func(id ID) bool { return id != 0 && hidden[id] }) {
			v.ambiguous = true
		}
	})
}

// flagAlongside marks a craft that one feed alone sees, and the vessels within a boat's length that it may yet be a part of.
func flagAlongside(g int32, vessels []vessel, s *scene.Scene) {
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, boatM, boatM) {
		d := group.From(&s.Groups[h].Point, group.Scale)
		if h != g && vessels[h].shown && d.LengthM2() < boatM*boatM && moveAlike(d, &group.Cov, &s.Groups[h].Cov) {
			vessels[g].ambiguous, vessels[h].ambiguous = true, true
		}
	}
}

// mayBeAVessel reports whether a guest has outlived a tracker's usual double, and is not plainly a piece of a ship.
func (v *vessel) mayBeAVessel(g *scene.Group, host *vessel, now *moment) bool {
	const plainlyAPiece = -2
	lasting := g.Standing == scene.Current && now.TimeMs-v.foundedMs > youngMs
	ofShip := v.piece && v.asPiece.ownOdds < plainlyAPiece && host.hull.LengthM >= shipM
	return lasting && g.MMSI == 0 && g.Passed == 0 && !ofShip
}

// dwarfsItsBroadcast reports whether a vessel's echoes are those of a ship, and its broadcast that of a far smaller craft.
func (v *vessel) dwarfsItsBroadcast() bool {
	return v.stated && !v.crowded && hull.Hull{}.AtLeast(v.excessM2).LengthM > max(shipM, v.hull.LengthM)
}
