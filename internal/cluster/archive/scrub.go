package archive

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sleep"
)

const (
	scrubRest = 10 * time.Second // between passes
	// scrubIdleFactor is how much longer the scrub rests than it reads.
	scrubIdleFactor = 30
	maxScrubIdle    = time.Second
)

// scrub reads every kept stretch, and takes from the peers those that are damaged or missing.
func (a *Archive) scrub(ctx context.Context) {
	if !a.config.Log.Holds(a.id) {
		return
	}
	var lost []int64
	for gap, err := range a.failures(ctx, span{startMs: a.ownAtOrBefore(endOfTime)}, a.keptFromMs(), a.scrubStretch) {
		// History that no node has, with none before it, has expired or was not restored.
		wanted := gap.afterMs > 0 || a.ownAtOrBefore(gap.startMs) == gap.startMs
		if wanted && a.lostForGood(gap.startMs, err) {
			lost = append(lost, gap.startMs)
		}
	}
	if ctx.Err() == nil {
		a.health.update(func(s *SectorStatus) { s.ScrubbedMs, s.LostMs = time.Now().UnixMilli(), lost })
	}
}

// lostForGood logs a failed repair. A stretch is lost only once every peer has been heard to lack it.
func (a *Archive) lostForGood(startMs int64, err error) bool {
	if nobodyHas(err) {
		a.logger.Error("a stretch of history cannot be repaired: restore it from a backup", "start_ms", startMs, "error", err)
		return true
	}
	a.logger.Warn("could not yet repair a stretch of history, and will try again", "start_ms", startMs, "error", err)
	return slices.Contains(a.health.read().LostMs, startMs)
}

func (a *Archive) scrubStretch(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	a.scrubbing.Lock()
	defer a.scrubbing.Unlock()
	_ = a.config.Queue.GiveWay(ctx, deadline.In(deadline.Past)) // the check sees that ctx has ended
	began := time.Now()
	seal, err := a.checkWhole(ctx, startMs)
	sleep.For(ctx, min(scrubIdleFactor*time.Since(began), maxScrubIdle))
	return seal, err
}

func (a *Archive) checkWhole(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	return readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) { return seal, a.shelf.Check(seal) })
}
