package alerts

import (
	"cmp"
	"math"

	"coastpic/api"
)

// limits say which passes are too close, and how far ahead to look for them.
type limits struct{ gapM, aheadS float64 }

var defaultLimits = limits{gapM: 50, aheadS: 45}

const (
	// leastClosingMps leaves out vessels that keep company: a tug and its ship, or two in one lane.
	leastClosingMps = 1.5
	// A pass must have this chance of being too close to raise an alert, and a tenth of it to keep one.
	leastChance = 0.3
	// helmMps is the sigma of the speed sideways that a vessel may pick up unforeseen.
	helmMps = 0.2
)

// detectCollisions looks at each pair once, from the faster vessel's side, since that bounds how
// far off the other can be.
func detectCollisions(s *scene) {
	speeds := make([]float64, len(s.tracks))
	for i := range speeds {
		speeds[i] = speedOf(&s.tracks[i].State)
	}
	for i := range s.tracks {
		t := &s.tracks[i]
		if speeds[i] < underWayMps || s.isDoubtful(i) {
			continue
		}
		const fastestMps = 40
		l := s.limitsAt(s.position(i))
		runM := float64(min(speeds[i], fastestMps) * l.aheadS)
		ahead := s.position(i).moved(velocityOf(&t.State).times(runM / speeds[i]))
		for j := range s.grid.near(ahead, runM+l.gapM+float64(lengthM(t)/2)) {
			if slower := cmp.Or(cmp.Compare(speeds[j], speeds[i]), j-i) < 0; slower {
				s.checkPass(i, j, l)
			}
		}
	}
}

// limitsAt returns the limits of the first zone, by id, that sets each at a place.
func (s *scene) limitsAt(p point) limits {
	var l limits
	for i := range s.zones {
		if z := &s.zones[i]; z.CollisionM+z.CollisionS > 0 && z.ring.Contains(p.Lat, p.Lon) {
			l = limits{cmp.Or(l.gapM, z.CollisionM), cmp.Or(l.aheadS, z.CollisionS)}
		}
	}
	return limits{cmp.Or(l.gapM, defaultLimits.gapM), cmp.Or(l.aheadS, defaultLimits.aheadS)}
}

// pass is two vessels' closest approach, if both hold their course and speed.
type pass struct {
	inS, closingMps float64
	across          vector  // a unit vector, at right angles to their relative motion
	missM           float64 // between their centres, along it
}

func passOf(a, b *api.Track) pass {
	way, velocity := positionOf(&a.State).to(positionOf(&b.State)), velocityOf(&b.State).minus(velocityOf(&a.State))
	speed := max(velocity.length(), 1e-3)
	along := velocity.times(1 / speed)
	return pass{inS: -way.dot(along) / speed, closingMps: speed, across: along.right(), missM: way.dot(along.right())}
}

// chance is that of the hulls' passing within a gap.
func (p pass) chance(a, b *api.Track, gapM float64) float64 {
	helmM := helmMps * p.inS
	variance := varianceAlong(&a.State, p.across, p.inS) + varianceAlong(&b.State, p.across, p.inS) + float64(helmM*helmM)
	return chanceWithin(gapM+reachM(a, p.across)+reachM(b, p.across), p.missM, math.Sqrt(max(variance, 1)))
}

func (s *scene) checkPass(i, j int, l limits) {
	const furthestMissM = 500
	i, j = min(i, j), max(i, j)
	a, b := &s.tracks[i], &s.tracks[j]
	p := passOf(a, b)
	if p.inS < 0 || p.inS > l.aheadS || p.closingMps < leastClosingMps || math.Abs(p.missM) > l.gapM+furthestMissM {
		return
	}
	chance := p.chance(a, b, l.gapM)
	if chance < leastChance/10 {
		return
	}
	pair := between(api.AlertCollision, a.ID, b.ID)
	if !s.conditions.raised(pair) {
		if chance < leastChance || s.isDoubtful(i) || s.isDoubtful(j) || s.isRoutine(i, j) {
			return
		}
	}
	s.hold(pair, s.position(i), func() api.Alert {
		return reason(api.Warning, "%s and %s will pass %.0f m apart in %.0f s, closing at %.0f knots.",
			s.vessels[i].name(), s.vessels[j].name(), math.Abs(p.missM), p.inS, p.closingMps/knotMps)
	})
}

// isRoutine reports whether a close pass is a harbour's everyday work.
func (s *scene) isRoutine(i, j int) bool {
	a, b := &s.tracks[i], &s.tracks[j]
	return comesAlongside(a) || comesAlongside(b)
}
