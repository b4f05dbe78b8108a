package archive

import (
	"context"
	"sync"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/process"
	"coastpic/internal/sector"
)

// A cut pins its reports and its picture, which for a coast are 50 MB a second. All that history needs of it is
// a digest, and now and then a checkpoint. So the replica hands those over as it computes, and no cut waits for the writer.

// firstWithinMs is how long after a revision 0 a final must be cut to show that the replica has passed it over.
const firstWithinMs = 1000

// closingFinalMs into a stretch is the second whose final is cut just before the stretch ends. Its checkpoint keeps a restart short.
const closingFinalMs = stretchMs - sector.LateAfterMs - 1000

// proof is what history keeps of a cut. It may be read once done is closed.
type proof struct {
	cutMs int64
	final bool
	done  chan struct{}

	digest      *shelf.Digest // nil if the cut was never computed
	checkpoints []shelf.Checkpoint
}

func newProof(cut *sector.Cut) *proof {
	return &proof{cutMs: sector.CutMs(cut.TimeMs, cut.Revision), final: cut.Final, done: make(chan struct{})}
}

// fill takes a turn for a checkpoint, since every sector makes one in the same second.
func (h *History) fill(p *proof, cut *sector.Cut) *proof {
	p.digest = &shelf.Digest{TimeMs: cut.TimeMs, Revision: cut.Revision, Digest: cut.Digest()}
	if everyMs := h.checkpointsEveryMs(); cut.Resumable() && cut.TimeMs%everyMs == closingFinalMs%everyMs {
		defer h.packing.await()()
		p.checkpoints = append(p.checkpoints, shelf.NewCheckpoint(cut.TimeMs, cut.Checkpoint()))
	}
	close(p.done)
	return p
}

// awaitProofs reports whether every final has its proof. A revision 0 may go without.
func awaitProofs(ctx context.Context, proofs []*proof) bool {
	for _, p := range proofs {
		select {
		case <-p.done:
		case <-ctx.Done():
			return false
		}
		if p.final && p.digest == nil {
			return false
		}
	}
	return true
}

// owedProofs are those of the cuts that the replica has yet to compute, in the order of the cuts.
type owedProofs struct {
	mutex  sync.Mutex
	proofs []*proof
}

func (o *owedProofs) add(cut *sector.Cut) *proof {
	p := newProof(cut)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.proofs = append(o.proofs, p)
	return p
}

// take removes the proof of a cut at a time, or returns nil. No two cuts that need one are made at the same time.
func (o *owedProofs) take(cutMs int64) *proof {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for i, p := range o.proofs {
		if p.cutMs == cutMs {
			o.proofs = append(o.proofs[:i], o.proofs[i+1:]...)
			return p
		}
	}
	return nil
}

func (o *owedProofs) abandonBefore(cutMs int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for ; len(o.proofs) > 0 && o.proofs[0].cutMs < cutMs; o.proofs = o.proofs[1:] {
		close(o.proofs[0].done)
	}
}

// Computed takes a final or a revision 0 that was given to Add, once the replica has computed it. Finals come in order.
func (a *Archive) Computed(cut *sector.Cut) {
	cutMs := sector.CutMs(cut.TimeMs, cut.Revision)
	if p := a.owed.take(cutMs); p != nil {
		a.fill(p, cut)
	}
	if cut.Final {
		a.owed.abandonBefore(cutMs - firstWithinMs)
	}
}

// checkpointsEveryMs leaves out the checkpoints that only make old pictures quicker, on a node that is short of cores.
func (h *History) checkpointsEveryMs() int64 {
	if process.Behind() || h.longestDelay() > behindAfter {
		return stretchMs
	}
	return checkpointEveryMs
}

// beginRun sets aside all that the replica has added so far.
func (a *Archive) beginRun() {
	a.run.Add(1)
	a.owed.abandonBefore(endOfTime)
}
