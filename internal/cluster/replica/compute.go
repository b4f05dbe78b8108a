package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/region"
	"coastpic/internal/tracking/parallel"
)

// workers bounds what a node computes at once. Finals get only half of the cores, so that revision 0,
// for which consoles are waiting, never queues behind them. So do recoveries: a node that has just
// returned also votes, and must not be too busy to.
type workers struct{ firsts, finals, recoveries pool }

func newWorkers() workers {
	cores := parallel.Cores
	return workers{firsts: make(pool, cores), finals: make(pool, (cores+1)/2), recoveries: make(pool, (cores+1)/2)}
}

type pool chan struct{}

// take waits for a worker, and reports whether one was free before ctx ended.
func (p pool) take(ctx context.Context) bool {
	select {
	case p <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p pool) release() { <-p }

// lateAfterMs is when a record that is not yet applied, or a final that is not yet computed, puts the
// node behind. The next revision 0 is cut 600 ms after a final, and rests on it.
const lateAfterMs = 600

// mindDelay makes all work that can wait give way, if what was due at a time is late.
func (r *replica) mindDelay(dueMs int64) {
	if dueMs != 0 && r.Log.NowMs()-dueMs > lateAfterMs {
		process.FallBehind()
	}
}

// costs holds how long the last finals took, the newest first. It belongs to the goroutine that computes them.
type costs [9]time.Duration

// add returns the median, which is 0 until most are known.
func (c *costs) add(took time.Duration) time.Duration {
	copy(c[1:], c[:])
	c[0] = took
	return slices.Sorted(slices.Values(c[:]))[len(c)/2]
}

// compute computes a cut's picture once a worker is free, and reports whether that was before ctx ended.
func (r *replica) compute(ctx context.Context, p pool, cut *region.Cut, kind string) bool {
	if !p.take(ctx) {
		return false
	}
	defer p.release()
	began := time.Now()
	if cut.Final {
		r.proposals.add(cut) // the neighbours need not wait for its binary form
	}
	cut.Proposed()
	took := time.Since(began)
	r.metrics.fusion.WithLabelValues(r.id, kind).Add(took.Seconds())
	if cut.Final && r.current() {
		r.Log.SetCost(r.id, r.costs.add(took))
	}
	return true
}

func (r *replica) computeFirsts(ctx context.Context, cuts <-chan *region.Cut) {
	for {
		select {
		case cut := <-cuts:
			if r.compute(ctx, r.workers.firsts, cut, "first") {
				r.observeDelay(cut, "first")
				r.memory.Computed(cut)
			}
		case <-ctx.Done():
			return
		}
	}
}

// computeFinals computes finals in turn, as each is the base of the next. It never waits for one to be
// settled: revision 0 rests on them, and the record that settles it may lie behind many more.
func (r *replica) computeFinals(ctx context.Context, finals <-chan *region.Cut) {
	var settling sync.WaitGroup
	defer settling.Wait()
	standing, previous := make(chan *region.Fate, 1), make(chan struct{})
	settling.Go(func() { r.logStanding(ctx, standing) })
	close(previous)
	for {
		select {
		case cut := <-finals:
			r.owedMs.Store(region.CutMs(cut.TimeMs, cut.Revision))
			computed := r.compute(ctx, r.workers.finals, cut, "final")
			if r.owedMs.Store(0); !computed {
				return
			}
			r.finalMs.Store(cut.TimeMs)
			r.finals[r.index].Store(cut)
			r.handOver(ctx, cut)
			before, done := previous, make(chan struct{})
			previous = done
			settling.Go(func() { defer close(done); r.settle(ctx, cut, before, standing) })
		case <-ctx.Done():
			return
		}
	}
}
