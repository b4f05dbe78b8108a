package detect

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
)

// No list has room for every call of a flood, and a call that nobody has acknowledged must not just vanish. So those for which there
// is no room are folded into one emergency for each site. It says when they were raised, so that history can list them,
// and it stays open until somebody acknowledges it.

// detectFolds folds the calls that the book has let go, and the open ones that can no longer be followed.
func detectFolds(s *scene) {
	c, excess := s.conditions, s.conditions.ExcessSurplus()
	for _, call := range s.unlisted {
		c.Fold(call)
	}
	for _, place := range excess {
		c.Fold(c.All[place].Alert)
	}
	for place := range c.All {
		if c.All[place].IsFold() {
			s.showFold(&c.All[place])
		}
	}
	for _, place := range excess {
		one := &c.All[place]
		one.Alert = new(*one.Alert)
		one.Alert.FoldedInto = c.All[c.Places[conditions.FoldFor(one.Alert.Witness)]].Alert.ID
		one.HeldMs = c.TimeMs - one.PatienceMs() - 1
	}
}

// showFold raises a new alert if calls have been folded that whoever acknowledged the last cannot have seen.
func (s *scene) showFold(fold *conditions.Condition) {
	const seenWithinMs = 3000
	if fold.Alert != nil {
		if signature := s.acknowledged()[fold.Alert.ID]; signature != nil {
			if signature.TimeMs >= fold.FixMs+seenWithinMs {
				return
			}
			s.conditions.Renew(fold)
		}
	}
	s.conditions.Hold(fold.Subject, fold.Site, 0, func() api.Alert {
		alert := reason(api.Emergency, "More calls for help have come from %s than can be listed. This alert holds some that nobody has acknowledged, "+
			"and any of them may be true. Read them before you acknowledge it.", cmp.Or(fold.Site, "several sites"))
		alert.Lat, alert.Lon, alert.Holds = fold.Caller.Lat, fold.Caller.Lon, api.Period{FromMs: fold.AfterMs, ToMs: fold.FixMs}
		return alert
	})
}
