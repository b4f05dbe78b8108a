package tether

import (
	"math"
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A radar makes two tracks of a long hull, one for each end, and each radar splits it in its own time. Two small craft
// look the same to that radar. The other sites tell which it is: of a hull they have one track, in the middle.
//
// A length that was learned from pieces has no say here. It would bear itself out, until a row of boats was one ship.

// These are natural logarithms of the odds that a group is a vessel of its own. They began as a logistic regression's (journal/hulls.md).
const (
	// It lies on a hull of stated length; or beside a vessel that states none; or within a boat's length of one that more sites see.
	onStated, onUnstated, onBoat = -4.0, -3.2, -1.0
	// The less likely a dark hull is to be so long; and what looks like one in a crowd is a row of boats.
	perUnstatedM, inCrowd = 0.008, 3.5
	// Craft keep company with a ship under way, and keep clear of one at anchor.
	underWay = 0.8
	// For each squared sigma that it lies to the side of the hull; each feed that sees two; and each that sees one.
	perAside, perBoth, perOne = 0.4, 0.47, -0.55
	// What a feed that sees one says by where it sees that counts for this much, and a broadcast for the second.
	byEcho, byBroadcast = 0.4, 0.7
	// No second counts for more than the first. A group becomes a piece below the second, and stays one up to the third.
	surelyOwn, becoming, staying = 4.0, -0.2, 0.3
	// Below this its ellipse is widened.
	doubtful = 2
)

// BoatM is the distance within which a group may be a piece of a boat, whether or not ships show their hulls.
const BoatM = 30

// tetherPieces makes each group that is only a part of some hull a guest of that hull's vessel.
func tetherPieces(hosts []int32, vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	wholes, proven := slices.Repeat([]int32{scene.None}, len(vessels)), now.Hulls.Proven >= 0.5
	s.EachGroup(func(g int) {
		v := &vessels[g]
		whole, odds := WholeOf(int32(g), vessels, s, proven, now.TimeMs)
		if odds >= surelyOwn {
			whole = scene.None
		}
		if wholes[g] = scene.None; isPiece(&v.Shape, odds) {
			wholes[g] = whole
		}
		if whole != scene.None && v.AsPiece.OwnOdds < doubtful {
			v.PartOf = Towards(&s.Groups[g], &s.Groups[whole], v.AsPiece.Chance())
		} else if v.PartOf = state.Faded(v.PartOf); !proven && v.PartOf.EE+v.PartOf.NN > BoatM*BoatM { // the proof was mistaken
			v.PartOf = gaussian.Plane{}
		}
	})
	for g, whole := range wholes {
		if vessels[g].Piece = whole != scene.None && !leadsTo(hosts, whole, int32(g)); vessels[g].Piece {
			hosts[g] = whole
		}
	}
	weighEnds(vessels, s, now)
}

// weighEnds finds the groups that may be one ship, though neither is hidden. While hulls are assumed, it widens those towards each other.
func weighEnds(vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	solidity, others := now.Knowledge.Solidity, slices.Repeat([]int32{scene.None}, len(vessels))
	open, assumed := solidity.Proven() < 0.5 && solidity.Share() >= 0.5, solidity.Assumed() > 0
	s.EachGroup(func(g int) {
		v := &vessels[g]
		if v.EndOf = state.Faded(v.EndOf); !assumed {
			v.EndOf = gaussian.Plane{}
		}
		if others[g] = scene.None; !open {
			v.AsEnd = state.Ownness{}
			return
		}
		whole, odds := WholeOf(int32(g), vessels, s, true, now.TimeMs)
		if whole != scene.None && !vessels[whole].Stated && vessels[whole].Crowded { // where no piece is hidden, the ends of ships make a crowd
			odds -= float64(inCrowd * solidity.Likely())
		}
		if weighOwnness(&v.AsEnd, odds); assumed && !v.Piece {
			others[g] = whole
		}
	})
	leastChance := misvoted * solidity.Assumed()
	for g, other := range others {
		if other == scene.None {
			continue
		}
		v, chance := &vessels[g], 0.0
		if v.AsEnd.OwnOdds < doubtful {
			chance = v.AsEnd.Chance()
		}
		if !v.Crowded && v.Shown {
			chance = max(chance, leastChance)
		}
		if chance > 0 {
			spread := Towards(&s.Groups[g], &s.Groups[other], chance)
			v.WidenEnd(spread)
			vessels[other].WidenEnd(spread)
		}
	}
}

// Among hulls, two groups that could be one are so this often, whatever the sites' vote: radars on one shore split a ship alike.
const misvoted = 0.15

func weighOwnness(o *state.Ownness, odds float64) {
	const longestS = 8
	o.WeighedS = min(o.WeighedS+1, longestS)
	o.OwnOdds += (odds - o.OwnOdds) / float64(o.WeighedS)
}

// Towards returns what some chance of being a part adds to a covariance. The centre would lie at least half way to the whole.
func Towards(part, whole *scene.Group, chance float64) gaussian.Plane {
	d := part.From(&whole.Point, part.Scale)
	return gaussian.Plane{}.Plus(chance/2, gaussian.Outer(d.E, d.N))
}

// isPiece takes one second's odds into their slow mean, and reports whether that makes the group a piece.
func isPiece(h *state.Shape, odds float64) bool {
	weighOwnness(&h.AsPiece, odds)
	return h.AsPiece.OwnOdds < becoming || h.Piece && h.AsPiece.OwnOdds < staying
}

// WholeOf returns the vessel that a group is likeliest to be a part of, however unlikely, or none; and the odds against that.
// Unless ships are solid, only a boat has parts.
func WholeOf(g int32, vessels []state.Vessel, s *scene.Scene, solid bool, nowMs int64) (whole int32, least float64) {
	const longestM = 300
	group, reachM := &s.Groups[g], float64(BoatM)
	if whole, least = scene.None, math.Inf(1); group.Voices == 0 || group.MMSI != 0 || group.Standing == scene.Ended {
		return whole, surelyOwn
	}
	if solid {
		reachM = longestM
	}
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		other := &s.Groups[h]
		if h == g || other.Standing != scene.Current || associate.Distinct(group, other) || !leads(vessels, s, h, g) {
			continue
		}
		d, odds := group.From(&other.Point, group.Scale), math.Inf(1)
		lone := vessels[g].Feeds < state.Corroborated && group.Voices < other.Voices
		cameFirst := vessels[g].Shown && vessels[g].FoundedMs < vessels[h].FoundedMs
		if lone && !cameFirst && d.LengthM2() < BoatM*BoatM && !keepsAbeam(&vessels[g], &vessels[h], group, other, d, nowMs) { // however it moves, since it may be the wake
			const splitChance = 0.3
			odds = onBoat + associate.Poll(s, group, other, splitChance)
		} else if byPlace, possible := offHull(&vessels[h].Shape, group, other, d); solid && possible && !passes(&vessels[g], &vessels[h], h) {
			odds = byPlace + testimony(group, other, d, s)
		}
		if odds < least {
			whole, least = h, odds
		}
	}
	return whole, min(least, surelyOwn)
}

