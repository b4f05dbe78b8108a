package alerts

import (
	"slices"

	"coastpic/api"
)

const (
	alongsideM = 60 // between hulls
	togetherMs = 120_000
	// A stopped vessel this near makes the place a harbour or an anchorage.
	lonelyM = 600
	// One of the two must have been under way this recently, when they are first found together.
	arrivedMs = 300_000
)

// detectRendezvous finds two vessels that have met and stopped together, away from all others.
func detectRendezvous(s *scene) {
	for _, i := range s.mayLieTogether() {
		if !s.liesInWait(i) {
			continue
		}
		company := s.stoppedNear(s.position(i), lonelyM, 3)
		if len(company) != 2 {
			continue
		}
		j := max(company[0], company[1])
		if j == i || !s.liesInWait(j) {
			continue
		}
		a, b := &s.tracks[i], &s.tracks[j]
		meeting := between(api.AlertRendezvous, a.ID, b.ID)
		apartM, withinM := s.position(i).distanceM(s.position(j)), alongsideM+float64((lengthM(a)+lengthM(b))/4)
		switch errorM := sigmaM(&a.State) + sigmaM(&b.State); {
		case s.conditions.raised(meeting):
			withinM += alongsideM + errorM
		case s.conditions.begun(meeting): // a radar's track wanders for longer than a proof may lapse
			withinM += min(errorM, alongsideM/2)
		case !s.haveArrived(i, j):
			continue
		}
		if apartM <= withinM {
			s.hold(meeting, togetherMs, s.position(i), func() api.Alert {
				return reason(api.Caution, "%s have met, and have lain together for %d minutes, away from other vessels.",
					nameBoth(s.vessels[i], s.vessels[j]), max(togetherMs, s.conditions.lastedMs(meeting))/60_000)
			})
		}
	}
}

// mayLieTogether returns, in order, the vessels that have a condition, and each pair of which one has lately stopped
// with no third close by.
func (s *scene) mayLieTogether() []int {
	const furthestM = alongsideM + longestM/2 // so that any three are within lonelyM of each other
	stopped := s.concerned[mayMeet]
	places := gather(len(stopped), func(found []int, k int) []int {
		if company := s.stoppedNear(s.position(stopped[k]), furthestM, 3); len(company) == 2 {
			return append(found, company...)
		}
		return found
	})
	for k := range s.conditions.all {
		if about := &s.conditions.all[k].Subject; about.Kind == api.AlertRendezvous {
			if i, shown := s.place(about.Tracks[0]); shown {
				places = append(places, i)
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func (s *scene) hasStopped(i int) bool { return s.liesInWait(i) && s.haveArrived(i, i) }

// liesInWait reports whether a vessel is stopped, with no berth or duty to explain it.
func (s *scene) liesInWait(i int) bool {
	t := &s.tracks[i]
	return s.glances[i].speed < stoppedMps && !s.isDoubtful(i) && !hasStatus(t, statusMoored) && !comesAlongside(t)
}

func (s *scene) haveArrived(i, j int) bool {
	return s.timeMs-max(s.vessels[i].UnderWayMs, s.vessels[j].UnderWayMs) <= arrivedMs
}
