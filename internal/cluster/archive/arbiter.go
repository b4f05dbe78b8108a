package archive

import (
	"context"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// A replica that decides between two others has only their snapshots to begin with. One that has the error would make it side with
// the faulty replica, and an error can lie in a snapshot for a while before any digest shows it. So those that differ close no stretch
// meanwhile, and the arbiter takes no bookmark, and goes one stretch further back than it need.

// Withhold keeps the writer from going beyond the step that was due at some time, or ends that if the time is 0.
func (a *Archive) Withhold(fromMs int64) { a.disputedMs.Store(fromMs) }

func (w *writer) awaitSettled(ctx context.Context, item *queued) {
	withheld := func() bool {
		fromMs := w.disputedMs.Load()
		return fromMs != 0 && item.stampMs >= fromMs && item.run == w.run.Load()
	}
	for withheld() && sleep.For(ctx, lookAgainAfter) {
		w.stopEncoding()
		w.writingMs.Store(0)
	}
}

func (a *Archive) isDisputed() bool { return a.config.Disputed != nil && a.config.Disputed(a.index) }

// beforeDispute returns the stretch that a recovery goes on from, in place of the newest.
func (a *Archive) beforeDispute(ctx context.Context, newest *shelf.Seal) *shelf.Seal {
	if newest == nil || !a.isDisputed() || newest.Rules != a.rules || !a.inLog(newest.Entry()) {
		return newest
	}
	previous, err := a.seal(ctx, newest.PreviousMs)
	if err != nil || previous == nil || previous.LastSequence+1 != newest.FirstSequence || previous.RulesAfter() != a.rules {
		return newest
	}
	return previous
}
