package alerts

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
)

// Alerts is as the book's, but an open alert that an earlier release raised has its caller too.
func (m *Memory) Alerts(atMs int64) []api.Alert {
	return m.amended(atMs, func(listed, open *api.Alert) { listed.Caller = open.Caller })
}

// LatestAlerts is Alerts at Now, with how each open one stands.
func (m *Memory) LatestAlerts() []api.Alert {
	return m.amended(Now, func(listed, open *api.Alert) { listed.Caller, listed.Latest = open.Caller, open.Latest })
}

// MayDiffer reports whether an alert, or only a call's, that was open at a time has ever changed. Only that time's memory has how it then stood.
func (m *Memory) MayDiffer(atMs int64, onlyCalls bool) bool {
	differs := func(a *api.Alert) bool {
		return a != nil && a.RaisedMs < atMs && atMs < calls.EndOf(a) && (a.Caller != nil || !onlyCalls) && a.Latest != nil
	}
	return slices.ContainsFunc(m.Raised, differs) || slices.ContainsFunc(m.Conditions, func(c conditions.Condition) bool { return differs(c.Alert) })
}

func (m *Memory) amended(atMs int64, amend func(listed, open *api.Alert)) []api.Alert {
	open := map[string]*api.Alert{}
	for i := range m.Conditions {
		if alert := m.Conditions[i].Alert; alert != nil {
			open[alert.ID] = alert
		}
	}
	alerts := m.Book.Alerts(atMs)
	for i := range alerts {
		if alert := open[alerts[i].ID]; alert != nil {
			amend(&alerts[i], alert)
		}
	}
	return alerts
}

// A copy that is raised after its call was acknowledged has no acknowledgement of its own. Lists take the first copy's, which they
// cannot while its sector is down. So sectors tell each other of their acknowledged calls.

// AcknowledgedCalls returns the alerts of those that are open, or have lately ended.
func (m *Memory) AcknowledgedCalls() []api.Alert {
	isRecentCall := func(a *api.Alert) bool { return a.Caller != nil && calls.EndOf(a) > m.TimeMs-CallLastsMs }
	if !slices.ContainsFunc(m.Raised, isRecentCall) {
		return nil
	}
	standing := slices.DeleteFunc(m.LatestAlerts(), func(a api.Alert) bool { return a.Acknowledged == nil || !isRecentCall(&a) })
	for i := range standing { // it may have ended by the time that this is read
		standing[i].EndedMs = min(calls.EndOf(&standing[i]), m.TimeMs+1)
	}
	return slices.Clone(standing)
}

// covers brings the last step's up to date.
func (m *Memory) covers(before map[string]api.Signature, second Second) map[string]api.Signature {
	if len(second.Acknowledged) == 0 && (len(before) == 0 || len(second.Acts) == 0) {
		return before
	}
	covers, byCaller := map[string]api.Signature{}, map[uint32][]api.Alert{}
	for _, a := range m.LatestAlerts() {
		if cover, covered := before[a.ID]; covered {
			covers[a.ID] = cover
		}
		if a.Caller != nil {
			byCaller[a.Caller.MMSI] = append(byCaller[a.Caller.MMSI], a)
		}
	}
	for _, told := range second.Acknowledged {
		if told.Caller == nil || told.Acknowledged == nil { // a file of mail may have anything
			continue
		}
		cover := *told.Acknowledged
		cover.Via = told.ID
		for _, id := range calls.CopiesOf([]string{told.ID}, append([]api.Alert{told}, calls.Newest(byCaller[told.Caller.MMSI])...))[told.ID] {
			covers[id] = cover
		}
	}
	undone := map[string]bool{}
	for e := range m.InForce(Now, api.Undo) {
		undone[e.Undoes] = true
	}
	if maps.DeleteFunc(covers, func(_ string, cover api.Signature) bool { return undone[cover.Act] }); len(covers) == 0 {
		return nil
	}
	return covers
}
