package replica

import (
	"context"
	"errors"
	"fmt"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

// finalsQueued bounds the seconds that wait for fusion. Only when fusion is this far behind does
// admission wait for it, and then gateways get their verdicts from the other replicas. Each pins a second of reports.
const finalsQueued = 15

// follower is the state of the one goroutine that reads a replica's log.
type follower struct {
	*replica
	state *region.Region // nil while the log is under other rules
	next  uint64

	firsts chan *region.Cut // the newest revision 0 that is not yet computed
	finals chan *region.Cut
}

func newFollower(r *replica, state *region.Region, next uint64) *follower {
	r.clockMs.Store(0)
	return &follower{replica: r, state: state, next: next, firsts: make(chan *region.Cut, 1), finals: make(chan *region.Cut, finalsQueued)}
}

// follow applies records until that fails or ctx ends.
func (f *follower) follow(ctx context.Context) error {
	for {
		err := f.Log.Follow(ctx, f.id, f.next, func(entry log.Entry) error { return f.apply(ctx, entry) })
		// Committed records never change, so what has been applied stays good while the log catches up again.
		if !errors.Is(err, log.ErrNotHeld) || !sleep.For(ctx, surveyEvery) {
			return fmt.Errorf("following the log: %w", err)
		}
	}
}

func (f *follower) apply(ctx context.Context, entry log.Entry) error {
	f.mindDelay(entry.StampMs)
	record, err := packed.Decode(entry.Data)
	if err != nil && f.state != nil {
		// To skip it would give other pictures than a replica that can read it.
		return fmt.Errorf("record %d cannot be read: %w", entry.Sequence, err)
	}
	if record.Rules != "" {
		if err := f.obey(ctx, entry, record.Rules); err != nil {
			return err
		}
	}
	f.next = entry.Sequence + 1
	defer f.applied.Store(entry.Sequence)
	if f.region.Store(f.state); f.state == nil {
		f.clockMs.Store(max(f.clockMs.Load(), entry.StampMs))
		return nil
	}
	verdicts, cuts := f.state.Apply(entry.StampMs, record)
	f.clockMs.Store(f.state.ClockMs())
	f.accepted.Store(f.state.Accepted())
	splits := f.state.Splits()
	f.learn(splits) // before the verdicts, whose reader relies on it
	f.epoch.Store(int64(splits.Epoch()))
	f.verdicts.add(entry.Sequence, verdicts)
	f.memory.Add(entry.Sequence, entry.StampMs, record, verdicts, cuts)
	for _, cut := range cuts {
		if err := f.schedule(ctx, cut); err != nil {
			return err
		}
	}
	return nil
}

// schedule offers a cut to readers, and queues it if this node computes it unasked.
func (f *follower) schedule(ctx context.Context, cut *region.Cut) error {
	f.Show.Publish(f.index, cut)
	if cut.Final {
		select {
		case f.finals <- cut:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	} else if cut.Revision == 0 && f.Draws(f.index) && f.Log.NowMs()-cut.TimeMs < staleAfterMs {
		select {
		case <-f.firsts: // nobody wants it now that there is a newer one
		default:
		}
		f.firsts <- cut
	}
	return nil
}
