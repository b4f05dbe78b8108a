package alerts

import (
	"slices"

	"coastpic/api"
)

const (
	// overdueMs without a measurement raises the alert. It ends when the vessel returns, or after searchMs.
	overdueMs, searchMs = 40_000, 600_000
	// followedMs is how long a vessel must have been followed to be missed.
	followedMs = 30_000
)

// detectLosses finds vessels that are no longer measured, though sensors that held them well still work.
func detectLosses(s *scene) {
	for i := range s.vessels {
		s.checkLoss(&s.vessels[i]) // a receiver may reckon on for minutes
	}
	for _, l := range slices.Backward(s.lost) {
		if s.timeMs-l.LostMs > searchMs {
			break
		}
		if l.ReturnedAs == "" {
			s.checkLoss(&l.Vessel)
		}
	}
}

func (s *scene) checkLoss(v *vessel) {
	unseenMs := s.timeMs - v.SeenMs
	if unseenMs < overdueMs || unseenMs > searchMs {
		return
	}
	loss := about(api.AlertLost, v.ID)
	if !s.conditions.raised(loss) {
		const chanceMs = 10_000 // after this the place where it vanished says little
		if unseenMs > overdueMs+chanceMs || !s.isMissed(v) {
			return
		}
	}
	s.hold(loss, positionOf(&v.Fix), func() api.Alert {
		return reason(api.Warning, "%s was last measured %d s ago, well within the range of %s, which still works.",
			v.name(), unseenMs/1000, s.sensors.sites[v.Sighted.Site].ID)
	})
}

// isMissed reports whether a vessel's absence has no everyday cause. One sensor alone loses
// vessels all the time, to shadows and to chance, so two must have lost it together.
func (s *scene) isMissed(v *vessel) bool {
	lately := func(ms int64) bool { return v.SeenMs-ms <= 2*currentMs }
	switch {
	case v.SeenMs-v.BornMs < followedMs, !lately(v.Sighted.TimeMs), !s.sensors.wouldStillHold(v.Sighted):
		return false
	case v.Dark && !lately(v.CorroboratedMs):
		return false
	case !v.Dark && (!s.sensors.wouldStillHold(v.Heard) || !lately(v.UnderWayMs)):
		return false
	}
	return !s.hasStandIn(v)
}

// hasStandIn reports whether another track is where the vessel should be, and moves as it did.
// The vessel was then a second track of that one, or is hidden in its echo.
func (s *scene) hasStandIn(v *vessel) bool {
	const radiusM = 300
	missing := lost{Vessel: *v}
	for j := range s.grid.near(missing.expected(s.timeMs), radiusM) {
		if s.tracks[j].ID != v.ID && missing.fits(&s.tracks[j].State, s.timeMs) {
			return true
		}
	}
	return false
}
