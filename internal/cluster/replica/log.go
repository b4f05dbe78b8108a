package replica

import (
	"context"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
)

// Log is the replicated logs, with that of each new sector numbered on from its fork. It is made beforehand, so that no
// division waits for an election or for a node that is down, and the fork's sequence is not known then.
type Log struct {
	*log.Log
	Forks func() []sector.Fork
}

// originOf returns the number of records that come before a log's own, and the least stamp that its own count as having.
// The clock that stamps the first may be a little behind the one that reached the division.
func (l Log) originOf(id string) (shared uint64, fromMs int64) {
	for _, fork := range l.Forks() {
		if fork.To == id {
			return fork.FirstSequence - 1, fork.AtMs
		}
	}
	return 0, 0
}

// Append is as in log.Log.
func (l Log) Append(ctx context.Context, id string, data []byte) (uint64, error) {
	shared, _ := l.originOf(id)
	sequence, err := l.Log.Append(ctx, id, data)
	return shared + sequence, err
}

// Holds is as in log.Log, but false on a witness, which therefore runs no replica and keeps no history.
func (l Log) Holds(id string) bool { return !l.IsWitness() && l.Log.Holds(id) }

// Span is as in log.Log, where it Holds.
func (l Log) Span(id string) (first, last uint64, err error) {
	if l.IsWitness() {
		return 0, 0, log.ErrNotHeld
	}
	shared, _ := l.originOf(id)
	if first, last, err = l.Log.Span(id); err != nil {
		return 0, 0, err
	}
	return shared + first, shared + last, nil
}

// Follow is as in log.Log. The records before a fork are in history alone.
func (l Log) Follow(ctx context.Context, id string, from uint64, each func(log.Entry) error) error {
	shared, fromMs := l.originOf(id)
	if from <= shared {
		return log.ErrTrimmed
	}
	return l.Log.Follow(ctx, id, from-shared, func(entry log.Entry) error {
		entry.Sequence, entry.StampMs = shared+entry.Sequence, max(entry.StampMs, fromMs)
		return each(entry)
	})
}

// Trim is as in log.Log.
func (l Log) Trim(ctx context.Context, id string, before uint64) error {
	shared, _ := l.originOf(id)
	return l.Log.Trim(ctx, id, before-shared)
}
