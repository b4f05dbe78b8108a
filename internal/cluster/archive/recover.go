package archive

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
)

// Recover returns a sector that has applied every closed stretch, and the sequence that it needs
// next. It reads the newest checkpoint with the records and ledgers around it, however long the
// history, and takes from the peers what this disk lacks. If the history is empty, was made
// under other rules, or ends before the log names any, it returns a new sector and 1.
// If history is far behind, the sector has applied some stretches that are not closed too: see ahead.go.
func (a *Archive) Recover(ctx context.Context) (state *sector.Sector, next uint64, err error) {
	if !a.config.Log.Holds(a.id) {
		return nil, 0, log.ErrNotHeld
	}
	a.recovering.RLock()
	defer a.recovering.RUnlock()
	a.beginRun()
	_ = a.shelf.Begin(0) // so that a backup can tell that a new disk lacks something; the present must not wait for a full one
	a.claimShelf()
	if heir := a.takeHeir(); heir != nil {
		return heir, a.origin.FirstSequence, nil
	}
	newest, err := a.trustedNewest(ctx)
	if err != nil {
		return nil, 0, err
	}
	if newest == nil {
		a.lookForInheritance(ctx)
	}
	if err := a.checkInherited(newest); err != nil {
		return nil, 0, err
	}
	if _, last, err := a.config.Log.Span(a.id); err != nil {
		return nil, 0, err
	} else if newest != nil && newest.LastSequence > last {
		return nil, 0, fmt.Errorf("the history reaches record %d, and the log only %d: %s", newest.LastSequence, last, lostLogAdvice)
	}
	if newest != nil {
		a.recent.forgetThrough(newest.ClockMs)
	}
	if newest != nil && newest.Rules != a.rules {
		_, _ = a.ledgersTo(ctx, newest) // fetched now, so that a Restart need not wait for them
		return sector.New(a.Layout(), a.index), 1, nil
	}
	r, err := a.recallAhead(ctx, newest)
	if r == nil && err == nil {
		r, err = a.recallAtBookmark(ctx, newest)
	}
	if err != nil {
		return nil, 0, err
	}
	if r.foreign || r.founding && newest != nil {
		return sector.New(a.Layout(), a.index), 1, nil
	}
	if err := a.learnForks(ctx, r.state); err != nil {
		return nil, 0, err
	}
	a.unsealed.forgetBefore(lastSequenceOf(newest) + 1)
	a.applied.Store(r.next - 1)
	a.clockMs.Store(r.state.ClockMs())
	return r.state, r.next, nil
}

// recallAtBookmark is recallAfter, but if there is a bookmark the sector makes no cut before that.
func (a *Archive) recallAtBookmark(ctx context.Context, seal *shelf.Seal) (*replay, error) {
	if seal == nil {
		return a.recallAfter(ctx, seal)
	}
	var lines [][]byte
	var recalling errgroup.Group
	recalling.Go(func() (err error) {
		lines, err = a.ledgersTo(ctx, seal)
		return err
	})
	state, spared := a.resumeAtBookmark(ctx, func(b *shelf.Bookmark) bool { return b.After == seal.LastSequence })
	if recalling.Wait() != nil || state == nil {
		return a.recallAfter(ctx, seal)
	}
	a.opening.spared = spared
	return a.recallThrough(ctx, state, seal, lines)
}

// recallThrough makes a sector that has been resumed at a bookmark fit to give verdicts from the end of an earlier stretch on.
func (a *Archive) recallThrough(ctx context.Context, state *sector.Sector, seal *shelf.Seal, ledgers [][]byte) (*replay, error) {
	entries, err := a.entriesFrom(ctx, sector.OpenFromMs(seal.ClockMs))
	if err != nil {
		return nil, err
	}
	r := &replay{entries: entries, state: state, checkpointCutMs: endOfTime}
	if err := r.finish(ctx, seal.LastSequence); err != nil {
		return nil, err
	}
	return r, state.Recall(ledgers)
}

