package node

import (
	"context"
	"time"

	"coastpic/internal/sleep"
)

// isShortOfCores does not go by one slow step, which every cold start has.
func (n *node) isShortOfCores() bool {
	const lateForLong = 4 * time.Second
	return n.cores.LateFor() > lateForLong || n.cores.CatchingUp()
}

// awaitLull returns once a second, and reports whether there is a lull.
//
// The best is between the live step and the final, when only two of the tracker's memories are alive. After the final there are three,
// since the live step's revisions still need the final before. A node whose live step ends too late for the first waits for the second.
func (n *node) awaitLull(ctx context.Context) bool {
	const afterLiveMs, untilFinalMs, afterFinalMs, untilLiveMs = 250, 475, 800, 950
	sleep.For(ctx, time.Duration(1000-(n.log.NowMs()-afterLiveMs)%1000)*time.Millisecond)
	began := time.Now()
	at := func(ms int) time.Time { return began.Add(time.Duration(ms-afterLiveMs) * time.Millisecond) }
	if !awaitQuiet(ctx, at(untilFinalMs), n.cores.IsIdle) {
		sleep.For(ctx, time.Until(at(afterFinalMs)))
		if !awaitQuiet(ctx, at(untilLiveMs), func() bool { return !n.cores.IsStepping() }) {
			return false
		}
	}
	return !n.isShortOfCores()
}

// awaitQuiet reports whether the cores were found quiet before a time.
func awaitQuiet(ctx context.Context, until time.Time, isQuiet func() bool) bool {
	const lookEvery = 25 * time.Millisecond
	for !isQuiet() {
		if !time.Now().Before(until) || !sleep.For(ctx, lookEvery) {
			return false
		}
	}
	return true
}
