package doubt

import (
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// A craft right beside another may be taken for a part of it, or for a radar's double. The sensors cannot settle that,
// so it is not shown. But the track that may hide it says so: it is ambiguous.

// flagHiders marks the vessels that may be hiding another.
func flagHiders(vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return v.Host != scene.None && mayBeAVessel(v, &s.Groups[g], &vessels[v.Host], now)
	}) {
		vessels[vessels[g].Host].Ambiguous = true
	}
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		if dwarfsItsBroadcast(v) || mayBeTwoBoats(v, &s.Groups[g], s) || v.Dark && now.TimeMs-v.MetMs < state.JustMetMs {
			v.Ambiguous = true
		}
		if mayBeAShiftedDouble(v, &s.Groups[g], s, now) {
			v.Ambiguous = true
		}
	})
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return v.Shown && v.Dark && v.Feeds < state.Corroborated && state.IsUnderWay(&s.Groups[g])
	}) {
		flagAlongside(g, vessels, s)
	}
}

// mayBeTwoBoats reports whether a sensor has two echoes of a dark vessel in a crowd. The others may only fail to resolve two berths.
func mayBeTwoBoats(v *state.Vessel, g *scene.Group, s *scene.Scene) bool {
	return v.Shown && v.Dark && v.Crowded && state.WeightOfDoubles(g, s) > 0
}

// mayBeAShiftedDouble reports whether a dark vessel rests on one site, whose tracks may be another site's vessels out of line.
func mayBeAShiftedDouble(v *state.Vessel, g *scene.Group, s *scene.Scene, now *state.Moment) bool {
	if !v.Shown || !v.Dark || v.Feeds >= state.Corroborated {
		return false
	}
	echo := s.SharpestEcho(g)
	return echo != nil && now.Knowledge.Site(int(echo.Site), &now.Sites[echo.Site]).Record.IsLeftApart()
}

// flagAlongside marks a craft that one feed alone sees, and the vessels within a boat's length that it may yet be a part of.
func flagAlongside(g int32, vessels []state.Vessel, s *scene.Scene) {
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, tether.BoatM, tether.BoatM) {
		d := group.From(&s.Groups[h].Point, group.Scale)
		if h != g && vessels[h].Shown && d.LengthM2() < tether.BoatM*tether.BoatM && state.MoveAlike(d, &group.Cov, &s.Groups[h].Cov) {
			vessels[g].Ambiguous, vessels[h].Ambiguous = true, true
		}
	}
}

// mayBeAVessel reports whether a guest has outlived a tracker's usual double, and is not plainly a piece of a ship.
func mayBeAVessel(v *state.Vessel, g *scene.Group, host *state.Vessel, now *state.Moment) bool {
	const plainlyAPiece = -2
	lasting := g.Standing == scene.Current && now.TimeMs-v.FoundedMs > state.YoungMs
	ofShip := v.Piece && v.AsPiece.OwnOdds < plainlyAPiece && host.Hull.LengthM >= state.ShipM
	return lasting && g.MMSI == 0 && g.Passed == 0 && !ofShip
}

// dwarfsItsBroadcast reports whether a vessel's echoes are those of a ship, and its broadcast that of a far smaller craft.
func dwarfsItsBroadcast(v *state.Vessel) bool {
	return v.Stated && !v.Crowded && hull.Hull{}.AtLeast(v.ExcessM2).LengthM > max(state.ShipM, v.Hull.LengthM)
}