// Restart returns a sector that begins anew at a record, and is ready for it. It has only what was handed
// over, and still recognises a repeat of any report that was accepted before.
func (a *Archive) Restart(ctx context.Context, sequence uint64, stampMs int64, record sector.Record) (*sector.Sector, error) {
	record, err := a.completed(ctx, sequence, stampMs, record)
	if err != nil {
		return nil, err
	}
	state, err := sector.TakeOver(a.Layout(), a.index, stampMs, record)
	if err != nil {
		return nil, err
	}
	finals, err := a.readUpTo(ctx, state, sequence, stampMs)
	if err != nil {
		return nil, err
	}
	if last := a.lastRestart.Load(); last == nil || last.Sequence < sequence {
		a.lastRestart.Store(&table.Entry{Sequence: sequence, StampMs: stampMs, Record: record})
		if lastSequenceOf(a.ownNewest()) < sequence {
			a.uncut.Store(&finals)
			a.recent.await(stampMs)
		}
	}
	return state, nil
}

// readUpTo feeds a sector that has taken over the records before its restart. It returns the finals that the old rules left uncut.
func (a *Archive) readUpTo(ctx context.Context, state *sector.Sector, sequence uint64, stampMs int64) (finals []*sector.Cut, err error) {
	picturesFromMs, fromMs := state.ReplayFromMs()
	seal, lines := a.ledgersBefore(ctx, stampMs)
	if seal != nil {
		fromMs = min(picturesFromMs, state.ActsFromMs(), sector.OpenFromMs(seal.ClockMs))
	}
	before, err := a.entriesFrom(ctx, fromMs)
	if err != nil {
		return nil, err
	}
	for before.logged = sequence; ; {
		entry, err := before.read(ctx)
		if err == nil && seal != nil && entry.Sequence > seal.LastSequence {
			seal, err = nil, state.Recall(lines)
		}
		if err != nil || entry.Sequence >= sequence {
			return append(finals, state.EndEpilogue()...), err
		}
		if err := a.noteFork(state, entry); err != nil {
			return nil, err
		}
		finals = append(finals, state.Apply(entry.StampMs, entry.Record).Cuts...)
	}
}

// completed gives a restart record all that its handover lacks.
func (a *Archive) completed(ctx context.Context, sequence uint64, stampMs int64, restart sector.Record) (sector.Record, error) {
	if last := a.lastRestart.Load(); last != nil && last.Sequence == sequence && last.StampMs == stampMs {
		return last.Record, nil
	}
	restart, err := a.withWholeHandover(ctx, sequence, restart)
	if err != nil || restart.Handover == nil {
		return restart, err
	}
	packed, err := sector.WithSlowReports(a.Layout(), a.index, restart.Handover, a.scansBefore(ctx, sequence))
	if nobodyHas(err) { // a moored ship is better missing for three minutes than the sector stopped for good
		return restart, nil
	}
	if restart.Handover = packed; err != nil {
		return restart, err
	}
	if packed, err = sector.WithPlaces(a.Layout(), a.index, packed, a.scansBefore(ctx, sequence)); nobodyHas(err) {
		return restart, nil
	}
	restart.Handover = packed
	return restart, err
}

func (a *Archive) scansBefore(ctx context.Context, sequence uint64) sector.ScanReader {
	return func(fromMs int64, wanted func(site string) bool, show func(int64, sector.Record) bool) error {
		before, err := a.entriesFrom(ctx, fromMs)
		if err != nil {
			return err
		}
		for before.logged, before.sites = sequence, wanted; ; {
			entry, err := before.read(ctx)
			if err != nil || entry.Sequence >= sequence || !show(entry.StampMs, entry.Record) {
				return err
			}
		}
	}
}

// withWholeHandover gives a restart record the handover that was logged before it in parts, if it was.
func (a *Archive) withWholeHandover(ctx context.Context, sequence uint64, restart sector.Record) (sector.Record, error) {
	parts := sector.PartsOf(restart)
	if parts == nil {
		return restart, nil
	}
	before, err := a.entriesFrom(ctx, parts.FromMs)
	if err != nil {
		return restart, err
	}
	for before.logged = sequence; ; {
		entry, err := before.read(ctx)
		if err != nil {
			return restart, err
		}
		if entry.Sequence >= sequence {
			restart.Handover, err = parts.Whole()
			return restart, err
		}
		parts.Add(entry.Record)
	}
}

func (a *Archive) trustedNewest(ctx context.Context) (*shelf.Seal, error) {
	if _, _, err := a.ownHead(ctx); err != nil {
		return nil, err
	}
	if err := a.replaceMiscomputed(ctx); err != nil {
		return nil, err
	}
	newest, err := a.newestUpheld(ctx)
	if newest == nil {
		return nil, err
	}
	return newest, a.pruneRecent(ctx, newest)
}
