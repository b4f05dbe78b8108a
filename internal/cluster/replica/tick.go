package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const (
	// Each replica waits this much longer than the one before it, so that one tick is usually enough.
	tickStaggerMs = 30
	tickLimit     = time.Second
	tickAgain     = 20 * time.Millisecond
	// A revision gets a tick only once it is this overdue: where reports are many, one of them comes first.
	revisionOverdueMs = 50
)

// tick moves the log's clock past each cut's time, unless a report has already done so.
func (r *replica) tick(ctx context.Context) {
	for ctx.Err() == nil {
		cutMs := region.NextCutMs(r.Log.NowMs())
		sleep.For(ctx, time.Duration(cutMs+r.rank()*tickStaggerMs-r.Log.NowMs()+1)*time.Millisecond)
		for ctx.Err() == nil && r.clockMs.Load() < cutMs && r.Log.NowMs() >= cutMs {
			if r.append(ctx, region.Part{Region: r.index}, tickLimit) == nil {
				r.metrics.ticks.Inc()
				break
			}
			sleep.For(ctx, tickAgain)
		}
	}
}

// tickForRevisions keeps a quiet region's revisions from waiting for the next final's tick.
func (r *replica) tickForRevisions(ctx context.Context) {
	for sleep.For(ctx, revisionOverdueMs*time.Millisecond) {
		accepted := r.accepted.Load()
		if accepted == nil || !r.Draws(r.index) || !r.current() || !r.quiet() {
			continue
		}
		if accepted.AwaitsRevision(r.clockMs.Load(), r.Log.NowMs()-revisionOverdueMs) && r.append(ctx, region.Part{Region: r.index}, tickLimit) == nil {
			r.metrics.ticks.Inc()
		}
	}
}

// quiet tells a log whose clock lags for want of records from one that is slow, which more ticks would only slow further.
func (r *replica) quiet() bool {
	_, last, err := r.Log.Span(r.id)
	return err == nil && last <= r.applied.Load() && !process.BehindLately()
}

// rank is 0 on the log's leader, whose tick travels least, and 1, 2, … on the other replicas.
func (r *replica) rank() int64 {
	p := r.placement(r.index)
	if p.Leader == r.Node {
		return 0
	}
	followers := slices.DeleteFunc(slices.Clone(p.Replicas), func(node string) bool { return node == p.Leader })
	return 1 + int64(max(0, slices.Index(followers, r.Node)))
}
