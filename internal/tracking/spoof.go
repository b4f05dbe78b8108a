package tracking

import (
	"math"

	"coastpic/internal/tracking/scene"
)

// A broadcast that has never lain on an echo has no bond to give it away. That radars do not see it is little evidence, since land
// and larger hulls hide honest vessels. It is doubted only if there is also a dark vessel nearby that may be the one that is sending it.

// suspicion is what is remembered against a broadcast.
type suspicion struct {
	// twin is the likeliest sender, or none. It has kept its station, so far east and north, for keptS seconds.
	twin     int32
	stationM [2]float64
	keptS    int32
	alone    bool  // no other vessel moves like the broadcast
	standsS  int32 // for how long the suspicion stands once something sees the broadcast
	// reachM2 is the squared distance of the furthest likely sender.
	reachM2 float64
}

// A twin that has kept station for this long is not merely passing.
const passingS = 10

// suspicionOf returns what stands against a vessel's broadcast after one more second.
func suspicionOf(g int32, vessels []vessel, senders []bool, s *scene.Scene) suspicion {
	v, group := &vessels[g], &s.Groups[g]
	if v.host != none || !v.isSuspect(group) {
		return v.allayed(v.sightings)
	}
	const mostMasked = 5 // a vessel abreast may fool a few feeds, but not this many
	switch mask := maskOf(g, vessels, s); {
	case mask == unmasked:
		return v.renewed(group, senders, s, v.isSmall())
	case mask == alongside, v.silence < mostMasked:
		return v.allayed(v.sightings)
	}
	next := v.renewed(group, senders, s, true)
	next.keptS = min(next.keptS, passingS) // too short to convict, since it may be a vessel after all
	return next
}

// isSuspect reports whether a vessel is a broadcast that radars should see, and never have.
func (v *vessel) isSuspect(g *scene.Group) bool {
	const leastSilence = 0.5
	switch {
	case g.MMSI == 0 && g.Passed == 0, g.Beacon, v.inDistress():
		return false
	case v.sightings > 0, v.firmness >= firmBond:
		return false
	}
	return v.silence > leastSilence
}

// mask says how well a neighbour that moves like a broadcast explains why radars do not see it.
type mask int

const (
	unmasked  mask = iota
	abreast        // near, but off to the side, as a false broadcast that falls in a lane often is
	alongside      // so close to its hull that radars may take the two for one
)

// maskOf returns the best mask that any vessel which radars see gives a broadcast. Only a course says which way a hull lies.
func maskOf(g int32, vessels []vessel, s *scene.Scene) (best mask) {
	const resolutionM, longestHalfM, abeamM = 50, 200, 40
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, resolutionM+longestHalfM, resolutionM+longestHalfM) {
		d, other := group.From(&s.Groups[h].Point, group.Scale), &vessels[h]
		reachM := resolutionM + float64(other.hull.LengthM/2)
		if other.sightings == 0 || d.LengthM2() >= reachM*reachM {
			continue
		}
		if !moveAlike(d, &group.Cov, &s.Groups[h].Cov) {
			continue
		}
		across := float64(d.E*group.Vn) - float64(d.N*group.Ve) // times the speed
		if isStill(group) || across*across < abeamM*abeamM*group.Speed2() {
			return alongside
		}
		best = abreast
	}
	return best
}

// isSmall reports whether a vessel says that it is a boat which radars may well miss.
func (v *vessel) isSmall() bool {
	const smallM = 20
	return v.hull.LengthM > 0 && v.hull.LengthM < smallM
}

func isStill(g *scene.Group) bool { return g.Speed2() < 0.7*0.7 }

// allayed returns what is left of a suspicion after a second with so many sightings and nothing new against it. One radar
// must go on seeing the broadcast for a while, since that may be passing clutter.
func (c suspicion) allayed(sightings float64) suspicion {
	if c.standsS--; c.standsS <= 0 || sightings >= corroborated {
		return suspicion{twin: none}
	}
	return c
}

// renewed returns a suspicion after one more second in which the broadcast has gone unseen. One that radars may well miss is
// doubted only once its twin has kept station.
func (c suspicion) renewed(g *scene.Group, senders []bool, s *scene.Scene, missable bool) suspicion {
	const alikeGate, stationGate, leastM, fading = 9, 16, 50, 0.95
	next := suspicion{twin: none, standsS: min(c.standsS+1, passingS)}
	least, alike := math.Inf(1), 0
	for h := range s.Around(&g.Point, g.Scale, jumpM, jumpM) {
		if !senders[h] || &s.Groups[h] == g {
			continue
		}
		d := s.Groups[h].From(&g.Point, g.Scale)
		distance := g.Cov.Speed().Plus(1, s.Groups[h].Cov.Speed()).Distance(d.U, d.V)
		if distance > alikeGate {
			continue
		}
		alike++
		next.reachM2 = max(next.reachM2, d.LengthM2())
		if distance < least {
			next.twin, next.stationM, least = h, [2]float64{d.E, d.N}, distance
		}
	}
	next.alone = alike == 1 && least < alikeGate/3
	if c.twin != none && senders[c.twin] {
		d := s.Groups[c.twin].From(&g.Point, g.Scale)
		within := g.Cov.Position().Plus(1, s.Groups[c.twin].Cov.Position())
		if within.Distance(d.E-c.stationM[0], d.N-c.stationM[1]) < stationGate {
			next.twin, next.stationM, next.keptS = c.twin, c.stationM, c.keptS+1
		}
	}
	if missable && next.keptS < passingS && c.reachM2 == 0 {
		next.reachM2 = 0
	}
	if faded := fading * c.reachM2; faded > leastM*leastM {
		next.reachM2 = max(next.reachM2, faded)
	}
	return next
}

// isConvicted reports whether a broadcast's twin has kept station for long enough to be taken for its sender. That hides a
// track, so it takes more than one radar.
func isConvicted(vessels []vessel, s *scene.Scene, g int32) bool {
	const aloneS, amongOthersS = 20, 70
	v, group := &vessels[g], &s.Groups[g]
	if v.twin == none || group.MMSI == 0 || isStill(group) {
		return false
	}
	if s.Groups[v.twin].Voices < 2 {
		return false
	}
	return v.keptS >= amongOthersS || v.alone && v.keptS >= aloneS
}
