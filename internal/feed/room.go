package feed

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/sleep"
)

// readersRoom follows the window that a reader's TCP offers. That shrinks as batches pile up in its own buffer, which may hold half a minute of them.
// It shrinks just so when batches get smaller, with nothing unread, so it is not heeded for batches far below what the reader has kept up with.
type readersRoom struct {
	offeredBytes  func() int
	greatestBytes int

	recentBytes [5]int // the last batches since it fell behind
	keptUpBytes int    // the greatest size that all of those have had at once
}

// awaitRead waits until little more than the last batch is unread. A window may shrink for other reasons, so this drops nobody.
func (r *readersRoom) awaitRead(ctx context.Context, batchBytes int) {
	const (
		slackBytes  = 4 << 10
		lookEvery   = 100 * time.Millisecond
		behindAfter = 1500 * time.Millisecond // a keep-alive has been answered by then
	)
	if offered := r.offeredBytes(); r.greatestBytes == 0 && offered > 0 { // the first batch has not been read either
		r.greatestBytes = offered + batchBytes
	}
	if 2*batchBytes < r.keptUpBytes {
		r.greatestBytes = 0
	}
	copy(r.recentBytes[1:], r.recentBytes[:])
	r.recentBytes[0] = batchBytes
	for began := time.Now(); ; {
		offered, waited := r.offeredBytes(), time.Since(began)
		if offered > r.greatestBytes || waited > writeTimeout {
			r.greatestBytes = offered
		}
		if waited > behindAfter {
			clear(r.recentBytes[:])
			r.keptUpBytes = 0
		}
		if r.greatestBytes-offered <= max(batchBytes, slackBytes)+slackBytes/2 || !sleep.For(ctx, lookEvery) {
			break
		}
	}
	r.keptUpBytes = max(r.keptUpBytes, slices.Min(r.recentBytes[:]))
}
