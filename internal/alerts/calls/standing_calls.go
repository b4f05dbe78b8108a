package calls

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
)

// Calls come repeated, out of order and by several routes. So a caller's alert follows from the set of all that it has lately said.
// A repeat is merged by the time at which it was heard, and no call takes the place of one that says something else.

// DistressEndsAfterMs is how long a call must be absent for its alert to end.
const DistressEndsAfterMs int64 = 60_000

// CallLastsMs is how long one of a scan's calls stands. A radio repeats one every four minutes or so, and one repeat may be lost.
const CallLastsMs = 600_000

// StandingCall is all the repeats of one message or status.
type StandingCall struct {
	Call
	CameMs int64 `json:"came_ms"`          // the last step that read one
	FixMs  int64 `json:"fix_ms"`           // when its position was heard
	Untold bool  `json:"untold,omitempty"` // no alert has had it yet
	// Sources have lately given it. Discredited means that they have all been excluded since.
	Sources     []CallSource `json:"sources,omitempty"`
	Discredited bool         `json:"discredited,omitempty"`
	// renewal is the repeat that has made it news in this step. Its alert lists that whatever its date, or would pass for a copy of the last.
	// It is not exported, or snapshots would store it.
	renewal *api.HeardCall
}

// RenewBy notes the repeat that has made the call news in this step.
func (s *StandingCall) RenewBy(repeat Call) { s.renewal = new(repeat.Public()) }

// Public returns the call as an alert lists it.
func (c Call) Public() api.HeardCall {
	heard := api.HeardCall{Kind: c.ImpliedKind(), Text: c.Text, Site: c.Site, HeardMs: c.TimeMs}
	if !c.Unlocated {
		heard.Lat, heard.Lon, heard.PositionAgeMs = api.Some(c.Lat), api.Some(c.Lon), c.PositionAgeMs
	}
	return heard
}

// RenewedBy returns that repeat, or nil.
func (s StandingCall) RenewedBy() *api.HeardCall { return s.renewal }

// StandingCalls are one caller's, gravest first and then newest. Memories share them, so they are only ever replaced.
type StandingCalls []StandingCall

// Says reports whether two calls of one caller tell the same. A beacon sends its words apart from its position.
func (c Call) Says(other Call) bool {
	return c.ImpliedKind() == other.ImpliedKind() && (c.Text == other.Text || c.ImpliedKind() == api.BeaconCall && min(c.Text, other.Text) == "")
}

// IsWorded tells a person's message from a status or a beacon's signal.
func (c Call) IsWorded() bool { return isWorded(c.ImpliedKind()) }

func isWorded(kind string) bool {
	return kind == api.TextCall || kind == api.DSCCall || kind == api.CancelCall
}

// With returns the set after a step has read a call.
func (all StandingCalls) With(call Call, nowMs int64) StandingCalls {
	all = slices.Clone(all)
	i := slices.IndexFunc(all, func(s StandingCall) bool {
		return s.Says(call) && (s.Kind == "") == (call.Kind == "") && s.Quarantined == call.Quarantined
	})
	if i < 0 {
		told := slices.ContainsFunc(all, func(s StandingCall) bool {
			// A status with no position stands for longer than it vouches for one with: the ship may have refloated.
			stale := s.Kind != "" && !s.IsMessage() && nowMs-s.CameMs > call.LastsMs()
			return s.Says(call) && !s.Untold && !s.Quarantined && !stale
		})
		i, all = len(all), append(all, StandingCall{Call: call, FixMs: call.TimeMs, Untold: !told})
	}
	all[i].repeat(call, nowMs)
	slices.SortStableFunc(all, func(a, b StandingCall) int {
		return cmp.Or(Gravity(b.ImpliedKind())-Gravity(a.ImpliedKind()), cmp.Compare(b.TimeMs, a.TimeMs), cmp.Compare(a.Text, b.Text))
	})
	return all
}

