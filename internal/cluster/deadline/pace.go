package deadline

import (
	"context"
	"time"

	"coastpic/internal/cluster/share"
	"coastpic/internal/sleep"
)

// slice is how long paced work runs between two looks at the queue.
const slice = 10 * time.Millisecond

// Pace makes one goroutine's long work give way between its steps.
type Pace struct {
	queue   *Queue
	within  func() time.Duration
	resumed time.Time
}

// Pace returns a pace for work whose next step is due within a time, which is asked anew for each.
func (q *Queue) Pace(within func() time.Duration) *Pace {
	return &Pace{queue: q, within: within, resumed: time.Now()}
}

// AwaitBudgets waits until a request's budgets allow more work, or until ctx ends.
func (p *Pace) AwaitBudgets(ctx context.Context) {
	if wait := share.Overdrawn(ctx); wait > 0 {
		share.ChargeSince(ctx, p.resumed)
		sleep.For(ctx, wait)
		p.resumed = time.Now()
	}
}

// Yield waits while more urgent work wants all the cores, or until ctx ends.
func (p *Pace) Yield(ctx context.Context) {
	if time.Since(p.resumed) >= slice {
		share.ChargeSince(ctx, p.resumed)
		_ = p.queue.GiveWay(ctx, In(p.within())) // the caller's next step sees that ctx has ended
		p.resumed = time.Now()
	}
}
