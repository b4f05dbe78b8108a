package replica

import (
	"context"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	// overtakenQueued is more finals than any outage leaves, since most of a long one is passed over.
	overtakenQueued = 1024
	// The present can wait for so many finals, and still be in time.
	caughtUpBacklog = 1
	backlogEvery    = 10 * time.Millisecond
)

func isOvertaken(cut *sector.Cut) bool { return cut.Final && cut.OutOfOrder() }

// awaitBacklog keeps the finals in order, when they change lanes.
func (r *replica) awaitBacklog(ctx context.Context) {
	for r.backlog.Load() > 0 && sleep.For(ctx, backlogEvery) {
		continue
	}
}

// reportCaughtUp lets the live steps rest on the newest final again, once this replica would not have to wait for that.
func (r *replica) reportCaughtUp(ctx context.Context, queued func() int) {
	for sleep.For(ctx, parcelEvery) {
		overtakes, waits := r.outbox.finalsLag()
		if overtakes && !waits && queued() == 0 && r.backlog.Load() <= caughtUpBacklog && !r.stepsBehind() && r.behind(staleAfterMs) == nil {
			_ = r.append(ctx, sector.Record{CaughtUp: true}, tickLimit) // or the next will do
		}
	}
}
