package tracking

import (
	"math"

	"coastpic/internal/tracking/scene"
)

// A broadcast that radars should see and do not may be false. It is doubted only on evidence: a dark vessel
// nearby that moves just as it claims to, and so may be the one that is sending it.

// suspicion is what is remembered against a broadcast.
type suspicion struct {
	// twin is the likeliest sender, or none. It has kept its station, so far east and north, for keptS seconds.
	twin     int32
	stationM [2]float64
	keptS    int32
	standsS  int32 // for how long it stands once something sees the broadcast
	pinned   bool  // it is taken to be the twin's
	// doubtM2 is added to the variance of the vessel's position, so that its ellipse reaches every likely sender.
	doubtM2 float64
}

const unseenBroadcast, alikeGate = 0.5, 9

// A broadcast under way is listed with its twin once that has kept station for the first time; or the second, if others move alike too.
const pinAfterS, pinAmongOthersAfterS = 20, 70

// allayed returns what is left of a suspicion after a second in which so many feeds report the vessel. One radar
// must go on seeing it for a while, since that may be passing clutter.
func (before suspicion) allayed(feeds float64) suspicion {
	if before.standsS--; before.standsS <= 0 || feeds >= corroborated+1 {
		return suspicion{twin: none}
	}
	return before
}

// renewed returns a suspicion after one more second in which the broadcast has gone unseen.
func (before suspicion) renewed(g *scene.Group, senders []bool, s *scene.Scene) suspicion {
	const stationGate, leastM, sigmas, fading, passingS = 16, 25, 2, 0.95, 10
	next := suspicion{twin: none, standsS: min(before.standsS+1, passingS)}
	least, kept, alike := math.Inf(1), false, 0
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
		next.doubtM2 = max(next.doubtM2, d.LengthM2()/(sigmas*sigmas))
		if distance < least {
			next.twin, next.stationM, least = h, [2]float64{d.E, d.N}, distance
		}
	}
	if before.twin != none && senders[before.twin] {
		d := s.Groups[before.twin].From(&g.Point, g.Scale)
		within := g.Cov.Position().Plus(1, s.Groups[before.twin].Cov.Position())
		kept = within.Distance(d.E-before.stationM[0], d.N-before.stationM[1]) < stationGate
	}
	if kept {
		next.twin, next.stationM, next.keptS = before.twin, before.stationM, before.keptS+1
	}
	switch {
	case next.keptS >= pinAmongOthersAfterS, kept && before.pinned:
		next.pinned = true
	case next.keptS >= pinAfterS:
		next.pinned = alike == 1 && least < alikeGate/3
	}
	if faded := fading * before.doubtM2; faded > leastM*leastM {
		next.doubtM2 = max(next.doubtM2, faded)
	}
	return next
}
