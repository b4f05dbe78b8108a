package replica

import (
	"context"
	"errors"
	"fmt"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// stepsQueued is a minute of both memories' steps. Each pins its reports. Only a replica whose fusion is this far behind
// stops reading its log. That must be well beyond the backlog after an outage: without verdicts, sites send everything
// again and again, which takes the cores that would clear it.
const stepsQueued = 120

// follower is the state of the one goroutine that reads a replica's log.
type follower struct {
	*replica
	state   *sector.Sector // nil while the log is under other rules
	next    uint64
	edition int64 // of its sites, as last told

	steps chan step // that have not run
}

func newFollower(r *replica, state *sector.Sector, next uint64) *follower {
	r.clockMs.Store(0)
	return &follower{replica: r, state: state, next: next, steps: make(chan step, stepsQueued)}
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

// decode returns a tick for all but the rules, while the log is under other rules.
func (f *follower) decode(entry log.Entry) (sector.Record, error) {
	if f.state == nil && !sector.HoldsRules(entry.Data) {
		return sector.Record{}, nil
	}
	record, err := packed.Decode(entry.Data)
	if err != nil {
		// To skip it would give other pictures than a replica that can read it.
		return record, fmt.Errorf("record %d cannot be read: %w", entry.Sequence, err)
	}
	return record, nil
}

func (f *follower) apply(ctx context.Context, entry log.Entry) error {
	record, err := f.decode(entry)
	if err != nil {
		return err
	}
	if record.Rules != "" {
		if err := f.obey(ctx, entry, record); err != nil {
			return err
		}
	}
	if err := f.noteDivision(entry.Sequence, entry.StampMs); err != nil {
		return err
	}
	f.next = entry.Sequence + 1
	defer f.applied.Store(entry.Sequence)
	if f.state == nil {
		f.clockMs.Store(max(f.clockMs.Load(), entry.StampMs))
		return nil
	}
	outcome := f.state.Apply(entry.StampMs, record)
	f.clockMs.Store(f.state.ClockMs())
	f.noteSites(f.state.Sites()) // before the answer, whose reader relies on it
	f.noteAct(outcome.Receipt)
	f.answers.add(entry.Sequence, encodeAnswer(outcome))
	f.outbox.setLetters(f.state.Letters())
	f.observeMail(outcome.Tally)
	f.memory.Add(entry.Sequence, entry.StampMs, record, outcome)
	for _, s := range stepsOf(outcome.Cuts) {
		if err := give(ctx, f.steps, s); err != nil {
			return err
		}
	}
	return nil
}
