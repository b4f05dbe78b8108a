package detect

import (
	"cmp"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

// A message without a position comes from within its site's reach, as a rule. So it is not given to a caller with its MMSI who is
// beyond that: the two may be namesakes. A radio can carry further, and one caller then has two alerts.

// reachM is how far a caller may be from where it is marked.
func (d *distress) reachM(caller calls.Caller) float64 {
	if !caller.Unlocated {
		return 0
	}
	if place, known := d.sensors.Places[caller.Site]; known {
		return max(calls.RadioM, d.sensors.Sites[place].RangeM)
	}
	return calls.RadioM
}

// canHear reports whether a place is within a known site's reach.
func (d *distress) canHear(site string, at plane.Point) bool {
	place, known := d.sensors.Places[site]
	if !known {
		return false
	}
	s := &d.sensors.Sites[place]
	return !s.HasMast() || at.DistanceM(plane.Point{Lat: s.Lat, Lon: s.Lon}) <= max(calls.RadioM, s.RangeM)
}

// isOutOfEarshot reports whether a signal cannot have come from where any of a caller's did, as one of the two has no position.
// It does not go by tracks, so that every sector tells the same callers apart.
func (d *distress) isOutOfEarshot(c *conditions.Condition, call calls.Call) bool {
	mayBeWith := func(s calls.StandingCall) bool {
		reachM := d.reachM(s.Caller) + d.reachM(call.Caller)
		heardTogether := s.Unlocated && call.Unlocated && s.Says(call) && s.Transmission().Is(call.Transmission())
		return s.IsSignal() && (reachM == 0 || s.At().DistanceM(call.At()) <= reachM || heardTogether || s.CameFrom(call.Site))
	}
	return call.IsSignal() && slices.ContainsFunc(c.Calls, calls.StandingCall.IsSignal) && !slices.ContainsFunc(c.Calls, mayBeWith)
}

// isAnothersTrack reports whether a track is far from a message's site, and the callers who may be on it are all out of earshot.
func (d *distress) isAnothersTrack(i int, call calls.Call) (taken bool) {
	for _, place := range calls.Newest(d.byNumber[call.MMSI]) {
		if c := &d.conditions.All[place]; !c.Caller.Unlocated {
			if taken = d.isOutOfEarshot(c, call); !taken {
				break
			}
		}
	}
	return taken && !d.bearsOut(call, d.position(i))
}

// partedAfterMs is when the newest caller began that is out of a call's earshot. No list must take the call for a copy of that one's.
func (d *distress) partedAfterMs(call calls.Call) (afterMs int64) {
	for _, place := range calls.Newest(d.byNumber[call.MMSI]) {
		if c := &d.conditions.All[place]; call.MMSI != 0 && d.isOutOfEarshot(c, call) {
			afterMs = max(afterMs, c.SinceMs, cmp.Or(c.Alert, new(api.Alert)).RaisedMs)
		}
	}
	return afterMs
}

// namesakeWords says where a caller without a position is, if its radio has carried further than is taken for granted.
func (d *distress) namesakeWords(c *conditions.Condition) string {
	for _, place := range calls.Newest(d.byNumber[c.Caller.MMSI]) {
		if other := &d.conditions.All[place]; c.Caller.MMSI != 0 && !other.Caller.Unlocated && !other.Calls.AreQuarantined() {
			return fmt.Sprintf(" It may be the caller with the same MMSI near %.2f, %.2f.", other.Caller.Lat, other.Caller.Lon)
		}
	}
	return ""
}

// shareCancellation tells a caller's namesakes of its cancellation, since any of them may be that caller after all.
// A repeat goes only to those that may have sent it, or each would make their next call news.
func (d *distress) shareCancellation(c *conditions.Condition, call calls.Call, repeated bool) {
	if call.Kind != api.CancelCall || call.MMSI == 0 {
		return
	}
	mayBeFrom := func(other *conditions.Condition) bool {
		return c.Caller.Unlocated || other.Caller.Unlocated || d.isNear(other, calls.Call{Caller: c.Caller, TimeMs: c.FixMs, Kind: call.Kind}) ||
			call.Unlocated && d.bearsOut(call, other.Caller.At()) ||
			slices.ContainsFunc(other.Calls, func(s calls.StandingCall) bool { return s.CameFrom(call.Site) })
	}
	for _, place := range calls.Newest(d.byNumber[call.MMSI]) {
		if other := &d.conditions.All[place]; other != c && other.Cancellations.Note(call) && (!repeated || mayBeFrom(other)) {
			other.DateCancellation(d.TimeMs)
		}
	}
}
