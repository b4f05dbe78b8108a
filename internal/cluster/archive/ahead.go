package archive

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// History gives way to the present, so it can be any distance behind, and a restart must not depend on it. If a bookmark is far
// ahead of the newest closed stretch, the replica begins with the bookmark's own, and reads only the two minutes before that, for its
// ledger. The records between stay in the log, which is trimmed by seals alone, until a writer has replayed them.

// leastAheadMs keeps an ordinary restart from leaving steps to the writer, which would cost more than it saved.
const leastAheadMs = 2 * stretchMs

// recallAhead returns a replay that has applied the log up to the stretch of a bookmark far ahead of a seal, or nil if there is none to take.
func (a *Archive) recallAhead(ctx context.Context, seal *shelf.Seal) (*replay, error) {
	if seal == nil || !a.logIsFarAhead(ctx, seal) {
		return nil, nil
	}
	// A newer stretch has been passed over as disputed, and the bookmarks rest on one side of that.
	if a.lastRead().AnyContested() {
		return nil, nil
	}
	var mark shelf.Bookmark
	state, spared := a.resumeAtBookmark(ctx, func(b *shelf.Bookmark) bool {
		mark = *b
		return isFarAhead(b, seal)
	})
	if state == nil {
		return nil, nil
	}
	mark.State, mark.Tracks = nil, nil
	r, err := a.readToOpening(ctx, state, seal, mark.Openings)
	// Only a replica that follows the log through a division learns at which record that is, and can start the new half.
	followsSeal := func(d coast.Division) bool { return d.AtMs > seal.ClockMs }
	if r == nil || err != nil || state.OpenedAsHalf() || slices.ContainsFunc(state.Divisions(), followsSeal) {
		return nil, err
	}
	a.opening.spared, a.opening.all = spared, mark.Openings[:len(mark.Openings)-1]
	a.recent.lack(state.ClockMs())
	a.unsealed.forgetAll()
	a.aheadAt.Store(&mark)
	a.logger.Warn("history is far behind, so the replica begins ahead of it", "history_to_ms", seal.ClockMs, "from_ms", state.ClockMs())
	return r, nil
}

// logIsFarAhead spares an ordinary restart the questions to its peers. The log must have all that follows the seal:
// if some of that is lost, no ledger can be rebuilt across it.
func (a *Archive) logIsFarAhead(ctx context.Context, seal *shelf.Seal) bool {
	first, last, _ := a.config.Log.Span(a.id) // the recovery has just seen that it is held
	stampMs, _ := a.stampOf(ctx, last, searchTimeout)
	return first <= seal.LastSequence+1 && last > seal.LastSequence && stampMs > seal.ClockMs+leastAheadMs
}

func isFarAhead(b *shelf.Bookmark, seal *shelf.Seal) bool {
	followsSeal := slices.ContainsFunc(b.Openings, func(o shelf.Opening) bool { return o.After == seal.LastSequence })
	return followsSeal && b.After > seal.LastSequence && b.StampMs > seal.ClockMs+leastAheadMs
}

// readToOpening feeds a resumed sector what it needs to give verdicts from the last of some openings on. It returns nil if a ledger is not to be had.
func (a *Archive) readToOpening(ctx context.Context, state *sector.Sector, seal *shelf.Seal, openings []shelf.Opening) (r *replay, err error) {
	previous, last := openings[len(openings)-2], openings[len(openings)-1]
	picturesFromMs, _ := state.ReplayFromMs()
	// After a long outage no record is recent enough to matter, but the sector still needs the log's clock.
	fromMs := min(picturesFromMs, sector.LedgerFromMs(last.StartMs), previous.StartMs)
	if fromMs <= seal.ClockMs {
		lines, err := a.ledgersTo(ctx, seal)
		if err != nil {
			return nil, ctx.Err()
		}
		r, err := a.recallThrough(ctx, state, seal, lines)
		if err != nil {
			return nil, err
		}
		return r, r.finish(ctx, last.After)
	}
	r = &replay{state: state, checkpointCutMs: endOfTime}
	if r.entries, err = a.entriesFrom(ctx, fromMs); err != nil {
		return nil, err
	}
	for _, o := range openings {
		if o.StartMs <= fromMs {
			r.next = max(r.next, o.After+1)
		}
	}
	return r, r.finish(ctx, last.After)
}

// leaveGap comes before a writer replays the stretches that its replica has passed over. That takes as much as the present does, so the
// present goes first, and one replica does it for all. It returns the stretch that the writer then follows.
func (w *writer) leaveGap(ctx context.Context, newest *shelf.Seal) *shelf.Seal {
	mark := w.aheadAt.Load()
	if mark == nil || newest == nil || w.next > mark.After {
		return newest
	}
	reading := func() bool { return w.config.Log.NowMs()-w.clockMs.Load() > bookmarkWithinMs }
	for began := time.Now(); reading() && time.Since(began) < catchUpWithin && sleep.For(ctx, besideSteps); {
		continue
	}
	for tried := uint64(0); tried != w.next && w.next <= mark.After; {
		tried = w.next
		if stampMs, logged := w.stampOf(ctx, tried, searchTimeout); logged {
			w.writingMs.Store(stampMs)
			w.giveWayToSteps(ctx)
			w.leaveToPeers(ctx, &queued{sequence: tried, stampMs: stampMs, run: w.fedBy})
		}
	}
	return new(w.previous)
}