// passes reports whether most feeds see a group make way past another that lies still, or the other way round. A piece keeps its
// place on the hull. A few feeds' echoes may wander along that, and under way they all do. So there it takes two that had met, and now part.
func passes(v *state.Vessel, other *state.Vessel, its int32) bool {
	const stillMps, most = 0.7, 0.75
	makesWay := v.HasSailedFrom(its) || v.Feeds >= max(state.Corroborated, most*other.Feeds) && v.PartsFrom(&other.Course)
	return makesWay && min(v.MeanSpeed2(), other.MeanSpeed2()) < stillMps*stillMps || v.SteersFrom(its) && other.MayHoldTwo(v.FoundedMs)
}

// keepsAbeam reports whether a group has outlived a tracker's usual double, and lies plainly to the side of a vessel under way.
// A boat's bow, stern and wake lie along its course, so that is a craft.
func keepsAbeam(v *state.Vessel, of *state.Vessel, part, whole *scene.Group, d gaussian.Vector, nowMs int64) bool {
	const boatsBeamM, plainly = 6, 12
	boat := of.Hull
	boat.BeamM = max(boat.BeamM, boatsBeamM)
	_, aside := boat.Place(d.E, d.N, part.Cov.Position().Plus(1, whole.Cov.Position()))
	return nowMs-v.FoundedMs > state.YoungMs && aside > plainly && state.MoveAlike(d, &part.Cov, &whole.Cov)
}

