package alerts

import (
	"slices"

	"coastpic/api"
)

// A cancellation that comes after a call, and is dated before it, is a late copy or else from a clock that is behind.
// It cancels nothing. But it may be true, so the alert tells of it, and the caller's next call is news.

const unfitCancellation = "A cancellation with its MMSI has come, whose time or place does not fit. The call stands: ask the caller."

// cancellations are what a condition remembers of those that sound sites have heard. Memories share the list, so it is only ever replaced.
type cancellations struct {
	Heard   []transmission `json:"heard,omitempty"`    // the newest, by which their late copies are known
	UnfitMs int64          `json:"unfit_ms,omitempty"` // when one came that cancelled nothing, unless a call has come since
}

// note reports whether a call is a sound site's cancellation, and no copy of an earlier one.
func (c *cancellations) note(call Call) (isNew bool) {
	const most = 16
	if call.Kind != api.CancelCall || call.Quarantined || slices.ContainsFunc(c.Heard, call.transmission().is) {
		return false
	}
	c.Heard = append(slices.Clip(c.Heard[max(0, len(c.Heard)+1-most):]), call.transmission())
	return true
}

func (c *condition) hasUnfitCancellation(nowMs int64) bool {
	return c.Cancellations.UnfitMs != 0 && nowMs-c.Cancellations.UnfitMs <= CallLastsMs
}

func (c *condition) takeAsUnfit(nowMs int64) {
	c.Cancellations.UnfitMs, c.CeasedMs[gravity(api.CancelCall)] = nowMs, nowMs
}

// mayBeRenewedBy reports whether a message that the set has yet to take is the first since an unfit cancellation.
func (c *condition) mayBeRenewedBy(call Call, nowMs int64) bool {
	return c.hasUnfitCancellation(nowMs) && !call.Quarantined && c.Calls.mayLack(call, nowMs)
}

// areCancelled reports whether a cancellation stands, and is in no doubt.
func (all standingCalls) areCancelled() bool {
	return slices.ContainsFunc(all, standingCall.isCancellation) && !slices.ContainsFunc(all, standingCall.isOutOfOrder)
}
