package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector/border"
)

// Mail is kept for half a minute, and a call stands for ten. A sector that has missed a cancellation would take the next call for a
// repeat. So a sector's notices go on telling of the calls that it has accepted, a few in each.

// Of each site, so many of the newest calls are kept. A notice has remindersAtOnce of them all.
const remindersOfSite, remindersAtOnce = 256, 8

// reminders are oldest first. Snapshots share the list, so it is only ever replaced.
type reminders []border.Reminder

// with adds some calls of one site, which count from a time.
func (all reminders) with(calls []alerts.Call, fromMs int64) reminders {
	if len(calls) == 0 {
		return all
	}
	all = all.standingAt(fromMs)
	for _, call := range calls {
		all = append(all, border.Reminder{Call: call, FromMs: fromMs})
	}
	excess := -remindersOfSite
	for i := range all {
		if all[i].Site == calls[0].Site {
			excess++
		}
	}
	return slices.DeleteFunc(all, func(r border.Reminder) bool {
		if r.Site != calls[0].Site {
			return false
		}
		excess--
		return excess >= 0
	})
}

func (all reminders) standingAt(timeMs int64) reminders {
	return slices.DeleteFunc(slices.Clone(all), func(r border.Reminder) bool { return timeMs-r.FromMs > alerts.CallLastsMs })
}

// inTurn returns up to so many of a list, and for the next turn those that follow.
func inTurn[T any](list []T, most int, turn int64) []T {
	if len(list) == 0 {
		return nil
	}
	first := most * int(turn%int64((len(list)+most-1)/most))
	return list[first:min(first+most, len(list))]
}

// remind keeps calls that the sector has accepted, if it has others to tell.
func (s *Sector) remind(calls []alerts.Call, fromMs int64) {
	if len(s.layout.Sectors) > 1 {
		s.watch.Reminders = s.watch.Reminders.with(slices.DeleteFunc(calls, func(c alerts.Call) bool { return c.Kind == api.SafetyText }), fromMs)
	}
}

// readReminders takes the calls whose letters have not come.
func (s *Sector) readReminders(notice border.Notice) {
	for _, r := range notice.Reminders {
		if r.Mailed = true; !slices.Contains(s.watch.CallsTaken, identityOf(r.Call)) {
			s.keepCalls([]alerts.Call{r.Call}, r.FromMs)
		}
	}
}
