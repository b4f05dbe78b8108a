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

// awaitLull returns once a second: when the final step has run, or else just before the next live step. It reports whether there is a lull.
func (n *node) awaitLull(ctx context.Context) bool {
	// Until a final's digest has been taken, the final before it pins two more of the tracker's memories.
	const earliestMs, latestMs, lookEvery = 800, 950, 25 * time.Millisecond
	sleep.For(ctx, time.Duration(1000-(n.log.NowMs()-earliestMs)%1000)*time.Millisecond)
	until := time.Now().Add((latestMs - earliestMs) * time.Millisecond)
	for n.cores.IsStepping() && time.Now().Before(until) && sleep.For(ctx, lookEvery) {
		continue
	}
	return !n.cores.IsStepping() && !n.isShortOfCores()
}
