package tracking

import (
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Radars seldom tell a tug from the dark ship beside it, so the ship's echoes join the tug's broadcast, and the ship has no track.
// Echoes that fit the stated hull badly are therefore detached from their broadcast, and listed as a part of it. So is
// a site's second track of any vessel, if the two are unlike the ends of one hull.
//
// Most such echoes are the sender's after all. So they are detached only to be named and drawn, and the next step joins them again
// before it associates, audits or doubts anything. See journal/parts.md.

// The log odds here are relative to those of echoes that fit perfectly, which are -7.9. Echoes are detached from the first,
// or about one chance in a hundred, and stay so down to the second.
const detachAbove, detachedDownTo = 3.4, 2.4

// detachEchoes makes a part of the echoes that may not be their vessel's. It appends to the vessels and to the scene's groups.
func detachEchoes(parts []listedPart, vessels []vessel, s *scene.Scene, now *moment) ([]listedPart, []vessel) {
	leaving := make([][]int32, len(vessels))
	s.Each(func(g int) {
		switch v, group := &vessels[g], &s.Groups[g]; {
		case !v.shown, v.id == 0, v.backMs > now.TimeMs-youngMs, v.wholeID != 0, v.piece, v.disputed(), group.Standing != scene.Current, group.Side != 0:
			v.foreignOdds, v.lacksEchoes = detachedDownTo, false
		case v.lacksEchoes, now.isTurnOf(int64(g)):
			leaving[g] = v.weighEchoes(group, s)
		}
	})
	for g, members := range leaving {
		if members == nil {
			continue
		}
		part := formerPartOf(members, vessels, s)
		if part == none {
			part, vessels, s.Groups = int32(len(vessels)), append(vessels, newVessel(now.TimeMs)), append(s.Groups, scene.Group{Parent: none})
		}
		s.Transfer(members, part)
		s.Settle(&s.Groups[g])
		s.Settle(&s.Groups[part])
		vessels[part].takeEchoes(&vessels[g], &s.Groups[part], &s.Groups[g], s, now)
		vessels[g].leanTowardsEchoes(&s.Groups[part], &s.Groups[g])
		parts = append(parts, listedPart{part, int32(g), int32(g)})
	}
	return parts, vessels
}

// formerPartOf returns the part that had some of these sources a second ago, if it is still empty, or none.
func formerPartOf(members []int32, vessels []vessel, s *scene.Scene) int32 {
	for _, i := range members {
		if former := s.Sources[i].Former; former != none && vessels[former].detached && len(s.Groups[former].Members) == 0 {
			return former
		}
	}
	return none
}

// takeEchoes gives a part what the stages before would have found of its group. It shares the doubts of its whole.
func (v *vessel) takeEchoes(whole *vessel, own, wholes *scene.Group, s *scene.Scene, now *moment) {
	v.fix.follow(own, s, now)
	v.detached, v.shown, v.dark, v.ambiguous = true, true, true, true
	v.existence, v.feeds, v.latest = whole.existence, s.Feeds(own), latestOf(own, s, now.TimeMs)
	v.hull, v.gauged, v.partOf = whole.hull, v.feeds >= corroborated, towards(own, wholes, 1)
	v.confusion, v.elsewhere, v.quarrelS = whole.confusion, whole.elsewhere, whole.quarrelS
	if v.silence = max(0, whole.feeds-v.feeds); v.feeds < corroborated {
		v.widenAsUnseen()
	}
}

// leanTowardsEchoes keeps a broadcast that may be misplaced about where its detached echoes would have drawn it.
func (v *vessel) leanTowardsEchoes(echoes, own *scene.Group) {
	d := echoes.From(&own.Point, own.Scale)
	both := v.misplaced.Plus(1, echoes.Cov.Position()).Plus(1, own.Spread)
	east, north := v.misplaced.Times(both.Inverse().Times(d.E, d.N))
	v.toCentre = v.toCentre.Plus(1, gaussian.Vector{E: east, N: north})
}

// weighEchoes brings up to date the odds that some of a vessel's echoes are another's, and returns them if they are to be detached.
func (v *vessel) weighEchoes(g *scene.Group, s *scene.Scene) []int32 {
	const gain = 0.5
	echoes, odds := v.spareEchoes(g, s)
	if v.stated && g.MMSI != 0 {
		if all, oddsOfAll := v.allEchoes(g, s); oddsOfAll > odds {
			echoes, odds = all, oddsOfAll
		}
	}
	echoes = slices.DeleteFunc(echoes, func(i int32) bool {
		const vaguestM = 80 // a far camera's bearing fits either vessel, or a third, and among few sources would take the weight
		return s.Sources[i].Cov[gaussian.EE]+s.Sources[i].Cov[gaussian.NN] > vaguestM*vaguestM
	})
	v.foreignOdds += float64(gain * (odds - v.foreignOdds))
	if v.lacksEchoes = len(echoes) > 0 && (v.foreignOdds > detachAbove || v.lacksEchoes && v.foreignOdds > detachedDownTo); !v.lacksEchoes {
		return nil
	}
	return echoes
}

// oddsOfForeign returns the log odds that some echoes are of a vessel with no other track, given their squared distance from a
// hull, and the weight of the sites that see two there. The factors are a logistic regression's.
func oddsOfForeign(misfit, doubles, lengthM float64) float64 {
	const perMisfit, perDouble, perDoubleOfBoat, mostDoubles = 1.9, 0.6, 1.5, 3
	perOne := perDouble + float64(perDoubleOfBoat*ramp(lengthM, longShipM, 0))
	return float64(perMisfit*portable.Log(1+misfit)) + float64(perOne*min(doubles, mostDoubles))
}

// weightOfDouble returns how much it says that one site has two tracks in a group. A relay often has, and says nothing by that.
func weightOfDouble(a, b *scene.Source, s *scene.Scene) float64 {
	const relaysDoubling = 0.135
	return float64(float64(a.Worth+b.Worth) * max(0, portable.Log(relaysDoubling/s.Sites[a.Site].Doubling)))
}

// allEchoes returns the echoes of a broadcast, and the odds that they are not its sender's: they lie off its hull or move
// otherwise, or a site has two of them though that hull is too short to split.
func (v *vessel) allEchoes(g *scene.Group, s *scene.Scene) (members []int32, odds float64) {
	fix, echoes, doubles := sharpestFix(g, s), scene.Group{}, 0.0
	echoes.Members = slices.DeleteFunc(slices.Clone(g.Members), func(i int32) bool {
		return s.Sources[i].Broadcast || s.Sources[i].Standing == scene.Ended || associate.Repeats(&s.Sources[i], fix)
	})
	if s.Without(&echoes.Consensus, &echoes, none); echoes.Standing != scene.Current {
		return nil, 0
	}
	for a, b := range s.Doubles(&echoes) {
		doubles += weightOfDouble(a, b, s)
	}
	stated := hull.Stated(v.particulars, v.hull.Axis)
	misfit, _ := echoes.Misfit(fix, stated.Echo().Plus(1, stated.Antenna()))
	return echoes.Members, oddsOfForeign(misfit, doubles, stated.LengthM)
}

// spareEchoes finds the site whose two tracks in a group are least like the ends of one hull. It returns the one that fits
// the group worse, with the echoes that lie nearer to that, and the odds that they are another vessel's.
func (v *vessel) spareEchoes(g *scene.Group, s *scene.Scene) (members []int32, odds float64) {
	const ownError, driftMps = 0.5, 1 // much of a site's error is common to two tracks so close
	const ends = 1.3
	body := hull.Stated(v.particulars, v.hull.Axis)
	if !v.stated {
		body = v.hull.Of(longShipM)
	}
	var spare, kept *scene.Source
	most := 0.0
	for a, b := range s.Doubles(g) {
		if a.Hearsay || b.Hearsay || weightOfDouble(a, b, s) == 0 {
			continue
		}
		var apart gaussian.Matrix
		apart.SetSum(&a.Cov, &b.Cov)
		apart.Scale(ownError)
		apart.AddRound(0, driftMps*driftMps)
		apart.AddPosition(gaussian.Plane{}.Plus(2, body.Echo()).Plus(ends, body.Antenna()))
		if misfit, _ := apart.Distance(a.From(&b.Point, a.Scale)); misfit > most {
			spare, kept, most = a, b, misfit
		}
	}
	if spare == nil {
		return nil, 0
	}
	centre := &scene.Source{Point: g.Point, Cov: g.Cov}
	if g.MMSI != 0 {
		centre = sharpestFix(g, s)
	}
	if kept.Distance(centre) > spare.Distance(centre) {
		spare, kept = kept, spare
	}
	members = slices.DeleteFunc(slices.Clone(g.Members), func(i int32) bool {
		const unsure = 1
		source := &s.Sources[i]
		return source != spare && (source.Hearsay || source.Standing == scene.Ended || source.Distance(spare)+unsure > source.Distance(kept))
	})
	return members, oddsOfForeign(most, min(1, weightOfDouble(spare, kept, s)), body.LengthM)
}

// counterpartOf returns the vessel of this memory that one of another memory's may be, given where it has one of that one's strands;
// or none. The two detach echoes at different times, and a broadcast and its part must not take each other's ids.
func (m *Memory) counterpartOf(v *vessel, holder int32) int32 {
	switch held := &m.vessels[holder]; {
	case held.detached && !v.dark:
		return held.host
	case v.detached && !held.detached:
		return none
	}
	return holder
}

// rejoinEchoes puts the echoes that were detached a second ago back with their vessels.
func rejoinEchoes(s *scene.Scene, before []vessel) {
	for g := range before {
		if v := &before[g]; v.detached && v.host != none && int(v.host) != g {
			s.Transfer(s.Groups[g].Members, v.host)
		}
	}
}
