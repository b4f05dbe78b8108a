package desk

import (
	"maps"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// Whether a call is outstanding follows from all its caller's alerts. A sector's list lacks those that are cleared, or beyond its
// limit or its box, and a copy that is raised after the acknowledgement has none of its own. So the sectors are asked for the rest.

// callersAtOnce fit in the address of one question.
const callersAtOnce = 256

// mostOfACaller bounds the unacknowledged alerts that one caller's flood adds to an answer.
const mostOfACaller = 64

// withCopies returns a survey's outstanding alerts, and the other alerts of their callers. If a sector does not give those, a copy is listed.
func (d *Desk) withCopies(r *http.Request, s *survey, atMs int64) []api.Alert {
	all, sectors := s.alerts(), s.having(hasAnswered)
	q := question{Topic: callersAlerts, FromMs: alerts.Now, AtMs: atMs}
	var callers []uint32
	for _, a := range all {
		if a.Caller != nil && len(sectors) > 1 {
			callers, q.FromMs = append(callers, a.Caller.MMSI), min(q.FromMs, a.RaisedMs-alerts.CallLastsMs)
		}
	}
	slices.Sort(callers)
	for q.Callers = range slices.Chunk(slices.Compact(callers), callersAtOnce) {
		found, problems := d.askEach(r, sectors, q)
		s.copies = append(s.copies, found...)
		if all = append(all, survey{bySector: found}.alerts()...); slices.ContainsFunc(problems, func(err error) bool { return err != nil }) {
			break
		}
	}
	return onceEach(all)
}

// gatherOutstanding returns the outstanding alerts, folded. Copies of cleared calls take no room within the limit.
func (d *Desk) gatherOutstanding(w http.ResponseWriter, r *http.Request, q question) (s survey, all []api.Alert, ok bool) {
	for asked := q; ; {
		if s, ok = d.gather(w, r, asked); !ok {
			return s, nil, false
		}
		listed, cleared := map[string]bool{}, 0
		for _, a := range s.alerts() {
			listed[a.ID] = true
		}
		whole := len(s.having(func(f findings) bool { return f.Total > len(f.Alerts) })) == 0
		all = slices.DeleteFunc(alerts.Folded(s.covered(d.withCopies(r, &s, q.AtMs))), func(a api.Alert) bool {
			isListed := listed[a.ID] || slices.ContainsFunc(a.Folded, func(id string) bool { return listed[id] })
			if isListed && isCleared(a) {
				cleared += 1 + len(a.Folded)
			}
			justRaised := whole && q.coversAlert(&a) // it may have ended one that is listed
			return isCleared(a) || !isListed && !justRaised
		})
		if whole || q.Limit+cleared <= asked.Limit {
			return s, all, true
		}
		asked.Limit = q.Limit + 2*cleared
	}
}

// covered gives copies the acknowledgements that their sectors were told of by one which does not answer now.
func (s survey) covered(all []api.Alert) []api.Alert {
	if s.problem == nil {
		return all
	}
	covers, present := map[string]api.Signature{}, map[string]bool{}
	for _, found := range s.bySector {
		maps.Copy(covers, found.Covers)
	}
	for i := range all {
		present[all[i].ID] = true
	}
	for i := range all {
		if cover, covered := covers[all[i].ID]; covered && !present[cover.Via] && all[i].Acknowledged == nil {
			all[i].Acknowledged = &cover
		}
	}
	return all
}

// isCleared reports whether an alert needs no row of its own.
func isCleared(a api.Alert) bool {
	return a.EndedMs != 0 && a.Acknowledged != nil || a.FoldedInto != ""
}

func (o *outstanding) ofCallers(callers []uint32, fromMs int64) (all []api.Alert) {
	for _, mmsi := range slices.Compact(slices.Sorted(slices.Values(callers))) {
		for _, a := range o.byCaller[mmsi] {
			if a.EndedMs == 0 || a.EndedMs >= fromMs {
				all = append(all, *a)
			}
		}
	}
	return all
}
