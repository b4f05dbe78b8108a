package replica

import (
	"context"
	"errors"
	"fmt"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// When the steps are too slow, what waits for them is a place in the log. The follower reads on only as its queue of steps
// empties, and an admitter takes over the log's newest records: it gives the verdicts and the mail, and makes no cuts.
// It ends when the follower has come up with it. See journal/bounded-backlog.md.

const (
	// stepsQueued is in records, of which each second has two. So many pin about as much as an admitter's own open reports.
	stepsQueued = 20
	// Beside an admitter, the queue need only keep the stages fed.
	stepsQueuedBesideAdmitter = 2
)

var errRulesChange = errors.New("the rules change")

// admitter is the follower's handle on one.
type admitter struct {
	stop context.CancelFunc
	done chan struct{}
}

// queue waits for room for the steps of the record that was applied last.
func (f *follower) queue(ctx context.Context, sequence uint64, steps []step) error {
	if f.admitter == nil && len(f.steps) == stepsQueued {
		f.logger.Warn("the steps are far behind: reports are still saved, and wait in the log")
		f.startAdmitter(ctx, f.state.Admitter(), sequence+1)
	}
	for f.admitter != nil && len(f.steps) >= stepsQueuedBesideAdmitter && sleep.For(ctx, backlogEvery) {
		continue
	}
	return give(ctx, f.steps, steps)
}

func (f *follower) startAdmitter(ctx context.Context, state *sector.Sector, next uint64) {
	front := &follower{replica: f.replica, state: state, first: next, edition: f.edition, succession: f.succession, sitesChanged: f.sitesChanged}
	ctx, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	f.admitter = &admitter{stop, done}
	go func() {
		defer close(done)
		if err := front.follow(ctx, front.admit); ctx.Err() == nil && !errors.Is(err, errRulesChange) {
			f.endRun(err)
		}
	}()
}

// heirAdmitter is the state of an admitter for the new half of a division.
type heirAdmitter struct {
	sector.Fork
	state *sector.Sector
}

// inheritAdmitter lets a new half give verdicts before the steps of the whole have come to the fork, if the whole has left it the means.
func (f *follower) inheritAdmitter(ctx context.Context) bool {
	origin, divided := f.Layout().Origin(f.id)
	index, _ := f.Layout().SectorIndex(origin.From)
	if !divided || !f.Log.Holds(f.id) {
		return false
	}
	if whole := f.local(index); whole != nil {
		if heir := whole.heir.Load(); heir != nil && heir.Division == origin {
			f.rule(f.rules, CatchingUp, "it waits for the steps of "+origin.From+" from before the division")
			f.doneMs.Store(origin.AtMs)
			f.startAdmitter(ctx, heir.state.Clone(), heir.FirstSequence)
		}
	}
	return f.admitter != nil
}

func (f *follower) stopAdmitter() {
	if f.admitter != nil {
		f.admitter.stop()
		<-f.admitter.done
		f.admitter = nil
		f.heir.Store(nil)
	}
}

// leads reports whether it is for the follower to answer a record.
func (f *follower) leads(sequence uint64) bool {
	if f.admitter != nil && sequence > f.applied.Load() {
		f.stopAdmitter()
	}
	return sequence > f.applied.Load()
}

// admit is an admitter's apply. It leaves a change of the rules to the follower, whose steps must first have come to that.
func (f *follower) admit(_ context.Context, d decoded) error {
	if d.unreadable != nil {
		return fmt.Errorf("record %d cannot be read: %w", d.Sequence, d.unreadable)
	}
	if _, changed := f.succession.Read(d.StampMs, d.record); changed {
		return errRulesChange
	}
	if err := f.checkForks(d); err != nil {
		return err
	}
	f.answer(d, f.state.Apply(d.StampMs, d.record))
	return nil
}
