package archive

import (
	"context"
	"sync"
	"sync/atomic"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// A replica that decides between two others has only their snapshots to begin with. One that has the error would make it side with
// the faulty replica, and an error can lie in a snapshot for a while before any digest shows it. So those that differ close no stretch
// meanwhile, and the arbiter takes no bookmark, and goes one stretch further back than it need, and back beyond any snapshot about which they differ.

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

// beforeDispute returns the stretch that a recovery goes on from, in place of the newest. It cannot go back beyond the log.
func (a *Archive) beforeDispute(ctx context.Context, newest *shelf.Seal) *shelf.Seal {
	if newest == nil || !a.isDisputed() {
		return newest
	}
	seal, doubtedMs := a.stretchBefore(ctx, newest), a.checkpoints.digests.doubtedFromMs.Load()
	for isRecent := newest.ClockMs-doubtedMs < logKeepsForRecoveryMs; isRecent && seal != newest && seal.ClockMs >= doubtedMs-1; {
		newest, seal = seal, a.stretchBefore(ctx, seal)
	}
	return seal
}

// stretchBefore returns the same stretch if a recovery could not go on from the one before it.
func (a *Archive) stretchBefore(ctx context.Context, seal *shelf.Seal) *shelf.Seal {
	if seal.Rules != a.rules || !a.inLog(seal.Entry()) {
		return seal
	}
	previous, err := a.seal(ctx, seal.PreviousMs)
	if err != nil || previous == nil || previous.LastSequence+1 != seal.FirstSequence || previous.RulesAfter() != a.rules {
		return seal
	}
	return previous
}

// snapshotDigests are those of the last checkpoints of the replica's run, which it compares with the other replicas'.
type snapshotDigests struct {
	doubtedFromMs atomic.Int64

	mutex sync.Mutex
	run   uint64
	byCut map[int64]string // replaced, never changed
}

func (d *snapshotDigests) note(run uint64, cutMs int64, digest string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	kept := map[int64]string{cutMs: digest}
	for ms, earlier := range d.byCut {
		if d.run == run && ms > cutMs-logKeepsForRecoveryMs {
			kept[ms] = earlier
		}
	}
	d.run, d.byCut = run, kept
}

// SnapshotDigests returns those, by when their finals were cut. The map must not be changed.
func (a *Archive) SnapshotDigests() map[int64]string {
	d := &a.checkpoints.digests
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.run != a.run.Load() {
		return nil
	}
	return d.byCut
}

// DoubtSnapshots says from which time on replicas differ about those.
func (a *Archive) DoubtSnapshots(fromMs int64) { a.checkpoints.digests.doubtedFromMs.Store(fromMs) }
