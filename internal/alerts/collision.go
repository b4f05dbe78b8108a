package alerts

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
)

// limits say which passes are too close, and how far ahead to look for them.
type limits struct{ gapM, aheadS float64 }

var defaultLimits = limits{gapM: 50, aheadS: 45}

// journal/alert-thresholds.md has what each of these buys.
const (
	// leastClosingMps leaves out vessels that keep company, such as two in one lane.
	leastClosingMps = 1.5
	// A pass must have this chance of being too close to raise an alert: the first if both vessels broadcast, since they
	// can then see each other's course, and often shave it fine on purpose. The third keeps an alert open.
	heardChance, darkChance, keptChance = 0.45, 0.12, 0.03
	// helmMps is the sigma of the speed sideways that a pair may pick up unforeseen.
	helmMps = 0.2
	// togetherM keeps a pair's alert open, so that an escort raises one and not one for each turn.
	togetherM = 300
	// harbourMps is more than any harbour allows, so a pass at that speed is never routine.
	harbourMps = 7
)

// detectCollisions looks at each pair once, from the faster vessel's side, since that bounds how far off the other can be.
// A search has its bounds. So all look as far as the default limits first, and only then as far as some zones' wider ones.
func detectCollisions(s *scene) {
	spent, further := newSpending(s.tracks), []int(nil)
	for i, speed := range s.speeds {
		if speed < underWayMps || s.isDoubtful(i) {
			continue
		}
		l := s.limitsAt(s.position(i))
		usual := limits{min(l.gapM, defaultLimits.gapM), min(l.aheadS, defaultLimits.aheadS)}
		if s.lookOut(i, usual, l, spent); usual != l {
			further = append(further, i)
		}
	}
	for _, i := range further {
		l := s.limitsAt(s.position(i))
		s.lookOut(i, l, l, spent)
	}
}

