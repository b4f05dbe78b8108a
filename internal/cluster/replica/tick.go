package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	// Each replica waits this much longer than the one before it, so that one tick is usually enough.
	tickStaggerMs = 30
	tickLimit     = time.Second
	tickAgain     = 20 * time.Millisecond
)

// tick moves the log's clock past each cut's time, unless a report has already done so.
func (r *replica) tick(ctx context.Context) {
	for ctx.Err() == nil {
		cutMs := sector.NextCutMs(r.Log.NowMs())
		sleep.For(ctx, time.Duration(cutMs+r.rank()*tickStaggerMs-r.Log.NowMs()+1)*time.Millisecond)
		for ctx.Err() == nil && r.clockMs.Load() < cutMs && r.Log.NowMs() >= cutMs {
			if r.append(ctx, sector.Record{}, tickLimit) == nil {
				r.metrics.ticks.Inc()
				break
			}
			sleep.For(ctx, tickAgain)
		}
	}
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
