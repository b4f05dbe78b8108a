package conditions

import (
	"cmp"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
)

// A beacon repeats itself, so it is news only this often.
const beaconNewsMs = 60_000

// cancellations are what a condition remembers of the cancellations that sound sites have heard. Memories share the list, so it is only
// ever replaced.
type cancellations struct {
	Heard  []calls.Transmission `json:"heard,omitempty"`    // the newest, by which their late copies are known
	CameMs int64                `json:"unfit_ms,omitempty"` // when the last came
}

// Note reports whether a call is a sound site's cancellation, and no copy of an earlier one.
func (c *cancellations) Note(call calls.Call) (isNew bool) {
	const most = 16
	if call.Kind != api.CancelCall || call.Quarantined || slices.ContainsFunc(c.Heard, call.Transmission().Is) {
		return false
	}
	c.Heard = append(slices.Clip(c.Heard[max(0, len(c.Heard)+1-most):]), call.Transmission())
	return true
}

// HasCancellation reports whether a cancellation has come within the time that a call lasts.
func (c *Condition) HasCancellation(nowMs int64) bool {
	return c.Cancellations.CameMs != 0 && nowMs-c.Cancellations.CameMs <= calls.CallLastsMs
}

// DateCancellation notes that a cancellation has come now.
func (c *Condition) DateCancellation(nowMs int64) {
	c.Cancellations.CameMs, c.CeasedMs[calls.Gravity(api.CancelCall)] = nowMs, nowMs
}

// isRenewedBy reports whether a message for help may be a new call, though it only repeats a standing one.
func (c *Condition) isRenewedBy(call calls.Call, nowMs int64) bool {
	if !call.IsMessage() || call.Kind == api.CancelCall || call.Quarantined || !c.HasCancellation(nowMs) {
		return false
	}
	return call.Kind != api.BeaconCall || c.Alert == nil || c.Alert.RaisedMs <= c.Cancellations.CameMs || nowMs-c.Alert.RaisedMs >= beaconNewsMs
}

// Locate takes what a call tells of who and where its caller is.
func (c *Condition) Locate(call calls.Call) {
	best := calls.BetterFix(calls.Call{Caller: c.Caller, TimeMs: c.FixMs}, call)
	c.Caller.Lat, c.Caller.Lon, c.Caller.Unlocated, c.FixMs = best.Lat, best.Lon, best.Unlocated, best.TimeMs
	if c.Caller.MMSI = cmp.Or(call.MMSI, c.Caller.MMSI); call.Label != "" {
		c.Caller.Site, c.Caller.Label = call.Site, call.Label
	}
}

// IsNamelessCallerOf goes by the words too. Nothing else tells two callers apart, least of all when both are marked at a site.
func (c *Condition) IsNamelessCallerOf(call calls.Call) bool {
	alike := len(c.Calls) == 0 && call.Kind == "" ||
		slices.ContainsFunc(c.Calls, func(s calls.StandingCall) bool { return s.Says(call) || s.Kind == "" && call.Kind == "" })
	return alike && c.Caller.Unlocated == call.Unlocated && c.Caller.At().DistanceM(call.At()) <= calls.OneNamelessCallerM
}

// foldPlace, and then a site's id, is the place of that site's emergency. Its condition holds the calls raised from AfterMs to FixMs.
const foldPlace = "\x00calls of "

// FoldFor returns the subject of the one alert into which a site's flood of calls is folded.
func FoldFor(site string) Subject { return Subject{Kind: api.AlertDistress, Place: foldPlace + site} }

// IsFold reports whether a condition is that of a FoldFor.
func (c *Condition) IsFold() bool { return strings.HasPrefix(c.Subject.Place, foldPlace) }

// IsCallers reports whether a condition is the distress of one caller, and no overflow, fold or safety text.
func (c *Condition) IsCallers() bool {
	return c.Subject.Kind == api.AlertDistress && c.Subject.Place != Overflow && !c.IsFold() && !c.IsSafetyText()
}

// Fold takes a call's alert into the fold of its site.
func (c *Conditions) Fold(call *api.Alert) {
	about, fromMs := FoldFor(call.Witness), call.RaisedMs
	if holds := call.AtLatest().Holds; holds != (api.Period{}) { // its acknowledgement was undone
		fromMs = holds.FromMs
	}
	if !c.Begun(about) {
		c.Add(Condition{Subject: about, SinceMs: c.TimeMs, Site: call.Witness, Caller: calls.Caller{Lat: call.Lat, Lon: call.Lon}, AfterMs: fromMs})
	}
	fold := &c.All[c.Places[about]]
	fold.AfterMs, fold.FixMs = min(fold.AfterMs, fromMs), c.TimeMs
}

// TextPlace begins the place of a safety text's alert, before an MMSI and its words. Its condition's FixMs is when they last came.
const TextPlace = "\x00text of "

