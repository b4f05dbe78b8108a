package tether

import (
	"cmp"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/follow"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// When a satellite fix goes wrong, the broadcast leaves the echo that it used to lie on, and the echo sails on. The broadcast's own
// group is no place to remember that: it jumps, breaks up as receivers miss messages, and passes over other vessels. So the echo remembers.

// bondAfter returns the bond after a second in which a vessel is seen, with a broadcast of some MMSI on it or else 0.
func bondAfter(b state.Bond, mmsi uint32) state.Bond {
	switch {
	case mmsi != 0 && mmsi == b.BondMMSI:
		return state.Bond{BondMMSI: mmsi, Firmness: min(b.Firmness+state.BondGain, state.MostBond), Guessed: b.Guessed}
	case b.Firmness > 1:
		return state.Bond{BondMMSI: b.BondMMSI, Firmness: b.Firmness - 1, Guessed: b.Guessed}
	case mmsi != 0:
		return state.Bond{BondMMSI: mmsi, Firmness: state.BondGain, Guessed: false}
	}
	return state.Bond{}
}

// without returns the bond, unless it is with some MMSI. A vessel that a false fix lies on keeps the one with its own.
func without(b state.Bond, mmsi uint32) state.Bond {
	if b.BondMMSI == mmsi {
		return state.Bond{}
	}
	return b
}

// tetherDisplaced makes each broadcast that has left its echo the guest of that echo, and brings the bonds up to date.
func tetherDisplaced(hosts []int32, vessels []state.Vessel, s *scene.Scene) {
	echoes, sends := echoesByMMSI(vessels, s), make([]uint32, len(vessels))
	for g := range int32(len(vessels)) {
		v, group := &vessels[g], &s.Groups[g]
		mmsi := cmp.Or(group.MMSI, group.Passed)
		place, known := echoes.Get(mmsi)
		echo := int32(place)
		left := v.Echo == echo || v.Twin == echo && state.IsConvicted(vessels, s, g)
		if v.Echo = scene.None; !known || !maySend(vessels, s, echo, g) {
			continue
		}
		sender := &vessels[echo]
		parts := v.HasSailedFrom(echo) || v.ClaimedCourse(group).PartsFrom(&sender.Course)
		if parts && sender.BondMMSI != s.Groups[echo].MMSI { // it only passed over that vessel
			sender.Bond = state.Bond{}
			continue
		}
		d := group.From(&s.Groups[echo].Point, group.Scale)
		alike, rides := claimsToMoveLike(group, &s.Groups[echo], s), ridesAnother(v, sender)
		if left || alike && v.IsApart(sender, d) {
			v.Echo = echo
		}
		mixedUp := !state.IsUnderWay(group) && d.LengthM2() <= state.MixedUpM*state.MixedUpM && v.Falseness < 0.5 // as moored neighbours often are
		if alike && (!rides || v.Echo != scene.None && !mixedUp) {
			sends[echo], v.Bond = mmsi, without(v.Bond, mmsi)
		} else if !alike && v.Echo != scene.None { // it goes its own way, so it may be a vessel after all
			sender.Firmness = max(0, sender.Firmness-state.PartingLoss)
		}
		if v.Echo == scene.None || rides || v.SteersFrom(echo) || state.IsLeftByEcho(group, s) || mayKeepCompany(v, sender, d) || d.LengthM2() > state.HiddenWithinM*state.HiddenWithinM {
			continue
		}
		if hosts[echo] == g && sender.Sightings >= state.Corroborated {
			hosts[echo] = scene.None
		}
		if !leadsTo(hosts, echo, g) {
			hosts[g] = echo
		}
	}
	renewBonds(vessels, s, sends)
}

// mayKeepCompany reports whether a broadcast that has neither leapt nor lain on an echo may be only its companion.
// Radars may miss a vessel anywhere. But within its own length it is more likely a ship that has bow for stern.
func mayKeepCompany(v *state.Vessel, echo *state.Vessel, d gaussian.Vector) bool {
	const slack = 1.25
	lengthM, _ := cmp.Or(v.Particulars, echo.Particulars).SizeM()
	return echo.Guessed && !v.HasLeapt() && slack*slack*lengthM*lengthM <= d.LengthM2()
}

// claimsToMoveLike reports whether a group's broadcast moves as an echo does, whatever vessel it may be lying on.
func claimsToMoveLike(g, echo *scene.Group, s *scene.Scene) bool {
	point, cov := &g.Point, &g.Cov
	if fix := g.NewestFix(); fix != nil && !OnlyBroadcasts(g, s) {
		point, cov = &fix.Point, &fix.Cov
	}
	return state.MoveAlike(point.From(&echo.Point, g.Scale), cov, &echo.Cov)
}

// renewBonds takes each bond through a second, given the MMSI that each vessel is known to send from elsewhere.
func renewBonds(vessels []state.Vessel, s *scene.Scene, sends []uint32) {
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		if v.Sightings > 0 && (!v.IsOutvoted() || v.Dark) && (s.Groups[g].MMSI == 0 || !extent.MayBeDisplaced(&s.Groups[g], s)) {
			if sends[g] == 0 && !follow.PassesOver(v, &s.Groups[g]) && !v.IsOnBorrowedEchoes() {
				sends[g] = s.Groups[g].MMSI
			}
			v.Bond = bondAfter(v.Bond, sends[g])
		} else if v.Silence > state.UnseenVotes && state.IsUnderWay(&s.Groups[g]) { // that radars once saw it says ever less
			v.Firmness = max(0, v.Firmness-state.PartingLoss)
		}
	})
}

// echoesByMMSI returns the group that has the firmest bond with each MMSI, or of those the best seen.
func echoesByMMSI(vessels []state.Vessel, s *scene.Scene) *lookup.Table[uint32] {
	echoes := lookup.New[uint32](len(vessels))
	for g := range vessels {
		v := &vessels[g]
		if v.Firmness < state.LeastBond || v.Sightings == 0 || s.Groups[g].Standing == scene.Ended {
			continue
		}
		rival, known := echoes.Get(v.BondMMSI)
		if !known || cmp.Or(cmp.Compare(v.Firmness, vessels[rival].Firmness), cmp.Compare(v.Sightings, vessels[rival].Sightings)) > 0 {
			echoes.Put(v.BondMMSI, g)
		}
	}
	return echoes
}

// maySend reports whether a group with an MMSI may be only the false position of an echo.
func maySend(vessels []state.Vessel, s *scene.Scene, echo, g int32) bool {
	group, sender := &s.Groups[g], &s.Groups[echo]
	switch {
	case g == echo, group.Standing == scene.Ended:
		return false
	case hasCall(group, s), vessels[g].InDistress():
		return false
	case associate.Distinct(group, sender):
		return false
	case group.MMSI == 0 && vessels[g].Sightings > 0: // a radar has put the MMSI on the wrong track
		return false
	}
	apartM2 := group.From(&sender.Point, group.Scale).LengthM2()
	return apartM2 <= state.HiddenWithinM*state.HiddenWithinM || apartM2 < state.DoubtedWithinM*state.DoubtedWithinM && !ridesAnother(&vessels[g], &vessels[echo])
}

// ridesAnother reports whether a broadcast lies on a vessel other than its echo, which must still be shown. A stray sighting is not enough.
func ridesAnother(v *state.Vessel, echo *state.Vessel) bool {
	const outnumbered = 3
	return outnumbered*v.Sightings >= echo.Sightings
}
