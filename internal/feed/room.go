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
	seenBytes     int // the same, without the guess that the first batch was unread
	largestBytes  int // of its batches

	recentBytes [5]int // the last batches since it fell behind
	keptUpBytes int    // the greatest size that all of those have had at once
}

// pileTimeout is writeTimeout for each batch that can lie in a reader's buffer by the time that its window shows them.
const pileTimeout = 4 * writeTimeout

// awaitRead waits until little more than the last batch is unread, and reports whether that came in time.
// Once the batches have got much smaller, the window proves nothing against the reader, which is only held back for a while.
func (r *readersRoom) awaitRead(ctx context.Context, batchBytes int) (inTime bool) {
	const (
		slackBytes  = 4 << 10
		lookEvery   = 100 * time.Millisecond
		behindAfter = 1500 * time.Millisecond // a keep-alive has been answered by then
	)
	if offered := r.offeredBytes(); r.greatestBytes == 0 && offered > 0 { // the first batch has not been read either
		r.greatestBytes = offered + batchBytes
	}
	if 2*batchBytes < r.keptUpBytes {
		r.greatestBytes, r.seenBytes = 0, 0
	}
	copy(r.recentBytes[1:], r.recentBytes[:])
	r.recentBytes[0], r.largestBytes = batchBytes, max(r.largestBytes, batchBytes)
	for began := time.Now(); ; {
		offered, waited := r.offeredBytes(), time.Since(began)
		if offered > r.seenBytes || waited > writeTimeout && 2*batchBytes < r.largestBytes {
			r.seenBytes = offered
		}
		if r.seenBytes > r.greatestBytes || waited > writeTimeout {
			r.greatestBytes = r.seenBytes
		}
		if waited > behindAfter {
			clear(r.recentBytes[:])
			r.keptUpBytes = 0
		}
		if r.greatestBytes-offered <= max(batchBytes, slackBytes)+slackBytes/2 || !sleep.For(ctx, lookEvery) {
			break
		}
		if waited > pileTimeout {
			return false
		}
	}
	r.keptUpBytes = max(r.keptUpBytes, slices.Min(r.recentBytes[:]))
	return true
}
