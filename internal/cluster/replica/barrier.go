package replica

import (
	"context"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// CatchUp returns once this node's replica has applied every record that was committed before the
// call. It logs a tick and waits to read it, which needs no trust in any clock.
func (s *Set) CatchUp(ctx context.Context, index int) error {
	r := s.local(index)
	if r == nil {
		return log.ErrNotHeld
	}
	r.barrier.Lock()
	sequence, err := s.Append(ctx, index, sector.Record{})
	r.barrier.Unlock()
	if err != nil {
		return err
	}
	return r.awaitApplied(ctx, sequence)
}

func (r *replica) awaitApplied(ctx context.Context, sequence uint64) error {
	for r.applied.Load() < sequence {
		if !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
