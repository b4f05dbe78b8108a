package alerts

import (
	"slices"

	"coastpic/api"
)

// A call that comes after a cancellation, and is dated before it, is a late copy or else a new call from a clock that is behind.
// Nothing tells which. So it raises an alert of its own, which keeps the cancellation and says that their order is in doubt.

// heardTogetherMs is how far apart two sound sites may date one transmission.
const heardTogetherMs = 2000

// reckonedAgeMs tells a beacon that another system only reckons on, which agents date ten minutes back, from one that is heard.
const reckonedAgeMs = 9 * 60_000

const doubtedCancellation = "It also sent a cancellation, but a call came after that. The call is dated earlier, " +
	"so it is a late copy, or else its site's clock is wrong: ask the caller."

func (s standingCall) isCancellation() bool { return s.Kind == api.CancelCall }

func (s standingCall) isOutOfOrder() bool { return s.OutOfOrder }

// isOutOfOrder reports whether a call leaves a standing cancellation in doubt. A call and a cancellation that first come in one step
// are a backlog, whose order of arrival means nothing.
func (all standingCalls) isOutOfOrder(call Call, nowMs int64) bool {
	i := slices.IndexFunc(all, standingCall.isCancellation)
	if i < 0 || call.TimeMs > all[i].TimeMs || !all.mayLack(call, nowMs) {
		return false
	}
	return all[i].CameMs < nowMs || slices.ContainsFunc(all, func(s standingCall) bool { return !s.Untold })
}

// mayLack reports whether a call is a message for help that has not surely come already.
func (all standingCalls) mayLack(call Call, nowMs int64) bool {
	reckoned := call.Kind == api.BeaconCall && nowMs-call.TimeMs >= reckonedAgeMs
	return call.Kind != "" && call.Kind != api.CancelCall && !reckoned && !all.haveTransmission(call)
}

// transmission is a message as one site dated it.
type transmission struct {
	Site   string `json:"site"`
	TimeMs int64  `json:"time_ms"`
}

func (c Call) transmission() transmission { return transmission{c.Site, c.TimeMs} }

func (t transmission) is(other transmission) bool {
	apartMs := max(t.TimeMs-other.TimeMs, other.TimeMs-t.TimeMs)
	return apartMs == 0 || t.Site != other.Site && apartMs <= heardTogetherMs
}

// haveTransmission reports whether a message is one that has come already, perhaps as another site heard it.
func (all standingCalls) haveTransmission(call Call) bool {
	return slices.ContainsFunc(all, func(s standingCall) bool {
		return s.Kind != "" && s.says(call) && s.transmission().is(call.transmission())
	})
}

// settledBy returns a copy of the set. If a message is a further cancellation, the calls before it are no longer in doubt.
func (all standingCalls) settledBy(call Call) standingCalls {
	all = slices.Clone(all)
	if call.Kind == api.CancelCall && !all.haveTransmission(call) {
		for i := range all {
			all[i].OutOfOrder = all[i].OutOfOrder && all[i].TimeMs > call.TimeMs
		}
	}
	return all
}
