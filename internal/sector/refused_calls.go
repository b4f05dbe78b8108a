package sector

import (
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
)

// A report that asks for help is a call, whatever its verdict. One that is refused changes no picture, but the watch hears it.

// CallsOfUnsound returns a call for each report that asks for help, and that Screen refuses. They are logged with the scan's own,
// as far as there is room, so those near the coast come first.
func CallsOfUnsound(bounds coast.Bounds, scan *api.Scan) []api.Call {
	// A provider's feed may have the whole world, in which hundreds of ships say "aground" at any time.
	const earshotM = 100_000
	var calls, far []api.Call
	for i := range scan.Tracks {
		r := &scan.Tracks[i]
		if !alerts.IsCall(r) || defect(bounds, r) == "" && defectOfFix(r, scan.TimeMs) == "" {
			continue
		}
		call := alerts.CallOfFix(r, scan.TimeMs)
		switch near := bounds.Widened(earshotM).Contains(r.Lat, r.Lon); {
		case !call.Located(), r.Malformed != "" && !near:
			call.Lat, call.Lon, call.PositionAgeMs = api.Optional[float64]{}, api.Optional[float64]{}, 0
		case call.Kind == api.AgroundCall && (!near || !bounds.Contains(r.Lat, r.Lon) && alerts.ReportedCall(scan, r).UnderWay):
			continue // under way, her status is set wrong: a call cannot say so, and would be an emergency
		case !near:
			far = append(far, call)
			continue
		}
		calls = append(calls, call)
	}
	calls = append(calls, far...)
	return calls[:min(len(calls), max(0, api.MaxCalls-len(scan.Calls)))]
}

// refusedAgainMs is how often a caller's refused reports are read. A backlog has one for every few seconds.
const refusedAgainMs = 10_000

// takeRefusedCalls takes the calls among a logged scan's reports that are not accepted, and that no step would read otherwise.
// They flag no track and are not mailed, since finals depend only on what is accepted. A step reads api.MaxCalls of a site's.
func (s *Sector) takeRefusedCalls(scan *api.Scan, judgements []Judgement) {
	if s.verdictsOnly || s.now.ClockMs < s.resumedMs {
		return
	}
	var refused []int
	for i, j := range judgements {
		if j != inTime && j != duplicated && alerts.IsCall(&scan.Tracks[i]) && s.isUnread(j, scan.TimeMs) {
			refused = append(refused, i)
		}
	}
	if len(refused) == 0 || s.JudgeCalls(scan.Site) != inTime {
		return
	}
	room := api.MaxCalls
	for i := range s.watch.Calls {
		if call := &s.watch.Calls[i]; call.Site == scan.Site && call.Kind != "" {
			room--
		}
	}
	var calls []alerts.Call
	for _, i := range refused[:min(len(refused), max(0, room))] {
		call := alerts.RefusedCall(scan, &scan.Tracks[i])
		call.Quarantined = judgements[i] == ofQuarantinedSite || s.standingOf(scan.Site) == Quarantined
		calls = append(calls, call)
	}
	s.keepNewCalls(calls, func(call alerts.Call) uint64 {
		return identityOf(alerts.Call{Caller: call.Voice(), Kind: call.Kind, Text: fmt.Sprint(call.Label, call.UnderWay), TimeMs: call.TimeMs / refusedAgainMs})
	})
}

// isUnread is false for a report that its site will send again, that a removed site sent, or that takeQuarantinedCalls takes.
func (s *Sector) isUnread(j Judgement, timeMs int64) bool {
	return !slices.Contains([]Judgement{ofMovedSite, ofRemovedSite}, j) && (j != ofQuarantinedSite || s.judgeTime(timeMs) != inTime)
}
