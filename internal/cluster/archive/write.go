package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

// The replica hands its entries over through a queue, and never waits: acknowledgements must not
// depend on the archive's disk. When the queue overflows, or a write fails, entries are simply
// dropped. They are still in the log, which is not trimmed behind them, and the writer fills the
// gap by replaying it. Nothing needs to be in step but the sequence numbers.

const (
	maxQueuedEntries = 1 << 15
	maxQueuedReports = 1 << 20

	// minFreeBytes is the room that is left to the log, without which nothing can be acknowledged.
	minFreeBytes = 64 << 20

	// writeLag keeps the writer behind the replica, so that the pictures whose digests it needs have
	// been computed by the node's own workers, and its bursts of work miss revision 0.
	writeLag = 700 * time.Millisecond

	maxWriteBackoff = 30 * time.Second
)

// applied is an entry of the log, and the cuts that it made.
type applied struct {
	table.Entry
	cuts []*region.Cut

	run          uint64        // of the replica, if it comes from there
	keptVerdicts []api.Verdict // if it is replayed from a file
}

type queue struct {
	items   chan *applied
	reports *atomic.Int64
}

func newQueue() queue { return queue{make(chan *applied, maxQueuedEntries), new(atomic.Int64)} }

func (q queue) offer(item *applied) {
	if q.reports.Load() < maxQueuedReports {
		select {
		case q.items <- item:
			q.reports.Add(int64(len(item.Reports())))
		default:
		}
	}
}

func (q queue) take(ctx context.Context) (*applied, error) {
	select {
	case item := <-q.items:
		q.reports.Add(-int64(len(item.Reports())))
		return item, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// drop empties the queue. Only the writer takes from it.
func (q queue) drop() {
	for range len(q.items) {
		q.reports.Add(-int64(len((<-q.items).Reports())))
	}
}

// Add takes the next record that the replica has applied. It never blocks. Nothing that it is
// given may change afterwards.
func (a *Archive) Add(sequence uint64, stampMs int64, record region.Record, verdicts []api.Verdict, cuts []*region.Cut) {
	a.unsealed.noteVerdicts(sequence, verdicts)
	a.applied.Store(sequence)
	a.firstMs.CompareAndSwap(0, stampMs)
	a.clockMs.Store(max(a.clockMs.Load(), stampMs))
	entry := table.Entry{Sequence: sequence, StampMs: stampMs, Record: record, Verdicts: verdicts}
	a.queue.offer(&applied{Entry: entry, cuts: cuts, run: a.run.Load()})
}

func (a *Archive) keepWriting(ctx context.Context) {
	for backoff := time.Second; ; backoff = min(2*backoff, maxWriteBackoff) {
		began := time.Now()
		err := a.write(ctx)
		if ctx.Err() != nil {
			return
		}
		a.health.update(func(s *RegionStatus) { s.Problem = err.Error() })
		a.logger.Error("history is not being written, and stays in the log meanwhile", "error", err)
		if time.Since(began) > 2*stretchMs*time.Millisecond {
			backoff = time.Second
		}
		a.queue.drop()
		sleep.For(ctx, backoff)
	}
}

// write runs until something fails.
func (a *Archive) write(ctx context.Context) error {
	w := &writer{Archive: a}
	defer w.discard()
	for {
		item, err := a.queue.take(ctx)
		if err != nil {
			return err
		}
		if wait := time.Until(time.UnixMilli(item.StampMs).Add(writeLag)); wait > 0 {
			sleep.For(ctx, min(wait, writeLag))
		}
		if item.run != a.run.Load() {
			continue
		}
		if item.Sequence > w.next || item.run != w.fedBy {
			w.fedBy = item.run
			if err := w.reach(ctx, item.Sequence); err != nil {
				return err
			}
		}
		if item.Sequence == w.next {
			if err := w.add(item); err != nil {
				return err
			}
		}
	}
}

// reach starts over from the newest closed stretch, and writes at least up to a sequence.
func (w *writer) reach(ctx context.Context, sequence uint64) error {
	if err := w.checkRoom(); err != nil {
		return err
	}
	if w.follow(w.ownNewest()); w.next >= sequence {
		return nil
	}
	newest, err := w.atOrBefore(ctx, endOfTime)
	if err != nil {
		return err
	}
	if w.follow(newest); w.next >= sequence {
		return nil
	}
	replay, err := w.recallAfter(ctx, newest)
	if err != nil {
		return err
	}
	for w.queue.drop(); ; w.queue.drop() {
		item, err := replay.step(ctx)
		if errors.Is(err, errEnd) {
			return nil
		}
		if err == nil {
			err = w.add(item)
		}
		if err != nil {
			return fmt.Errorf("catching up with the log: %w", err)
		}
	}
}

func (a *Archive) checkRoom() error {
	if disk, err := measureDisk(a.config.Dir); err == nil && disk.FreeBytes < minFreeBytes {
		return fmt.Errorf("the disk of %s is full: make room, or shorten the retention", a.config.Dir)
	}
	return nil
}
