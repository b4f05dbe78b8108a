package alerts

import (
	"cmp"
	"strings"

	"coastpic/api"
)

// No list has room for every call of a flood, and a call that nobody has acknowledged must not just vanish. So those for which there
// is no room are folded into one emergency for each site. It says when they were raised, so that history can list them,
// and it stays open until somebody acknowledges it.

// foldPlace, and then a site's id, is the place of that site's emergency. Its condition holds the calls raised from AfterMs to FixMs.
const foldPlace = "\x00calls of "

func foldFor(site string) subject { return subject{Kind: api.AlertDistress, Place: foldPlace + site} }

func (c *condition) isFold() bool { return strings.HasPrefix(c.Subject.Place, foldPlace) }

func (c *condition) isCallers() bool {
	return c.Subject.Kind == api.AlertDistress && c.Subject.Place != overflow && !c.isFold() && !c.isSafetyText()
}

// detectFolds folds the calls that the book has let go, and the open ones that can no longer be followed.
func detectFolds(s *scene) {
	c, excess := s.conditions, s.conditions.excessSurplus()
	for _, call := range s.unlisted {
		c.fold(call)
	}
	for _, place := range excess {
		c.fold(c.all[place].Alert)
	}
	for place := range c.all {
		if c.all[place].isFold() {
			s.showFold(&c.all[place])
		}
	}
	for _, place := range excess {
		one := &c.all[place]
		one.Alert = new(*one.Alert)
		one.Alert.FoldedInto = c.all[c.places[foldFor(one.Alert.Witness)]].Alert.ID
		one.HeldMs = c.timeMs - one.patienceMs() - 1
	}
}

func (c *conditions) fold(call *api.Alert) {
	about, fromMs := foldFor(call.Witness), call.RaisedMs
	if holds := call.AtLatest().Holds; holds != (api.Period{}) { // its acknowledgement was undone
		fromMs = holds.FromMs
	}
	if !c.begun(about) {
		c.add(condition{Subject: about, SinceMs: c.timeMs, Site: call.Witness, Caller: Caller{Lat: call.Lat, Lon: call.Lon}, AfterMs: fromMs})
	}
	fold := &c.all[c.places[about]]
	fold.AfterMs, fold.FixMs = min(fold.AfterMs, fromMs), c.timeMs
}

// showFold raises a new alert if calls have been folded that whoever acknowledged the last cannot have seen.
func (s *scene) showFold(fold *condition) {
	const seenWithinMs = 3000
	if fold.Alert != nil {
		if signature := s.acknowledged()[fold.Alert.ID]; signature != nil {
			if signature.TimeMs >= fold.FixMs+seenWithinMs {
				return
			}
			s.conditions.renew(fold)
		}
	}
	s.conditions.hold(fold.Subject, fold.Site, 0, func() api.Alert {
		alert := reason(api.Emergency, "More calls for help have come from %s than can be listed. This alert holds some that nobody has acknowledged, "+
			"and any of them may be true. Read them before you acknowledge it.", cmp.Or(fold.Site, "several sites"))
		alert.Lat, alert.Lon, alert.Holds = fold.Caller.Lat, fold.Caller.Lon, api.Period{FromMs: fold.AfterMs, ToMs: fold.FixMs}
		return alert
	})
}
