package tracking

import (
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// A radar makes two tracks of a long hull, one for each end, and each radar splits it in its own time. Two small craft
// look the same to that radar. The other sites tell which it is: they report both craft, and one hull.

// tetherPieces makes each group that is only a part of some hull a guest of that hull's vessel.
func tetherPieces(hosts []int32, vessels []vessel, s *scene.Scene, now *moment) {
	wholes := make([]int32, len(vessels))
	parallel.Each(len(vessels), 256, func(g int) { wholes[g] = wholeOf(int32(g), vessels, s, now) })
	for g, whole := range wholes {
		if vessels[g].piece = whole != none && !leadsTo(hosts, whole, int32(g)); vessels[g].piece {
			hosts[g] = whole
		}
	}
}

// wholeOf returns the vessel that a group is likeliest to be a part of, or none.
func wholeOf(g int32, vessels []vessel, s *scene.Scene, now *moment) int32 {
	const reachM = 300
	group := &s.Groups[g]
	if group.Voices == 0 || group.MMSI != 0 || group.Standing == scene.Ended {
		return none
	}
	whole, least := int32(none), 0.0
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		other := &s.Groups[h]
		if h == g || other.Standing != scene.Current || associate.Distinct(group, other) {
			continue
		}
		if other.MMSI == 0 && !outranks(vessels, s, h, g) {
			continue
		}
		if odds, possible := offHull(g, h, vessels, s, now); possible && odds < least {
			whole, least = h, odds
		}
	}
	return whole
}

// These are natural logarithms of the odds that a group is a vessel of its own.
const (
	// It is on a hull of known length. Among still vessels the vote starts from other odds, which a hull leaves no room for.
	withinHull, withinStill = -3.0, -5.0
	// It is within a boat's length of a vessel that more sites see.
	withinBoat = -1.0
	// For each metre that the hull would have to be longer than is known, and each squared sigma that it lies to the side.
	perUnknownM, perAside = 0.01, 0.5
	// It was a piece a second ago; or it has been shown for some time.
	staying, established = -1.5, 2.0
)

// A radar splits a long hull this often; and so seldom in a way that leaves one track in the middle.
const splitChance, centredChance = 0.3, 0.08

// offHull returns the log odds that one group is a vessel of its own, and not a part of another's hull, if it can be that.
func offHull(g, h int32, vessels []vessel, s *scene.Scene, now *moment) (odds float64, possible bool) {
	part, whole, v := &s.Groups[g], &s.Groups[h], &vessels[g]
	if odds, possible = byPlace(part, whole, v, &vessels[h], now); !possible {
		return 0, false
	}
	if v.piece {
		odds += staying
	} else if v.shown && now.TimeMs-v.namedMs > youngMs {
		odds += established
	}
	splitting := splitChance
	if whole.MMSI != 0 && isCentred(part, whole, s) {
		splitting = centredChance
	}
	return odds + associate.Poll(s, part, whole, splitting), true
}

// byPlace returns what a part's place and motion add to the odds of offHull.
func byPlace(part, whole *scene.Group, v, host *vessel, now *moment) (odds float64, possible bool) {
	const boatM, asideGate, shortestM, longestM = 30, 12, 30, 400
	d := part.From(&whole.Point, part.Scale)
	lone := v.feeds < corroborated && part.Voices < whole.Voices
	if lone && d.LengthM2() < boatM*boatM { // however it moves, since it may be the wake
		return withinBoat, true
	}
	neededM, aside := host.hull.Place(d.E, d.N, part.Cov.Position().Plus(1, whole.Cov.Position()))
	if aside > asideGate || !moveAlike(d, &part.Cov, &whole.Cov) {
		return 0, false
	}
	switch lengthM := max(now.splitting(host), now.splitting(v)); {
	case lengthM > 0 && neededM < lengthM:
		if odds = withinHull; !isUnderWay(whole) {
			odds = withinStill
		}
	case host.stated, host.crowded, neededM < shortestM, neededM > longestM, now.known.solidity.proven() < 0.5:
		return 0, false
	default:
		odds = float64(perUnknownM * (neededM - lengthM))
	}
	return odds + float64(perAside*aside), true
}

// isCentred reports whether the sites that see both a part and a broadcasting ship have the ship's track in its middle.
// Those that split a hull do not: they have one track towards each end.
func isCentred(part, whole *scene.Group, s *scene.Scene) bool {
	const nearer = 0.4
	centre := broadcastFrom(whole, s)
	limitM2, beyondM2 := float64(nearer*nearer*part.From(&whole.Point, whole.Scale).Plus(-1, centre).LengthM2()), 0.0
	for source := range s.Voices(whole) {
		if source.MMSI == 0 && source.Standing == scene.Current && s.Reports(part, source.Site) {
			beyondM2 += source.From(&whole.Point, whole.Scale).Plus(-1, centre).LengthM2() - limitM2
		}
	}
	return beyondM2 < 0
}
