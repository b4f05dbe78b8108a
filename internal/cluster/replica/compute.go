package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/api"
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

// compute returns a cut's picture once a worker is free, or nil if ctx ends first.
func (r *replica) compute(ctx context.Context, p pool, cut *region.Cut, kind string) *api.Picture {
	if !p.take(ctx) {
		return nil
	}
	defer p.release()
	began := time.Now()
	picture, _ := cut.Picture()
	took := time.Since(began)
	r.metrics.fusion.WithLabelValues(r.id, kind).Add(took.Seconds())
	if r.current() {
		if cut.Final {
			r.Log.SetCost(r.id, r.costs.add(took))
		}
		r.metrics.delay.WithLabelValues(kind).Observe(float64(r.Log.NowMs()-cut.TimeMs) / 1000)
	}
	return picture
}

func (r *replica) computeFirsts(ctx context.Context, cuts <-chan *region.Cut) {
	for {
		select {
		case cut := <-cuts:
			if r.compute(ctx, r.workers.firsts, cut, "first") != nil {
				r.memory.Computed(cut)
			}
		case <-ctx.Done():
			return
		}
	}
}

// computeFinals computes finals in turn, as each is the base of the next.
func (r *replica) computeFinals(ctx context.Context, finals <-chan *region.Cut) {
	for {
		select {
		case cut := <-finals:
			r.owedMs.Store(region.CutMs(cut.TimeMs, cut.Revision))
			picture := r.compute(ctx, r.workers.finals, cut, "final")
			if r.owedMs.Store(0); picture != nil {
				r.finalMs.Store(cut.TimeMs)
				r.metrics.tracks.WithLabelValues(r.id).Set(float64(len(picture.Tracks)))
				r.digests.add(Digest{TimeMs: cut.TimeMs, Digest: picture.Digest})
				r.finals[r.index].Store(cut)
				r.handOver(ctx, cut)
				r.memory.Computed(cut)
			}
		case <-ctx.Done():
			return
		}
	}
}
