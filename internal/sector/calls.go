package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// Every accepted call for help goes to a watch, whatever the fusion makes of it. It is raised by the sector in whose waters
// it lies, so that one call gives one alert. But mail may be lost. So a sector that is sent a call returns it, and
// the sector that accepted the call raises it itself unless that receipt comes in time.
//
// The first version returned no calls. So those that it left in the log wait instead for the neighbour to say, after the upgrade,
// that their callers have alerts. That takes longer, since the sectors do not start at once.

const receiptWithinMs, alertedWithinMs = 1500, 10_000

// pendingCall is a call that no step has read.
type pendingCall struct {
	alerts.Call
	DueMs int64 `json:"due_ms"` // the first second whose step reads it; 0 if one has, and failed
	// Unreturnable means that the first version accepted it, in a neighbour's waters.
	Unreturnable bool `json:"unreturnable,omitempty"`
}

// callsIn returns the calls among some of a scan's reports.
func callsIn(scan *api.Scan, reports []keyed) (calls []api.Report) {
	for _, k := range reports {
		if r := &scan.Tracks[k.place]; alerts.IsCall(r) {
			calls = append(calls, *r)
		}
	}
	return calls
}

// takeCalls keeps some calls of one scan for the watch.
func (s *Sector) takeCalls(scan *api.Scan, calls []api.Report) {
	if len(calls) == 0 || s.FinalsOnly || s.now.ClockMs < s.resumedMs {
		return
	}
	pending := slices.Clip(s.watch.Calls)
	for i := range calls {
		call := pendingCall{Call: callOf(scan, &calls[i]), DueMs: scan.TimeMs}
		switch {
		case s.side.Holds(call.Lat, call.Lon):
		case s.now.ClockMs < s.returnsFromMs:
			call.DueMs, call.Unreturnable = s.returnsFromMs+alertedWithinMs, true
		default:
			call.DueMs = max(call.DueMs, s.now.ClockMs+receiptWithinMs)
		}
		pending = append(pending, call)
	}
	s.watch.Calls = pending
}

// takeCallsAgain is for a timely scan whose second is final, which only a sector that has taken over can meet. The old rules have
// raised its calls, but after their handover. It goes by no ledger, since replays differ in how much of that they have.
func (s *Sector) takeCallsAgain(scan *api.Scan, wanted func(*api.Report) bool) {
	if s.now.ClockMs < s.resumedMs {
		return
	}
	if calls := partOf(scan, func(_ int, r *api.Report) bool { return alerts.IsCall(r) && wanted(r) }); calls != nil {
		s.takeCalls(scan, calls.Tracks)
	}
}

func callOf(scan *api.Scan, r *api.Report) alerts.Call {
	return alerts.Call{Caller: alerts.Caller{MMSI: r.MMSI, Site: scan.Site, Label: r.Label, Lat: r.Lat, Lon: r.Lon}, Status: r.Status, TimeMs: scan.TimeMs}
}

// takeMailedCalls takes and returns those among a letter's new reports that lie in the sector's waters.
func (s *Sector) takeMailedCalls(letter Letter, fresh []keyed) {
	scan := letter.Scan
	calls := slices.DeleteFunc(callsIn(scan, fresh), func(r api.Report) bool { return !s.side.Holds(r.Lat, r.Lon) })
	if len(calls) == 0 {
		return
	}
	s.takeCalls(scan, calls)
	receipt := &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: calls}
	s.post.letters = append(s.post.letters, Letter{Number: s.now.number(), Site: letter.Site, Scan: receipt, Returned: true})
}

// dropReturnedCalls leaves some calls to the neighbour that has returned them.
func (s *Sector) dropReturnedCalls(receipt *api.Scan) {
	if s.now.ClockMs < s.resumedMs {
		return
	}
	returned := make(map[alerts.Call]bool, len(receipt.Tracks))
	for i := range receipt.Tracks {
		returned[callOf(receipt, &receipt.Tracks[i])] = true
	}
	s.watch.dropCalls(func(c pendingCall) bool { return c.DueMs != 0 && returned[c.Call] && !s.side.Holds(c.Lat, c.Lon) })
}

// dropAlertedCalls leaves the calls that could not be returned to the neighbour that has open alerts for their callers.
func (s *Sector) dropAlertedCalls(alerted []alerts.Caller) {
	s.watch.dropCalls(func(c pendingCall) bool { return c.Unreturnable && slices.ContainsFunc(alerted, c.IsSameAs) })
}

func (o *orders) dropCalls(drop func(pendingCall) bool) {
	o.Calls = slices.DeleteFunc(slices.Clone(o.Calls), drop)
}
