package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

// While a node lacks a stretch, the cluster has a copy too few of reports that cannot be replaced. The
// scrub would find the gap in the end, but it reads every byte and gives way to all other work. So
// gaps have a task of their own, which looks only at sizes, waits for no turn, and never starts over.

const refillEvery = 250 * time.Millisecond

// span is the stretches from one back to, but without, another.
type span struct{ startMs, afterMs int64 }

// refill follows the chain back from the log. It copies the stretches that this disk lacks, and sets aside its strays.
type refill struct {
	*Archive
	// Every stretch up to throughMs is on this disk, on no node's, or in a walk that is stuck.
	throughMs int64
	stuck     []walk
}

// walk is a span that the refill has yet to get through.
type walk struct {
	span
	chained bool // nothing is missing between the log and its start, so what it passes over is a stray
	retry   bool
}

func (r *refill) pass(ctx context.Context) {
	if !r.config.Log.Holds(r.id) {
		return
	}
	r.reachLog(ctx)
	head, standing, err := r.ownHead(ctx) // a peer's newer one is being closed here too
	if err != nil || standing != confirmed {
		return
	}
	if head != nil && r.throughMs == 0 {
		r.learnBeginning(ctx) // exports need it long before the refill gets there
	}
	headMs := cmp.Or(head, new(shelf.Seal)).StartMs
	grown := headMs != r.throughMs || len(r.stuck) > 0
	walks := slices.Insert(r.stuck, 0, walk{span: span{headMs, r.throughMs}, chained: true})
	r.stuck, r.throughMs = nil, headMs
	for _, w := range walks {
		r.follow(ctx, w)
	}
	if len(r.stuck) == 0 && ctx.Err() == nil {
		r.health.update(func(s *SectorStatus) { s.waitsFor = "" })
		r.wholeBefore.Store(lastSequenceOf(head) + 1)
		if grown {
			r.checkForks()
		}
	}
}

// reachLog copies the peers' newest stretch if the log has been trimmed past this disk's, so that the chain has a head that
// the log confirms. The writer would do so in the end, but it gives way under load.
func (r *refill) reachLog(ctx context.Context) {
	first, _, err := r.config.Log.Span(r.id)
	if err != nil || r.wholeBefore.Load() >= first || lastSequenceOf(r.ownNewest())+1 >= first {
		return
	}
	r.awaitRecovery()
	_, _ = r.newestUpheld(ctx) // the next pass tries again
}

// follow copies what it can beyond a stretch that is not to be had just now. A retry gets no further until that one is.
func (r *refill) follow(ctx context.Context, w walk) {
	stuck := false
	read := func(ctx context.Context, startMs int64) (*shelf.Seal, error) {
		seal, err := r.copyIfMissing(ctx, startMs)
		if err == nil && w.chained {
			err = r.pruneBefore(seal)
		}
		return seal, err
	}
	for gap, err := range r.failures(ctx, w.span, r.wantedFromMs(), read) {
		if !stuck && !r.hasEnded(ctx, gap.startMs) && !nobodyHas(err) {
			stuck, r.stuck = true, append(r.stuck, walk{span{gap.startMs, w.afterMs}, w.chained, true})
			r.wholeBefore.Store(0)
			r.health.update(func(s *SectorStatus) { s.waitsFor = fmt.Sprintf(" (%s)", strings.ReplaceAll(err.Error(), "\n", "; ")) })
		}
		if w.chained = false; stuck && w.retry {
			return
		}
	}
}

// hasEnded reports whether a missing stretch is from before the history's beginning.
func (r *refill) hasEnded(ctx context.Context, startMs int64) bool {
	if r.nobodyLists(ctx, startMs, shelf.Backward) {
		_ = r.shelf.Begin(startMs + 1) // or else it is learned again
		return true
	}
	return startMs < r.learnBeginning(ctx)
}

// learnBeginning takes the latest that a peer has noted. Only they may know it, if a node that is now dead has had its say.
func (r *refill) learnBeginning(ctx context.Context) (beginsMs int64) {
	for _, answer := range r.askAll(ctx, r.config.Peers(), request{Ask: askBeginning}, searchTimeout) {
		var notedMs int64
		if json.Unmarshal(answer, &notedMs) == nil {
			beginsMs = max(beginsMs, notedMs)
		}
	}
	_ = r.shelf.Begin(beginsMs) // or else it is learned again
	return beginsMs
}

func (r *refill) copyIfMissing(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	if seal, err := r.shelf.Seal(startMs); err == nil && r.shelf.HasFiles(seal) {
		return seal, nil
	}
	r.wholeBefore.Store(0)
	r.awaitRecovery()
	return r.checkWhole(ctx, startMs)
}

// awaitRecovery leaves the links to the few files that the live picture waits for.
func (a *Archive) awaitRecovery() {
	a.recovering.Lock()
	defer a.recovering.Unlock()
}

// failures reads a span's stretches from a time on, newest first. Each seal names the stretch before it, so a gap shows.
// It yields what it passes over after each that cannot be read: as far back as the next that any node lists.
func (a *Archive) failures(ctx context.Context, s span, fromMs int64, read func(context.Context, int64) (*shelf.Seal, error)) iter.Seq2[span, error] {
	return func(yield func(span, error) bool) {
		if s.startMs <= s.afterMs {
			return
		}
		afterMs := max(s.afterMs, fromMs-1, 0)
		for startMs := s.startMs; startMs > afterMs && ctx.Err() == nil; {
			seal, err := read(ctx, startMs)
			if err == nil {
				startMs = seal.PreviousMs
				continue
			}
			older, _ := a.locate(ctx, startMs-1, shelf.Backward)
			olderMs := max(older.startMs, s.afterMs)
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
