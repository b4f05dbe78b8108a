package alerts

import (
	"maps"
	"slices"

	"coastpic/api"
)

// A copy that is raised after its call was acknowledged has no acknowledgement of its own. Lists take the first copy's, which they
// cannot while its sector is down. So sectors tell each other of their acknowledged calls.

// AcknowledgedCalls returns the alerts of those that are open, or have lately ended.
func (m *Memory) AcknowledgedCalls() []api.Alert {
	isRecentCall := func(a *api.Alert) bool { return a.Caller != nil && endOf(a) > m.TimeMs-CallLastsMs }
	if !slices.ContainsFunc(m.Raised, isRecentCall) {
		return nil
	}
	calls := slices.DeleteFunc(m.LatestAlerts(), func(a api.Alert) bool { return a.Acknowledged == nil || !isRecentCall(&a) })
	for i := range calls { // it may have ended by the time that this is read
		calls[i].EndedMs = min(endOf(&calls[i]), m.TimeMs+1)
	}
	return slices.Clone(calls)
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
		for _, id := range CopiesOf([]string{told.ID}, append([]api.Alert{told}, newest(byCaller[told.Caller.MMSI])...))[told.ID] {
			covers[id] = cover
		}
	}
	undone := map[string]bool{}
	for e := range m.inForce(Now, api.Undo) {
		undone[e.Undoes] = true
	}
	if maps.DeleteFunc(covers, func(_ string, cover api.Signature) bool { return undone[cover.Act] }); len(covers) == 0 {
		return nil
	}
	return covers
}