// leads reports whether one group would be the whole, and another the part, if they were one hull. Once they are, they keep their roles.
func leads(vessels []state.Vessel, s *scene.Scene, a, b int32) bool {
	switch {
	case s.Groups[a].MMSI != 0, vessels[b].Piece && vessels[b].Host == a:
		return true
	case vessels[a].Piece && vessels[a].Host == b:
		return false
	}
	return Outranks(vessels, s, a, b) || a < b && !Outranks(vessels, s, b, a)
}

// offHull returns the odds that a part is not of this hull, by the way to it from the whole, if it can be.
func offHull(h *state.Shape, part, whole *scene.Group, d gaussian.Vector) (odds float64, possible bool) {
	const asideGate, longestM = 12, 400
	if !state.MoveAlike(d, &part.Cov, &whole.Cov) {
		return 0, false
	}
	neededM, aside := h.Hull.Place(d.E, d.N, part.Cov.Position().Plus(1, whole.Cov.Position()))
	apartM := math.Sqrt(d.LengthM2())
	switch {
	case !h.Stated:
		odds, possible = onUnstated+float64(perUnstatedM*apartM), aside <= asideGate && neededM <= longestM
		if h.Crowded {
			odds += inCrowd
		}
	case h.Hull.LengthM < state.ShipM || neededM > h.Hull.LengthM && state.IsUnderWay(whole):
		const never = 1000 // it is no piece of the hull that is stated, but that may be misdescribed
		return never, aside <= asideGate && neededM <= 2*max(state.ShipM, h.Hull.LengthM)
	case aside <= asideGate && neededM <= h.Hull.LengthM:
		odds, possible = onStated, true
	default: // a still ship has no course to show that its compass is out
		odds, aside, possible = onStated, asideGate, !state.IsUnderWay(whole) && apartM < h.Hull.LengthM
	}
	if state.IsUnderWay(whole) {
		odds += underWay
	}
	return odds + float64(perAside*aside), possible
}

// testimony returns what the sites add to those odds. Those that see two say where the ends are. Each of the others speaks
// for one hull if its track is nearer to the middle than to its own group's end.
func testimony(part, whole *scene.Group, d gaussian.Vector, s *scene.Scene) (odds float64) {
	const wander, mostSaid = 0.02, 2 // the first is a share of the squared distance between the ends
	type sighting struct{ atM, varianceM2, weight float64 }
	var ends, infos [2]float64
	singles := [2][]sighting{make([]sighting, 0, 16), make([]sighting, 0, 16)}
	way := gaussian.Vector{}.Plus(1/math.Sqrt(1+d.LengthM2()), d)
	groups := [2]*scene.Group{part, whole}
	for k, g := range groups {
		for source := range s.Voices(g) {
			if passedOn := source.MMSI != 0 && g.MMSI != 0 && !source.Broadcast; passedOn || source.Standing != scene.Current {
				continue
			}
			from, worth := source.From(&whole.Point, whole.Scale), float64(source.Worth)
			atM, varianceM2 := float64(from.E*way.E)+float64(from.N*way.N), 1+source.Cov.Position().Quadratic(way.E, way.N)
			switch {
			case source.Broadcast:
				singles[k] = append(singles[k], sighting{atM, varianceM2, byBroadcast * worth})
			case !s.Reports(groups[1-k], source.Site):
				singles[k], odds = append(singles[k], sighting{atM, varianceM2, byEcho * worth}), odds+float64(perOne*worth)
			default:
				ends[k], infos[k] = ends[k]+worth*atM/varianceM2, infos[k]+worth/varianceM2
				if g == part {
					odds += float64(perBoth * worth)
				}
			}
		}
	}
	if infos[0] == 0 || infos[1] == 0 {
		return odds
	}
	ends[0], ends[1] = ends[0]/infos[0], ends[1]/infos[1]
	middleM, doubtM2 := float64((ends[0]+ends[1])/2), 1/infos[1]+float64(wander*(ends[0]-ends[1])*(ends[0]-ends[1]))
	for k := range singles {
		for _, one := range singles[k] {
			toMiddleM, toEndM := one.atM-middleM, one.atM-ends[k]
			said := (float64(toMiddleM*toMiddleM) - float64(toEndM*toEndM)) / (2 * (one.varianceM2 + doubtM2))
			odds += float64(one.weight * max(-mostSaid, min(mostSaid, said)))
		}
	}
	return odds
}
