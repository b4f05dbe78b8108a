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

// scrub reads every kept stretch, newest first, and takes from the peers those that are damaged or
// missing. Each seal names the stretch before it, so a gap shows.
func (a *Archive) scrub(ctx context.Context) {
	if !a.config.Log.Holds(a.id) {
		return
	}
	keptFromMs := a.keptFromMs()
	var lost []int64
	for startMs := a.startBefore(ctx, endOfTime); startMs > 0 && startMs >= keptFromMs; {
		seal, err := a.scrubStretch(ctx, startMs)
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			startMs = seal.PreviousMs
		default:
			older := a.startBefore(ctx, startMs)
			// History that no node has, with none before it, has expired or was not restored.
			wanted := older > 0 || startMs == slices.Max(append(firstOf(a.shelf.BackFrom(startMs)), 0))
			if wanted && a.lostForGood(startMs, err) {
				lost = append(lost, startMs)
			}
			startMs = older
		}
	}
	a.health.update(func(s *SectorStatus) { s.ScrubbedMs, s.LostMs = time.Now().UnixMilli(), lost })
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

// startBefore returns the start of the last stretch before a time that any node lists, or 0. The newest is this node's own.
func (a *Archive) startBefore(ctx context.Context, ms int64) int64 {
	starts := firstOf(a.shelf.BackFrom(ms - 1))
	if ms == endOfTime {
		return slices.Max(append(starts, 0)) // a peer's newer one is being closed here too
	}
	return slices.Max(append(append(starts, 0), a.askForStarts(ctx, request{Ask: askAtOrBefore, Ms: ms - 1})...))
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
