package detect

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

const togetherMs = 120_000

// A stopped vessel this near makes the place a harbour or an anchorage.
const lonelyM = 600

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
		a, b := &s.Tracks[i], &s.Tracks[j]
		meeting := conditions.Between(api.AlertRendezvous, a.ID, b.ID)
		apartM, withinM := s.position(i).DistanceM(s.position(j)), fleet.AlongsideM+float64((plane.LengthM(a)+plane.LengthM(b))/4)
		switch errorM := plane.SigmaM(&a.State) + plane.SigmaM(&b.State); {
		case s.conditions.Raised(meeting):
			withinM += fleet.AlongsideM + errorM
		case s.conditions.Begun(meeting): // a radar's track wanders for longer than a proof may lapse
			withinM += min(errorM, fleet.AlongsideM/2)
		case !s.haveArrived(i, j):
			continue
		}
		if apartM <= withinM {
			s.hold(meeting, togetherMs, s.position(i), func() api.Alert {
				return reason(api.Caution, "%s have met, and have lain together for %d minutes, away from other vessels.",
					nameBoth(s.Vessels[i], s.Vessels[j]), max(togetherMs, s.conditions.LastedMs(meeting))/60_000)
			})
		}
	}
}

// nameBoth is what a reason calls two vessels. Their ids tell them apart if their names do not, as when a broadcast has lain on both.
func nameBoth(a, b *fleet.Vessel) string {
	one, other := a.Name(), b.Name()
	if one == other && !a.Private && !b.Private {
		return one + " (track " + a.ID + ") and track " + b.ID + " of the same name"
	}
	return one + " and " + other
}

// mayLieTogether returns, in order, the vessels that have a condition, and each pair of which one has lately stopped
// with no third close by.
func (s *scene) mayLieTogether() []int {
	const furthestM = fleet.AlongsideM + plane.LongestM/2 // so that any three are within lonelyM of each other
	stopped := s.concerned[mayMeet]
	places := gather(len(stopped), func(found []int, k int) []int {
		if company := s.stoppedNear(s.position(stopped[k]), furthestM, 3); len(company) == 2 {
			return append(found, company...)
		}
		return found
	})
	for k := range s.conditions.All {
		if about := &s.conditions.All[k].Subject; about.Kind == api.AlertRendezvous {
			if i, shown := s.Place(about.Tracks[0]); shown {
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
	t := &s.Tracks[i]
	return s.Glances[i].Speed < plane.StoppedMps && !s.isDoubtful(i) && !plane.HasStatus(t, plane.StatusMoored) && !plane.ComesAlongside(t)
}

// haveArrived reports whether one of two vessels has only just come, as it must have when they are first found together.
func (s *scene) haveArrived(i, j int) bool {
	return s.Vessels[i].HasJustCome(s.TimeMs) || s.Vessels[j].HasJustCome(s.TimeMs)
}
