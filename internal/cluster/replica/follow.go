package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// follower is the state of the one goroutine that reads a replica's log.
type follower struct {
	*replica
	state   *sector.Sector // nil while the log is under other rules
	first   uint64         // the sequence that it begins with
	edition int64          // of its sites, as last told

	firstMs int64 // the newest revision 0

	succession sector.Succession
	awaited    atomic.Pointer[sector.Succession] // a copy, while it waits

	sitesChanged chan struct{} // has a token if they are to be listed

	steps    chan []step // that have not run, by record
	admitter *admitter   // nil unless the steps are far behind
}

func newFollower(r *replica) *follower {
	return &follower{replica: r, sitesChanged: make(chan struct{}, 1), steps: make(chan []step, stepsQueued)}
}

// decoded is a record of the log, without its bytes.
type decoded struct {
	log.Entry
	record     sector.Record
	holdsRules bool
	unreadable error
}

// follow applies records until that fails or ctx ends. To decode one takes as long, and is done meanwhile.
func (f *follower) follow(ctx context.Context, apply func(context.Context, decoded) error) error {
	const recordsAhead = 32
	records := make(chan decoded, recordsAhead)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return f.read(ctx, f.first, records) })
	tasks.Go(func() (err error) {
		for err == nil {
			select {
			case d := <-records:
				err = apply(ctx, d)
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		return err
	})
	return fmt.Errorf("following the log: %w", tasks.Wait())
}

func (r *replica) read(ctx context.Context, next uint64, records chan<- decoded) error {
	for {
		err := r.Log.Follow(ctx, r.id, next, func(entry log.Entry) error {
			d := decoded{Entry: entry, holdsRules: sector.HoldsRules(entry.Data)}
			d.record, d.unreadable = packed.Decode(entry.Data)
			d.Data, next = nil, entry.Sequence+1
			return give(ctx, records, d)
		})
		// Committed records never change, so what has been applied stays good while the log catches up again.
		if !errors.Is(err, log.ErrNotHeld) || !sleep.For(ctx, surveyEvery) {
			return err
		}
	}
}

func (f *follower) apply(ctx context.Context, d decoded) error {
	entry, record := d.Entry, d.record
	if f.state == nil && !d.holdsRules { // under other rules, all else counts as a tick
		record = sector.Record{}
	} else if d.unreadable != nil {
		// To skip it would give other pictures than a replica that can read it.
		return fmt.Errorf("record %d cannot be read: %w", entry.Sequence, d.unreadable)
	}
	if f.liveOnly.Load() && beginsOtherRules(f.succession, d) {
		return f.rejoin(entry.Sequence)
	}
	if err := f.obey(ctx, entry, record); err != nil {
		return err
	}
	if err := f.checkForks(d); err != nil {
		return err
	}
	if f.state == nil {
		if f.leads(entry.Sequence) {
			f.clockMs.Store(max(f.clockMs.Load(), entry.StampMs))
			f.applied.Store(entry.Sequence)
		}
		f.added.Store(entry.Sequence)
		return nil
	}
	beforeMs := f.state.ClockMs()
	outcome := f.state.ApplyLogged(entry.StampMs, record, f.rereader(ctx, entry.Sequence))
	if !f.state.LiveOnly() {
		f.memory.Add(entry.Sequence, entry.StampMs, record, outcome)
		f.added.Store(entry.Sequence)
	}
	if f.leads(entry.Sequence) {
		f.answer(d, outcome)
	}
	if err := f.reviewLiveOnly(entry.Sequence); err != nil {
		return err
	}
	f.noteUnpublished(outcome.Cuts, beforeMs)
	if len(outcome.Cuts) == 0 {
		return nil
	}
	f.doneMs.CompareAndSwap(0, outcome.Cuts[0].DueMs())
	return f.queue(ctx, entry.Sequence, stepsOf(outcome.Cuts))
}

func (f *follower) checkForks(d decoded) error {
	if err := f.checkNotOutlived(d.StampMs); err != nil {
		return err
	}
	return f.noteDivision(d.Sequence, d.StampMs)
}

// answer gives out all that comes of a record without a step.
func (f *follower) answer(d decoded, outcome sector.Outcome) {
	beforeMs := f.clockMs.Swap(f.state.ClockMs())
	f.noteSites(f.state.Sites()) // before the answer, whose reader relies on it
	f.noteAct(outcome.Receipt)
	if scan := d.record.Scan; scan != nil && len(scan.Calls) > 0 {
		outcome.Judgements = []sector.Judgement{f.state.JudgeCalls(scan.Site)}
	}
	f.answers.add(d.Sequence, encodeAnswer(outcome))
	f.outbox.follow(f.state)
	f.observeMail(outcome.Tally)
	// Until the log is founded, it says nothing of divisions.
	if f.edition != 0 && f.state.ClockMs() >= max(sector.NextCutMs(beforeMs), f.state.OpenedMs()) {
		f.passed.Store(passedBy(f.state))
	}
	f.applied.Store(d.Sequence)
}
