package replica

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/phase"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
)

var errMissed = errors.New("nothing follows a revision 0 that an outage has passed over")

// step is a revision 0 or a final, and then the revisions of earlier seconds that are drawn from it.
type step []*sector.Cut

// stepsOf divides a record's cuts.
func stepsOf(cuts []*sector.Cut) (steps []step) {
	for _, cut := range cuts {
		if cut.Revision == 0 || cut.Final {
			steps = append(steps, nil)
		}
		steps[len(steps)-1] = append(steps[len(steps)-1], cut)
	}
	return steps
}

// compute runs the steps until ctx ends. The finals that live steps have overtaken take a lane of their own.
func (r *replica) compute(ctx context.Context, records <-chan []step) {
	inOrder, late, overtaken := make(chan step), make(chan step), make(chan []step, overtakenQueued)
	r.backlog.Store(0)
	r.liveSteps.Store(0)
	r.dealtMs.Store(0)
	var lanes sync.WaitGroup
	lanes.Go(func() { r.deal(ctx, records, inOrder, overtaken) })
	lanes.Go(func() { dealOvertaken(ctx, overtaken, late) })
	lanes.Go(func() { r.runStages(ctx, inOrder) })
	lanes.Go(func() { r.runStages(ctx, late) })
	lanes.Go(func() { r.reportPace(ctx, func() int { return len(records) }) })
	lanes.Wait()
}

// runStages takes steps through its stages. Each stage takes them in order, and they overlap, so a
// replica that is behind uses all its cores. Few cuts wait between the stages, since each pins its step.
func (r *replica) runStages(ctx context.Context, steps <-chan step) {
	begun, closed, advanced, shown := make(chan step), make(chan step), make(chan step), make(chan step)
	concluded := make(chan step, 2) // a checkpoint takes as long as several steps
	var stages sync.WaitGroup
	l := &lane{left: make(chan struct{}, 1)}
	stages.Go(func() { r.letIn(ctx, l, steps, begun) })
	stages.Go(func() { r.relay(ctx, l, begun, r.track(true), closed) })
	stages.Go(func() { r.relay(ctx, l, closed, r.track(false), advanced) })
	stages.Go(func() { r.relay(ctx, l, advanced, r.show, shown) })
	stages.Go(func() { r.relay(ctx, l, shown, r.conclude, concluded) })
	stages.Go(func() { r.relay(ctx, l, concluded, r.keep, nil) })
	stages.Wait()
}

// lane counts the steps that are in the stages.
type lane struct {
	underWay atomic.Int64
	left     chan struct{} // has a token once one has left
}

func (l *lane) leave() {
	l.underWay.Add(-1)
	select {
	case l.left <- struct{}{}:
	default:
	}
}

// mostUnderWay is how many steps a lane may have when it lets in a cut's. Each spreads over the cores, so a few keep those full.
// More would take threads from admission, and each holds 200 MB of a coast.
func (r *replica) mostUnderWay(next *sector.Cut) int64 {
	switch behind := r.stepsBehind(); {
	case r.givesWay(next) && behind: // it would only wait between its stages
		return 1
	case !isOvertaken(next) && !behind:
		return math.MaxInt64
	case parallel.Cores > 4:
		return 3
	}
	return 2
}

// letIn keeps a backlog from filling every stage.
func (r *replica) letIn(ctx context.Context, l *lane, steps <-chan step, begun chan<- step) {
	for s := take(ctx, steps); s != nil; s = take(ctx, steps) {
		for l.underWay.Load() >= r.mostUnderWay(s[0]) && ctx.Err() == nil {
			take(ctx, l.left)
		}
		l.underWay.Add(1)
		_ = give(ctx, begun, s)
	}
}

func (r *replica) deal(ctx context.Context, records <-chan []step, inOrder chan<- step, overtaken chan<- []step) {
	for wasOvertaken := false; ctx.Err() == nil; {
		var late []step
		steps := take(ctx, records)
		for i := range steps {
			cut := steps[i][0]
			if cut.Final && isOvertaken(cut) != wasOvertaken || wasOvertaken && r.dividesBetween(r.dealtMs.Load(), cut.DueMs()) {
				late = handOver(ctx, overtaken, late)
				r.awaitBacklog(ctx)
			}
			if r.dealtMs.Store(cut.DueMs()); cut.Final {
				wasOvertaken = isOvertaken(cut)
				r.backlog.Add(1)
			} else {
				r.liveSteps.Add(1)
			}
			if isOvertaken(cut) {
				late = append(late, steps[i])
			} else {
				_ = give(ctx, inOrder, steps[i])
			}
			steps[i] = nil // each pins its results
		}
		handOver(ctx, overtaken, late)
	}
}

// handOver gives the overtaken finals of one record to their lane, and returns none.
func handOver(ctx context.Context, overtaken chan<- []step, late []step) []step {
	if late != nil {
		_ = give(ctx, overtaken, late)
	}
	return nil
}

