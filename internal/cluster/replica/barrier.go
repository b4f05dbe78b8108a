package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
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
	if err := r.answerAll(ctx); err != nil {
		return err
	}
	return awaitCount(ctx, &r.added, r.applied.Load())
}

// answerAll is CatchUp for what needs neither steps nor history.
func (r *replica) answerAll(ctx context.Context) error {
	return r.barrier.pass(ctx, func(ctx context.Context) error {
		sequence, err := r.Append(ctx, r.index, sector.Record{})
		if err != nil {
			return err
		}
		return awaitCount(ctx, &r.applied, sequence)
	})
}

func awaitCount(ctx context.Context, count *atomic.Uint64, sequence uint64) error {
	for count.Load() < sequence {
		if !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// barrier runs one crossing at a time, so that readers cannot flood the log. All who wait share the next, so that
// they do not queue either. One that began before a caller came proves nothing for that caller.
type barrier struct {
	mu      sync.Mutex
	next    *crossing // nil if nobody waits for one
	running bool
}

type crossing struct {
	ended chan struct{}
	err   error
}

// crossingWithin ends one that nobody may be waiting for any more.
const crossingWithin = 5 * time.Second

func (b *barrier) pass(ctx context.Context, cross func(context.Context) error) error {
	for {
		c := b.join(cross)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ended:
		}
		if !errors.Is(c.err, context.DeadlineExceeded) {
			return c.err
		}
	}
}

func (b *barrier) join(cross func(context.Context) error) *crossing {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &crossing{ended: make(chan struct{})}
	}
	if !b.running {
		b.running = true
		go b.run(cross)
	}
	return b.next
}

func (b *barrier) run(cross func(context.Context) error) {
	for c := b.begin(); c != nil; c = b.begin() {
		ctx, cancel := context.WithTimeout(context.Background(), crossingWithin)
		c.err = cross(ctx)
		cancel()
		close(c.ended)
	}
}

func (b *barrier) begin() (c *crossing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c, b.next, b.running = b.next, nil, b.next != nil
	return c
}
