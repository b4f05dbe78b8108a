package detect

import (
	"math"
	"strconv"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
)

// verdict is all that can be said of a pass without changing anything.
type verdict struct {
	encounter
	alarming bool
	carried  [2]bool // each moves with a crowd
	proofMs  int64
	pair     conditions.Subject
	place    int // of the pair's condition, if it has one
	// These are of its alert, if it will surely be asked for that.
	reason string
	shown  []string
}

// judge fills in a verdict, and reports whether it could come to anything.
func (s *scene) judge(v *verdict, i, j int, l limits) bool {
	a, b, alerted := &s.Tracks[i], &s.Tracks[j], s.areAlerted(i, j)
	doubtful := s.isDoubtful(i) || s.isDoubtful(j)
	if doubtful && !alerted {
		return false
	}
	e := s.encounterOf(i, j)
	if !alerted && s.isSurelyWide(&e, l) {
		return false
	}
	chance := s.foresee(&e, l)
	if chance < keptChance && e.way.Length() > togetherM+e.reachM(e.along) {
		return false
	}
	alarming := chance >= e.leastChance(a, b, l) && !doubtful && !s.isRoutine(&e, l)
	pair := conditions.Between(api.AlertCollision, a.ID, b.ID)
	if !alarming && !alerted || isNeighbours(s.Fleet, pair) {
		return false
	}
	*v = verdict{encounter: e, alarming: alarming, carried: [2]bool{s.isCarried(i), s.isCarried(j)}, proofMs: s.proofMs(&e, l), pair: pair}
	if v.place, _ = s.conditions.PlaceOf(pair); alerted {
		alert := s.describe(e)
		v.reason, v.shown = alert.Reason, alert.Tracks
	}
	return true
}

// checkPass reports whether a pass has a condition of its own.
func (s *scene) checkPass(v *verdict, l limits) bool {
	about := v.pair
	s.conditions.Likely = v.place
	switch raised := s.conditions.Raised(about); {
	case !v.alarming && !raised:
		return false
	case !v.alarming:
	case v.carried[0] && v.carried[1]:
		s.crowdOf[v.i].note(v.encounter)
		return false
	case raised:
	case v.carried[0]:
		about = conditions.Subject{Kind: api.AlertCollision, Tracks: [2]string{s.Tracks[v.j].ID}, Place: s.crowdOf[v.i].name}
	case v.carried[1]:
		about = conditions.Subject{Kind: api.AlertCollision, Tracks: [2]string{s.Tracks[v.i].ID}, Place: s.crowdOf[v.j].name}
	}
	// To worsen, it must be well past the threshold, so that a pass which wavers about that raises one alert. It need not
	// have no gap at all: two small hulls are narrower than their tracks' errors, and would collide without ever showing that.
	if v.alarming && v.gapM <= touchingM/2 {
		s.conditions.Worsen(about, v.rank(), v.worseProofMs(l))
	} else {
		s.conditions.Ease(about)
	}
	s.hold(about, v.proofMs, s.position(v.i), func() api.Alert {
		if v.reason == "" {
			return s.describe(v.encounter)
		}
		return api.Alert{Rank: v.rank(), Reason: v.reason, Tracks: v.shown}
	})
	return true
}

// describe joins its words by hand, since a crowded strait asks it for thousands in each second.
func (s *scene) describe(e encounter) api.Alert {
	whole := func(x float64) string { return strconv.Itoa(int(math.RoundToEven(x))) }
	both, alert := nameBoth(s.Vessels[e.i], s.Vessels[e.j]), api.Alert{Rank: e.rank(), Tracks: make([]string, 0, 2)}
	switch {
	case e.foreseen && e.rank() == api.Warning:
		alert.Reason = both + " are on course to collide in " + whole(e.inS) + " s, closing at " + whole(e.closingMps/knotMps) + " knots."
	case e.foreseen:
		alert.Reason = both + " will pass with about " + whole(e.gapM) + " m between their hulls in " + whole(e.inS) +
			" s, closing at " + whole(e.closingMps/knotMps) + " knots."
	case e.apartM(0) <= touchingM/2:
		alert.Reason = both + " are hull to hull, and may have touched."
	default:
		alert.Reason = both + " are " + whole(e.apartM(0)) + " m apart, and no longer on course to collide."
	}
	for _, i := range [...]int{e.i, e.j} {
		if !s.Vessels[i].Private {
			alert.Tracks = append(alert.Tracks, s.Tracks[i].ID)
		}
	}
	return alert
}
