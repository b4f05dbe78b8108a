package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

const (

	// writeLag keeps the writer behind the replica, so that its bursts of work miss revision 0.
	writeLag = 700 * time.Millisecond

	maxWriteBackoff = 30 * time.Second
	lookAgainAfter  = 100 * time.Millisecond
)

func (a *Archive) keepWriting(ctx context.Context) {
	var making sync.WaitGroup
	defer making.Wait()
	making.Go(func() { a.keepCheckpoints(ctx) })
	for backoff := time.Second; ; backoff = min(2*backoff, maxWriteBackoff) {
		began := time.Now()
		err := a.write(ctx)
		if ctx.Err() != nil {
			return
		}
		if !errors.Is(err, log.ErrNotHeld) { // it may have moved to another node
			a.health.update(func(s *SectorStatus) { s.Problem = err.Error() })
			a.logger.Error("history is not being written, and stays in the log meanwhile", "error", err)
		}
		if time.Since(began) > 2*stretchMs*time.Millisecond {
			backoff = time.Second
		}
		a.queue.drop()
		a.checkpoints.discardThrough(endOfTime)
		sleep.For(ctx, backoff)
	}
}

// write runs until something fails.
func (a *Archive) write(ctx context.Context) error {
	w := newWriter(a)
	defer w.discard()
	defer w.stopEncoding()
	defer a.writingMs.Store(0)
	for {
		a.writingMs.Store(0)
		item, err := a.queue.take(ctx)
		if err != nil {
			return err
		}
		if wait := time.Until(time.UnixMilli(item.stampMs).Add(writeLag)); wait > 0 {
			sleep.For(ctx, min(wait, writeLag))
		}
		if err := w.take(ctx, item); err != nil {
			return err
		}
		w.passTurn()
	}
}

// take writes a queued entry, and first any that are missing before it.
func (w *writer) take(ctx context.Context, item *queued) error {
	if item.copies {
		return w.copyNext(ctx)
	}
	w.awaitSettled(ctx, item)
	if len(item.proofs) > 0 {
		// Its finals may wait for the mail of a new half, which cannot start until the stretch before is closed.
		if w.open != nil && stretchOf(item.stampMs) > w.open.seal.StartMs && item.run == w.fedBy && item.run == w.run.Load() {
			w.writingMs.Store(item.stampMs)
			if err := w.closeLast(ctx, item.sequence); err != nil {
				return fmt.Errorf("closing a stretch: %w", err)
			}
		}
		w.stopEncoding()
	}
	proven := awaitProofs(ctx, item.proofs)
	if item.run != w.run.Load() || ctx.Err() != nil {
		return ctx.Err()
	}
	if item.sequence > w.next || item.run != w.fedBy {
		w.fedBy = item.run
		if err := w.reach(ctx, item.sequence); err != nil {
			return err
		}
	}
	if item.ends {
		return w.closeLast(ctx, item.sequence)
	}
	if w.leaveToPeers(ctx, item); item.sequence != w.next {
		return nil
	}
	if w.writeDelay() > behindAfter {
		w.encodeMore(ctx) // or all that are overdue would run at once
	} else if item.record == nil {
		w.pace.Yield(ctx)
	}
	entry, err := w.entryOf(ctx, item)
	// The log may have moved to another node for good, and the other sectors must not wait with this one.
	for ; errors.Is(err, log.ErrNotHeld); entry, err = w.entryOf(ctx, item) {
		w.stopEncoding()
		if w.writingMs.Store(0); !sleep.For(ctx, lookAgainAfter) || item.run != w.run.Load() {
			return ctx.Err()
		}
	}
	if !proven || errors.Is(err, log.ErrTrimmed) {
		return w.reach(ctx, item.sequence+1)
	} else if err != nil {
		return err
	}
	return w.add(ctx, entry, item.proofs, false)
}

// reach starts over from the newest closed stretch, and writes at least up to a sequence.
func (w *writer) reach(ctx context.Context, sequence uint64) error {
	w.stopEncoding()
	if err := w.checkRoom(); err != nil {
		return err
	}
	w.awaitInherited(ctx)
	newest, err := w.newest(ctx)
	if err != nil {
		return err
	}
	w.follow(newest)
	if newest = w.leaveGap(ctx, newest); w.next >= sequence {
		return nil
	}
	if newest = w.awaitReplicasSteps(ctx, newest, sequence); w.next >= sequence {
		return nil
	}
	replay, err := w.replayAfter(ctx, newest)
	if err != nil {
		return err
	}
	// A replay computes every step a second time, so it ends where the queue can take over.
	w.queue.drop()
	for last := w.applied.Load(); w.next <= last; {
		item, err := replay.step(ctx)
		if errors.Is(err, errEnd) {
			if len(replay.ahead) > 0 && w.fedBy == w.run.Load() && sleep.For(ctx, lookAgainAfter) { // a final waits for mail
				continue
			}
			break
		}
		if err == nil {
			err = w.addReplayed(ctx, item)
		}
		if err != nil {
			return fmt.Errorf("catching up with the log: %w", err)
		}
	}
	return nil
}

func (w *writer) addReplayed(ctx context.Context, item *applied) error {
	defer w.stopEncoding()
	w.writingMs.Store(item.StampMs)
	w.pace.Yield(ctx)
	var proofs []*proof
	for i, cut := range item.cuts {
		if cut.Eager() {
			w.giveWayToSteps(ctx)
			cut.Prepare() // or the watch would pin every live step until the next checkpoint
			p := newProof(cut, item.last)
			p.covered = w.joint.covers(cut)
			proofs = append(proofs, w.fill(p, cut, false))
		}
		item.cuts[i] = nil // each pins its step, and one record has all of an outage's
	}
	item.Verdicts = w.joint.given(item.Entry)
	return w.add(ctx, item.Entry, proofs, true)
}

func (a *Archive) checkRoom() error {
	if disk, err := measureDisk(a.config.Dir); err == nil && disk.FreeBytes < folder.MinFreeBytes {
		return fmt.Errorf("the disk of %s is full: make room, or shorten the retention", a.config.Dir)
	}
	return nil
}