// IsSafetyText reports whether a condition's place begins with TextPlace.
func (c *Condition) IsSafetyText() bool { return strings.HasPrefix(c.Subject.Place, TextPlace) }

// AwaitRepeat keeps a text's alert open for as long as a call's, so that its repeats raise no other.
func (c *Condition) AwaitRepeat(nowMs int64) {
	if nowMs-c.FixMs <= calls.CallLastsMs-calls.DistressEndsAfterMs {
		c.HeldMs = nowMs
	}
}

// ceasings has, by gravity, when a call of each kind last lapsed. For a cancellation it has when one came.
type ceasings [len(calls.KindsOfCall)]int64

// Take adds a call to a condition's set. A quarantined site's cancellation never stands beside what a sound site has heard.
func (c *Condition) Take(call calls.Call, nowMs int64) {
	if doubted := c.Calls.AreQuarantined(); doubted && !call.Quarantined {
		c.Calls = slices.DeleteFunc(slices.Clone(c.Calls), calls.StandingCall.IsDoubtedCancellation)
	} else if !doubted && len(c.Calls) > 0 && call.IsDoubtedCancellation() {
		return
	}
	renewed, cancelled := c.isRenewedBy(call, nowMs), c.Cancellations.Note(call)
	if renewed {
		c.CeasedMs[calls.Gravity(api.CancelCall)] = nowMs
	} else if cancelled {
		c.DateCancellation(nowMs)
	}
	c.Calls = c.Calls.With(call, nowMs)
	for i := range c.Calls {
		s := &c.Calls[i]
		s.Untold = s.Untold && !c.mayHaveHad(s.Call, nowMs) || cancelled && s.IsMessage()
		if (renewed || cancelled) && s.Kind != "" && s.Says(call) {
			s.Untold = true
			s.RenewBy(call)
		}
	}
}

// DropLapsed leaves a condition the calls that still stand. Without the caller's track, a status may only have passed out of hearing.
func (c *Condition) DropLapsed(nowMs int64) {
	standing, tracked := c.Calls.At(nowMs, c.HeldMs), c.Alert != nil && len(c.Alert.AtLatest().Tracks) > 0
	for _, s := range c.Calls {
		if (tracked || s.Kind != "") && s.Kind != api.CancelCall && s.HasLapsed(nowMs, c.HeldMs) {
			c.CeasedMs[calls.Gravity(s.ImpliedKind())] = nowMs
		}
	}
	c.Calls = standing
}

// DateNews notes what a condition's new calls come after, so that no list takes their alert for a copy of one from before.
func (c *Condition) DateNews() {
	for _, s := range c.Calls {
		if s.IsNew() {
			c.AfterMs = max(c.AfterMs, c.CeasedMs[calls.Gravity(api.CancelCall)], c.CeasedMs[calls.Gravity(s.ImpliedKind())])
		}
	}
}

// mayHaveHad reports whether a call is a status that an earlier release would not have kept beside a graver call, and that cannot have lapsed since.
func (c *Condition) mayHaveHad(call calls.Call, nowMs int64) bool {
	return c.AdoptedMs != 0 && nowMs-c.AdoptedMs <= calls.DistressEndsAfterMs &&
		call.Kind == "" && c.Alert != nil && calls.Gravity(call.ImpliedKind()) < calls.Gravity(c.Alert.Caller.Kind)
}

// AdoptCalls gives a set to a condition that an earlier release stored.
func (c *Condition) AdoptCalls(nowMs int64) {
	if c.FixMs != 0 || c.Alert == nil || c.Alert.Caller == nil {
		return
	}
	c.FixMs, c.AdoptedMs = cmp.Or(c.Message.TimeMs, c.HeldMs), nowMs
	statuses := map[string]uint8{api.AdriftCall: plane.StatusNotUnderCommand, api.AgroundCall: plane.StatusAground, api.BeaconCall: plane.StatusBeaconActive}
	cause := calls.Call{Caller: c.Caller, TimeMs: c.Alert.RaisedMs, Kind: c.Alert.Caller.Kind, Text: c.Alert.Caller.Text}
	if status, isStatus := statuses[cause.Kind]; isStatus {
		c.Calls = c.Calls.With(calls.Call{Caller: c.Caller, TimeMs: c.HeldMs, Status: api.Some(status)}, c.HeldMs)
	} else if cause.Unlocated = true; !cause.Says(c.Message) { // the position that it stated was not kept
		c.Calls = c.Calls.With(cause, cmp.Or(c.MessageMs, c.HeldMs))
	}
	if c.Message.Kind != "" {
		c.Message.Unlocated = c.Message.Unlocated || len(c.Alert.AtLatest().Tracks) > 0 // likewise: this is its track's
		c.Calls = c.Calls.With(c.Message, c.MessageMs)
	}
	c.Calls, c.Message, c.MessageMs = c.Calls.Told(), calls.Call{}, 0
}
