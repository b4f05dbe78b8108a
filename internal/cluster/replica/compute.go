package replica

import (
	"context"
	"time"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
)

// step is a revision 0 or a final, and then the revisions of earlier seconds that are drawn from it.
type step []*sector.Cut

// stepsOf divides a record's cuts.
func stepsOf(cuts []*sector.Cut) (steps []step) {
	for _, cut := range cuts {
		if cut.Eager() {
			steps = append(steps, nil)
		}
		steps[len(steps)-1] = append(steps[len(steps)-1], cut)
	}
	return steps
}

// unkeptCuts bounds the computed cuts that wait for history, since each pins its step.
const unkeptCuts = 2

// show runs the steps of both memories in the order of their cuts, and gives each to its readers.
func (f *follower) show(ctx context.Context) {
	for {
		s, err := take(ctx, f.steps)
		if err != nil || f.prepare(ctx, s[0]) != nil {
			return
		}
		for _, cut := range s {
			f.Show.Publish(cut)
		}
		if f.conclude(ctx, s[0]) != nil || give(ctx, f.unkept, s[0]) != nil {
			return
		}
	}
}

func (r *replica) prepare(ctx context.Context, cut *sector.Cut) error {
	return r.Queue.Spread(ctx, r.stepDue(cut), func() {
		if began := time.Now(); cut.HasPictures() {
			r.observe(cut, time.Since(began))
		}
	})
}

// conclude runs what follows a step, which no picture waits for, and notes whether any of it panicked.
func (r *replica) conclude(ctx context.Context, cut *sector.Cut) error {
	memory := &r.firsts
	if cut.Final {
		memory = &r.finals
	}
	return r.Queue.Do(ctx, r.stepDue(cut), func() {
		if r.runStep(cut, memory) && cut.Watched() {
			r.watched.Store(cut)
		}
	})
}

func (r *replica) stepDue(cut *sector.Cut) time.Time {
	if cut.Final {
		return r.due(cut, deadline.FinalStep)
	}
	return r.due(cut, deadline.LiveStep)
}

// keep takes from each computed cut what outlasts it.
func (f *follower) keep(ctx context.Context) {
	for {
		cut, err := take(ctx, f.unkept)
		if err != nil || f.Queue.Do(ctx, f.due(cut, deadline.Digest), func() { f.keepCut(cut) }) != nil {
			return
		}
	}
}

func (r *replica) keepCut(cut *sector.Cut) {
	if cut.Final {
		r.digests.add(Digest{TimeMs: cut.TimeMs, Digest: cut.Digest()})
		r.outbox.addNotices(cut.Mail().Notices)
		r.final.Store(cut)
	}
	r.memory.Computed(cut)
}

// due is some time after a cut. Work that is overdue still goes behind the scans that wait now: a replica that is catching
// up must not keep sites waiting until it has.
func (r *replica) due(cut *sector.Cut, within time.Duration) time.Time {
	age := time.Duration(r.NowMs()-sector.CutMs(cut.TimeMs, cut.Revision)) * time.Millisecond
	return deadline.In(max(within-age, deadline.Scan))
}

func take[T any](ctx context.Context, queue <-chan T) (item T, err error) {
	select {
	case item = <-queue:
	case <-ctx.Done():
	}
	return item, context.Cause(ctx)
}

func give[T any](ctx context.Context, queue chan<- T, item T) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