// lookOut holds a vessel's passes to some limits, with the slower vessels that it could meet within a reach.
func (s *scene) lookOut(i int, reach, l limits, spent spending) {
	const fastestCraftMps = 40
	if isSpent(spent.own[i]) {
		return
	}
	t, speed := &s.tracks[i], s.speeds[i]
	runM := float64(min(speed, fastestCraftMps) * reach.aheadS)
	ahead := s.position(i).moved(velocityOf(&t.State).times(runM / speed))
	for j := range s.grid.near(ahead, runM+reach.gapM+float64(lengthM(t)/2)) {
		account := spent.account(i, j)
		if spent.own[i] != nil {
			charge(account, 1)
		}
		if slower := cmp.Or(cmp.Compare(s.speeds[j], speed), j-i) < 0; !slower || isSpent(account) {
			continue
		}
		if s.checkPass(min(i, j), max(i, j), l) {
			charge(account, closePassCost)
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
	apartM          float64 // now
	inS, closingMps float64
	across          vector  // a unit vector, at right angles to their relative motion
	missM           float64 // between their centres, along it
}

func passOf(a, b *api.Track) pass {
	way, velocity := positionOf(&a.State).to(positionOf(&b.State)), velocityOf(&b.State).minus(velocityOf(&a.State))
	speed := max(velocity.length(), 1e-3)
	along := velocity.times(1 / speed)
	return pass{apartM: way.length(), inS: -way.dot(along) / speed, closingMps: speed, across: along.right(), missM: way.dot(along.right())}
}

// chance is that of the hulls' passing within the limits.
func (p pass) chance(a, b *api.Track, l limits) float64 {
	switch {
	case p.inS < 0, p.inS > l.aheadS, p.closingMps < leastClosingMps, math.Abs(p.missM) > l.gapM+longestM:
		return 0
	}
	helmM := helmMps * p.inS
	variance := varianceAlong(&a.State, p.across, p.inS) + varianceAlong(&b.State, p.across, p.inS) + float64(helmM*helmM)
	limitM, sigmaM := l.gapM+reachM(a, p.across)+reachM(b, p.across), math.Sqrt(max(variance, 1))
	chance := chanceWithin(limitM, p.missM, sigmaM)
	// A hull of unknown length or a doubted broadcast widens an ellipse until every pass is unlikely, however close.
	// So a pass that is predicted within the limit is also judged as between tracks of ordinary errors, unless one is all but lost.
	const ordinaryM, lostM = 50, 700
	if math.Abs(p.missM) < limitM && sigmaM > ordinaryM && sigmaM < lostM {
		return max(chance, chanceWithin(limitM, p.missM, ordinaryM))
	}
	return chance
}

// leastChance is what raises an alert. Two broadcasts that have only just come within the look ahead must be more likely too close
// than not, since a pass that stays on the limit is still raised in good time.
func (p pass) leastChance(a, b *api.Track, l limits) float64 {
	const earlyShare, earlyChance = 0.89, 0.5
	switch {
	case !broadcasts(a) || !broadcasts(b):
		return darkChance
	case p.inS > earlyShare*l.aheadS:
		return earlyChance
	}
	return heardChance
}

// worseProofMs is how long a pair that has an alert must be on course to touch for a second one. A vessel that turns sweeps its
// course across its neighbour's, and the watch has been told. So the proof takes what time there is, but for a third of the look ahead.
func (p pass) worseProofMs(l limits) int64 {
	const leastMs = 3000
	return max(leastMs, int64(1000*(p.inS-l.aheadS/3)))
}

// checkPass reports whether a pass is too close.
func (s *scene) checkPass(i, j int, l limits) bool {
	a, b := &s.tracks[i], &s.tracks[j]
	p := passOf(a, b)
	chance := p.chance(a, b, l)
	if p.apartM > togetherM && chance < keptChance {
		return false
	}
	pair := between(api.AlertCollision, a.ID, b.ID)
	alarming := chance >= p.leastChance(a, b, l) && !s.isDoubtful(i) && !s.isDoubtful(j) && !s.isRoutine(i, j, p)
	if !alarming && !s.conditions.raised(pair) {
		return false
	}
	const proofMs, touchingM = 1000, 20
	rank, gapM := api.Warning, math.Abs(p.missM)-reachM(a, p.across)-reachM(b, p.across)
	if gapM > touchingM {
		rank = api.Caution
	}
	// To worsen, it must be well past the threshold, so that a pass which wavers about that raises one alert. It need not
	// have no gap at all: two small hulls are narrower than their tracks' errors, and would collide without ever showing that.
	if alarming && gapM <= touchingM/2 && !s.isNeighbours(pair) {
		s.conditions.worsen(pair, rank, p.worseProofMs(l))
	} else {
		s.conditions.ease(pair)
	}
	s.hold(pair, proofMs, s.position(i), func() api.Alert {
		if !alarming {
			return reason(rank, "%s are %.0f m apart, and no longer on course to collide.", nameBoth(&s.vessels[i], &s.vessels[j]), p.apartM)
		}
		what := "are on course to collide"
		if rank == api.Caution {
			what = fmt.Sprintf("will pass with about %.0f m between their hulls", gapM)
		}
		return reason(rank, "%s %s in %.0f s, closing at %.0f knots.", nameBoth(&s.vessels[i], &s.vessels[j]), what, p.inS, p.closingMps/knotMps)
	})
	return true
}

// isRoutine reports whether a close pass is a harbour's everyday work. No chart says where the
// harbours are, but the vessels that lie in them do.
func (s *scene) isRoutine(i, j int, p pass) bool {
	const berthingMps = 4
	a, b := &s.tracks[i], &s.tracks[j]
	switch {
	case hasStatus(a, statusMoored) && s.isStopped(i), hasStatus(b, statusMoored) && s.isStopped(j):
		return true
	case p.closingMps < berthingMps && s.eitherTends(i, j):
		return true
	case max(s.speeds[i], s.speeds[j]) > harbourMps:
		return false
	}
	meeting := s.position(i).moved(velocityOf(&a.State).times(p.inS))
	return s.isAmongBerths(meeting, onlySite(a), onlySite(b))
}

// isAmongBerths reports whether two vessels are stopped near a place. Both may rest on the same one site only if the pass does too,
// or a site could invent a harbour around a collision that others see.
func (s *scene) isAmongBerths(place point, witnesses ...string) bool {
	const harbourM, mostAsked = 300, 64
	stopped := s.stoppedNear(place, harbourM, mostAsked)
	if len(stopped) < 2 {
		return false
	}
	site := onlySite(&s.tracks[stopped[0]])
	return site == "" || slices.Contains(witnesses, site) || slices.ContainsFunc(stopped, func(i int) bool { return onlySite(&s.tracks[i]) != site })
}

// eitherTends reports whether one of two vessels may mean to come alongside the other.
func (s *scene) eitherTends(i, j int) bool {
	return s.isStopped(i) || s.isStopped(j) || comesAlongside(&s.tracks[i]) || comesAlongside(&s.tracks[j])
}
