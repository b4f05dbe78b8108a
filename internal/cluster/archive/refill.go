package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

// While a node lacks a stretch, the cluster has a copy too few of reports that cannot be replaced. The
// scrub would find the gap in the end, but it reads every byte and gives way to all other work. So
// gaps have a task of their own, which looks only at sizes, waits for no turn, and never starts over.

const refillEvery = 250 * time.Millisecond

// span is the stretches from one back to, but without, another.
type span struct{ startMs, afterMs int64 }

// refill copies from the peers the stretches that a new or returning disk lacks.
type refill struct {
	*Archive
	// Every stretch up to throughMs is on this disk, on no node's, or in a gap.
	throughMs int64
	gaps      []span
}

func (r *refill) pass(ctx context.Context) {
	if !r.config.Log.Holds(r.id) {
		return
	}
	newestMs := r.ownAtOrBefore(endOfTime) // a peer's newer one is being closed here too
	spans := slices.Insert(r.gaps, 0, span{newestMs, r.throughMs})
	r.gaps, r.throughMs = nil, newestMs
	for _, s := range spans {
		for gap, err := range r.failures(ctx, s, r.copyIfMissing) {
			if !nobodyHas(err) {
				r.gaps = append(r.gaps, gap)
			}
		}
	}
	if len(r.gaps) == 0 && ctx.Err() == nil {
		r.refilledMs.Store(newestMs)
	}
}

func (r *refill) copyIfMissing(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	if seal, err := r.shelf.Seal(startMs); err == nil && r.shelf.HasFiles(seal) {
		return seal, nil
	}
	r.refilledMs.Store(gapFound)
	r.awaitRecovery()
	return r.checkWhole(ctx, startMs)
}

// awaitRecovery leaves the links to the few files that the live picture waits for.
func (a *Archive) awaitRecovery() {
	a.recovering.Lock()
	defer a.recovering.Unlock()
}

// gapFound is before any stretch from which a replica can have recovered.
const gapFound = -1

// refilling also holds from a recovery until the refill has looked, since that may have leapt over any amount of history.
func (a *Archive) refilling() bool {
	return a.refilledMs.Load() < a.recoveredMs.Load() && a.config.Log.Holds(a.id)
}

// Whole returns nil if the node lacks no history of its sectors that a peer may have. Until then its disk counts as failed.
func (h *History) Whole() error {
	for _, a := range h.archives() {
		if a.refilling() {
			return fmt.Errorf("it serves, but is still checking or copying the history of %s: replace no other disk until it has", a.id)
		}
	}
	return nil
}

// failures reads a span's kept stretches, newest first. Each seal names the stretch before it, so a gap shows.
// It yields what it passes over after each that cannot be read: as far back as the next that any node lists.
func (a *Archive) failures(ctx context.Context, s span, read func(context.Context, int64) (*shelf.Seal, error)) iter.Seq2[span, error] {
	return func(yield func(span, error) bool) {
		if s.startMs <= s.afterMs {
			return
		}
		afterMs := max(s.afterMs, a.keptFromMs()-1, 0)
		for startMs := s.startMs; startMs > afterMs && ctx.Err() == nil; {
			seal, err := read(ctx, startMs)
			if err == nil {
				startMs = seal.PreviousMs
				continue
			}
			listed := a.askForStarts(ctx, request{Ask: askAtOrBefore, Ms: startMs - 1})
			olderMs := slices.Max(append(listed, a.ownAtOrBefore(startMs-1), s.afterMs))
			if ctx.Err() != nil || !yield(span{startMs, olderMs}, err) {
				return
			}
			startMs = olderMs
		}
	}
}

// ownAtOrBefore returns the start of the newest stretch on this disk that starts by a time, or 0.
func (a *Archive) ownAtOrBefore(ms int64) int64 {
	return slices.Max(append(firstOf(a.shelf.BackFrom(ms)), 0))
}

// nobodyHas reports whether a repair failed because every peer was heard to lack the stretch.
func nobodyHas(err error) bool { return errors.Is(err, errNoCopy) && !errors.Is(err, errUnanswered) }
