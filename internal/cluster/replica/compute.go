package replica

import (
	"context"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/sector"
)

// lateAfterMs is when a record that is not yet applied, or a final that is not yet computed, puts the
// node behind. The next revision 0 is cut 600 ms after a final, and rests on it.
const lateAfterMs = 600

// mindDelay makes all work that can wait give way, if what was due at a time is late.
func (r *replica) mindDelay(dueMs int64) {
	if dueMs != 0 && r.Log.NowMs()-dueMs > lateAfterMs {
		process.FallBehind()
	}
}

// computeEach takes the cuts of one memory in order, since each step is the base of the next.
func computeEach(ctx context.Context, cuts <-chan *sector.Cut, compute func(*sector.Cut)) {
	for ctx.Err() == nil {
		select {
		case cut := <-cuts:
			compute(cut)
		case <-ctx.Done():
		}
	}
}

// computeFirst runs a live step. History keeps its tracks.
func (r *replica) computeFirst(cut *sector.Cut) {
	began := time.Now()
	if r.runStep(cut, &r.firsts) {
		r.observe(cut, "first", time.Since(began))
		if cut.Watched() {
			r.watched.Store(cut)
		}
	}
	r.memory.Computed(cut)
}

func (r *replica) computeFinal(cut *sector.Cut) {
	began := time.Now()
	r.owedMs.Store(sector.CutMs(cut.TimeMs, cut.Revision))
	made := r.runStep(cut, &r.finals)
	r.digests.add(Digest{TimeMs: cut.TimeMs, Digest: cut.Digest()})
	r.owedMs.Store(0)
	r.outbox.addNotices(cut.Mail().Notices)
	r.final.Store(cut)
	if made {
		r.observe(cut, "final", time.Since(began))
		r.observeTracks(cut)
	}
	r.memory.Computed(cut)
}
