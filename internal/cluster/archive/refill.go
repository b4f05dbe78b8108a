package archive

import (
	"context"
	"errors"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

// While a node lacks a stretch, the cluster has a copy too few of reports that cannot be replaced. The
// scrub would find the gap in the end, but it reads every byte and gives way to all other work. So
// gaps have a task of their own, which looks only at sizes, waits for nothing, and never starts over.

const refillEvery = time.Second

// refill copies from the peers the stretches that a new or returning disk lacks.
type refill struct {
	*Archive
	// Every stretch that starts after gapMs, up to throughMs, is on this disk or on no node's. gapMs is 0 without a gap.
	gapMs, throughMs int64
}

func (r *refill) pass(ctx context.Context) {
	if !r.config.Log.Holds(r.id) {
		return
	}
	newestMs := r.startBefore(ctx, endOfTime)
	gapMs := r.copyBack(ctx, newestMs, r.throughMs)
	if gapMs == 0 && r.gapMs > 0 {
		gapMs = r.copyBack(ctx, r.gapMs, 0)
	}
	r.gapMs, r.throughMs = gapMs, newestMs
	r.health.update(func(s *SectorStatus) { s.Refilling = gapMs > 0 })
}

// copyBack fetches what is missing from one stretch back to, but without, another. It returns the
// newest stretch that is worth asking for again, or 0.
func (r *refill) copyBack(ctx context.Context, startMs, afterMs int64) (gapMs int64) {
	for keptFromMs := r.keptFromMs(); startMs > afterMs && startMs >= keptFromMs && ctx.Err() == nil; {
		seal, err := r.copyIfMissing(ctx, startMs)
		if err == nil {
			startMs = seal.PreviousMs
			continue
		}
		if !nobodyHas(err) {
			gapMs = max(gapMs, startMs)
		}
		startMs = r.startBefore(ctx, startMs)
	}
	return gapMs
}

func (r *refill) copyIfMissing(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	if r.shelf.Has(startMs) {
		return r.shelf.Seal(startMs)
	}
	r.health.update(func(s *SectorStatus) { s.Refilling = true })
	return r.checkWhole(ctx, startMs)
}

// nobodyHas reports whether a repair failed because every peer was heard to lack the stretch.
func nobodyHas(err error) bool { return errors.Is(err, errNoCopy) && !errors.Is(err, errUnanswered) }
