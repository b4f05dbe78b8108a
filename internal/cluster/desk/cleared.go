package desk

import (
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// An acknowledgement may miss a call's copy in another sector, which can be raised later. Once the acknowledged alert has ended,
// its sector no longer lists it, and the copy would come back alone. So the sectors are asked for what they have cleared.

// The most urgent callers are asked about, and each one's newest alerts. To miss one only lists a copy.
const mostCallersAsked, mostClearedEach = 256, 16

// withoutCleared takes folded, outstanding alerts. It marks the copies of cleared ones as acknowledged, and drops those that have ended.
func (d *Desk) withoutCleared(r *http.Request, sectors []int, q question, all []api.Alert) []api.Alert {
	q.Topic, q.FromMs = clearedCalls, alerts.Now
	var waiting []api.Alert
	slices.SortFunc(all, byUrgency)
	for _, a := range all {
		if a.Caller != nil && a.Acknowledged == nil && len(waiting) < mostCallersAsked {
			waiting, q.Callers, q.FromMs = append(waiting, a), append(q.Callers, a.Caller.MMSI), min(q.FromMs, a.RaisedMs-alerts.CallLastsMs)
		}
	}
	if len(waiting) == 0 || len(sectors) == 1 {
		return all
	}
	found, _ := d.askEach(r, sectors, q) // without an answer, the copy is listed
	signatures := map[string]*api.Signature{}
	for _, one := range alerts.Folded(append(waiting, survey{bySector: found}.alerts()...)) {
		for _, id := range append(one.Folded, one.ID) {
			signatures[id] = one.Acknowledged
		}
	}
	for i := range all {
		if all[i].Acknowledged == nil {
			all[i].Acknowledged = signatures[all[i].ID]
		}
	}
	return slices.DeleteFunc(all, func(a api.Alert) bool { return a.EndedMs != 0 && a.Acknowledged != nil })
}

func (o *outstanding) clearedOf(callers []uint32, fromMs int64) (cleared []api.Alert) {
	for _, mmsi := range slices.Compact(slices.Sorted(slices.Values(callers))) {
		ofCaller := o.cleared[mmsi]
		cleared = append(cleared, ofCaller[max(0, len(ofCaller)-mostClearedEach):]...)
	}
	return slices.DeleteFunc(cleared, func(a api.Alert) bool { return a.EndedMs < fromMs })
}