// relay is one stage. A step goes no further if its work fails.
func (r *replica) relay(ctx context.Context, l *lane, in <-chan step, work func(context.Context, step) error, out chan<- step) {
	for ctx.Err() == nil {
		select {
		case s := <-in:
			if work(ctx, s) == nil && out != nil {
				_ = give(ctx, out, s)
				continue
			}
			if l.leave(); s[0].Final {
				r.backlog.Add(-1)
			} else {
				r.liveSteps.Add(-1)
			}
		case <-ctx.Done():
		}
	}
}

// track returns the stage that runs the steps of one memory.
func (r *replica) track(final bool) func(context.Context, step) error {
	return func(ctx context.Context, s step) error {
		if s[0].Final != final || !s[0].Eager() {
			return nil
		}
		return r.spread(ctx, s[0], func() {
			r.endPhase(ctx, s[0], phase.Begun, r.NowMs())
			s[0].RunStep()
			r.endPhase(ctx, s[0], phase.Fused, r.NowMs())
			if r.Step != nil {
				r.Step(s[0].Vessels)
			}
		})
	}
}

func (r *replica) spread(ctx context.Context, cut *sector.Cut, work func()) error {
	within := deadline.LiveStep
	if cut.Final {
		within = deadline.FinalStep
	}
	return r.inTurn(ctx, cut, r.Queue.Spread, within, func() {
		began, clock := time.Now(), r.Queue.StepClock()
		work()
		r.cost.add(cut, r.Queue.StepClock()-clock)
		r.metrics.fusion.WithLabelValues(r.id, kindOf(cut)).Add(time.Since(began).Seconds())
	})
}

// show draws a step, and gives its cuts to their readers.
func (r *replica) show(ctx context.Context, s step) error {
	if !s[0].Eager() {
		return errMissed
	} else if s[0].PassedOver() { // its alerts still count
		return nil
	}
	return r.spread(ctx, s[0], func() {
		if s[0].HasPictures() {
			r.observe(s[0])
		}
		r.publish(s)
		r.endPhase(ctx, s[0], phase.Drawn, r.NowMs())
	})
}

// publish holds the lock, so that no cut slips out after a dispute has begun.
func (r *replica) publish(s step) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase == Disputed {
		return
	}
	for _, cut := range s {
		r.Show.Publish(cut)
	}
}

// conclude runs what follows a step, which no picture waits for, and notes whether any of it panicked.
func (r *replica) conclude(ctx context.Context, s step) error {
	cut, memory := s[0], &r.firsts
	if cut.Final {
		memory = &r.finals
	}
	return r.inTurn(ctx, cut, r.Queue.Do, deadline.Alerts, func() {
		if r.runStep(cut, memory) && cut.Watched() {
			r.watched.Store(cut)
			r.endPhase(ctx, cut, phase.Watched, r.NowMs())
		}
	})
}

// keep takes from a cut what outlasts it.
func (r *replica) keep(ctx context.Context, s step) error {
	cut := s[0]
	return r.inTurn(ctx, cut, r.Queue.Do, deadline.Digest, func() {
		if cut.Final {
			r.digests.add(Digest{TimeMs: cut.DueMs(), Digest: cut.Digest()})
			r.outbox.post(cut)
			r.final.Store(cut.Remnant())
			r.waiting.forgetThrough(cut.DueMs())
		} else if cut.Watched() && cut.Err() == nil {
			r.digests.add(Digest{TimeMs: cut.DueMs(), Digest: cut.LiveDigest()})
		}
		r.steppedMs.Store(r.NowMs())
		if r.memory.Computed(cut); !isOvertaken(cut) {
			r.doneMs.Store(cut.DueMs())
		}
	})
}

// inTurn runs one stage of a cut's step. A final that has been overtaken is late already, and has only its rank.
func (r *replica) inTurn(ctx context.Context, cut *sector.Cut, run turnTaker, within time.Duration, work func()) error {
	return r.Queue.InRank(ctx, r.rankOf(cut), &r.stages, func() error {
		if isOvertaken(cut) {
			r.Queue.WithoutDeadline(work)
			return nil
		}
		return run(ctx, r.due(cut, within), work)
	})
}

type turnTaker func(ctx context.Context, due time.Time, work func()) error

// due is some time after a cut.
func (r *replica) due(cut *sector.Cut, within time.Duration) time.Time {
	age := time.Duration(r.NowMs()-cut.DueMs()) * time.Millisecond
	// The cut's record took up to two round trips to be committed and come here, which no core could have saved.
	const longestJourney = time.Second
	return deadline.In(within - age + min(2*r.Log.RoundTrip(r.id), longestJourney))
}

func give[T any](ctx context.Context, queue chan<- T, item T) error {
	select {
	case queue <- item:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// take returns the zero value once ctx has ended.
func take[T any](ctx context.Context, queue <-chan T) (item T) {
	select {
	case item = <-queue:
	case <-ctx.Done():
	}
	return item
}