func (s *StandingCall) repeat(call Call, nowMs int64) {
	fix := BetterFix(Call{Caller: s.Caller, TimeMs: s.FixMs, PositionAgeMs: s.PositionAgeMs}, call)
	text, mailed := cmp.Or(s.Text, call.Text), s.Mailed && call.Mailed
	if call.TimeMs > s.TimeMs || call.TimeMs == s.TimeMs && call.Site <= s.Site {
		s.Call = call
	}
	s.Lat, s.Lon, s.Unlocated, s.FixMs, s.PositionAgeMs = fix.Lat, fix.Lon, fix.Unlocated, fix.TimeMs, fix.PositionAgeMs
	s.Text, s.Mailed, s.CameMs = text, mailed, nowMs
	s.noteSource(call.Site, nowMs)
}

// BetterFix returns the call whose position counts: the newer, unless that has none, or only the whole minutes of the other's.
func BetterFix(a, b Call) Call {
	switch {
	case b.Unlocated:
		return a
	case a.Unlocated:
		return b
	case cmp.Or(cmp.Compare(a.FixedMs(), b.FixedMs()), cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon)) > 0:
		a, b = b, a
	}
	if isWholeMinutesOf(b.Lat, a.Lat) && isWholeMinutesOf(b.Lon, a.Lon) {
		b.Lat, b.Lon = a.Lat, a.Lon
	}
	return b
}

func isWholeMinutesOf(roughDegrees, fineDegrees float64) bool {
	const withinMinutes = 0.005 // degrees may have been written with four decimals
	return math.Abs(float64(roughDegrees*60)-math.Trunc(fineDegrees*60)) < withinMinutes
}

// At returns those that still stand.
func (all StandingCalls) At(nowMs, heldMs int64) StandingCalls {
	return slices.DeleteFunc(slices.Clone(all), func(s StandingCall) bool { return s.HasLapsed(nowMs, heldMs) })
}

// HasLapsed counts against a status only the steps that have missed it, the last of which was at heldMs.
func (s StandingCall) HasLapsed(nowMs, heldMs int64) bool {
	if s.Kind == "" {
		nowMs = heldMs
	}
	return nowMs-s.CameMs > s.LastsMs()
}

// IsDoubtedCancellation reports whether a call is a cancellation from a quarantined site.
func (c Call) IsDoubtedCancellation() bool { return c.Quarantined && c.Kind == api.CancelCall }

// IsNew reports whether a call asks for help, and no alert has had it yet.
func (s StandingCall) IsNew() bool { return s.Untold && s.Kind != api.CancelCall }

// AwaitRepeat reports whether a message keeps the alert from beginning to end.
func (all StandingCalls) AwaitRepeat(nowMs int64) bool {
	return slices.ContainsFunc(all, func(s StandingCall) bool {
		return s.Kind != "" && nowMs-s.CameMs <= CallLastsMs-DistressEndsAfterMs
	})
}

// Current leaves out a status that another has followed, or that a message says too.
func (all StandingCalls) Current() StandingCalls {
	return slices.DeleteFunc(slices.Clone(all), func(s StandingCall) bool {
		return s.Kind == "" && slices.ContainsFunc(all, func(other StandingCall) bool {
			if s.Quarantined != other.Quarantined { // a sound site's word stands for a quarantined one's, and never the reverse
				return s.Quarantined && other.Says(s.Call)
			}
			return other.Kind == "" && other.CameMs > s.CameMs || other.Kind != "" && other.Says(s.Call)
		})
	})
}

// AreQuarantined reports whether there are calls, and all came from quarantined sites.
func (all StandingCalls) AreQuarantined() bool {
	return len(all) > 0 && !slices.ContainsFunc(all, func(s StandingCall) bool { return !s.Quarantined })
}

// Told returns the calls as they are once an alert has had them all.
func (all StandingCalls) Told() StandingCalls {
	all = slices.Clone(all)
	for i := range all {
		all[i].Untold, all[i].renewal = false, nil
	}
	return all
}

// IsSpare reports whether an alert, here or in another sector, has had a message.
func (s StandingCall) IsSpare() bool { return s.Kind != "" && (!s.Untold || s.Mailed) }

// WithoutLeast drops the mildest and oldest message that an alert has had, and a quarantined site's before any other.
func (all StandingCalls) WithoutLeast() StandingCalls {
	doubted := slices.ContainsFunc(all, func(s StandingCall) bool { return s.IsSpare() && s.Quarantined })
	for i, s := range slices.Backward(all) {
		if s.IsSpare() && s.Quarantined == doubted {
			return slices.Concat(all[:i], all[i+1:])
		}
	}
	return all
}
