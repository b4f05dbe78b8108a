package archive

import (
	"context"
	"errors"

	"coastpic/internal/sector"
)

// A reader of whole pictures asks for one second after another. To start each from a checkpoint would cost up to
// thirty steps and 28 s of records, so the replay that has just answered is kept, and the next second costs a step or two.

// cursor is a replay that has stopped just after a cut.
type cursor struct {
	*replay
	reachedMs int64 // the newest stamp that it has applied
}

func (a *Archive) cursorFor(ctx context.Context, want wanted) (*cursor, error) {
	dueMs := sector.CutMs(want.timeMs, want.first)
	fromMs := dueMs - stretchMs // a cursor from then on is no further away than a checkpoint
	for a.isThinned(stretchOf(fromMs)) {
		fromMs -= stretchMs
	}
	c, found := a.leftovers.cursors.take(func(c *cursor) bool {
		nearby := fromMs <= c.reachedMs && c.reachedMs < dueMs
		return nearby && c.Archive == a && !c.foreign && !c.diverged && c.state.FinalsOnly == want.final()
	})
	if found {
		return c, nil
	}
	a.leftovers.cursors.keep(concurrentPictures - int(a.leftovers.busy.Load()))
	r, err := a.resumeToCut(ctx, dueMs)
	if err != nil {
		return nil, err
	}
	r.state.FinalsOnly = want.final()
	return &cursor{replay: r}, nil
}

// resumeToCut starts a replay at the last checkpoint before the cuts of a time.
func (a *Archive) resumeToCut(ctx context.Context, dueMs int64) (*replay, error) {
	byMs := dueMs - sector.CutMs(0, sector.FinalRevision) - 1 // the last second that was final before then
	// Just after an upgrade, no stretch has that snapshot yet.
	newest := a.ownNewest()
	if b := a.remainsAfter(ctx, newest); b.Rules == a.rules && dueMs > b.ClockMs {
		return a.replayRemains(ctx, &b, newest)
	}
	seal, err := a.atOrBefore(ctx, dueMs)
	if err != nil {
		return nil, err
	}
	if seal != nil && seal.RulesAt(dueMs) != a.rules {
		return nil, ErrNotKept
	}
	return a.resume(ctx, seal, byMs, forPictures)
}

// advance feeds the cursor until the wanted cut has been made, or can no longer be, and then it returns nil. It also
// returns the log's clock when it made that cut, which after an outage is later than the cut was due.
func (c *cursor) advance(ctx context.Context, want wanted) (found *sector.Cut, clockMs int64, err error) {
	pace := c.requestPace()
	for c.reachedMs < sector.CutMs(want.timeMs, want.last) {
		pace.AwaitBudgets(ctx) // a replay takes seconds, and goes on after its request has ended
		if pace.Yield(ctx); c.config.Queue.CatchingUp() {
			return nil, 0, ErrBusy // and its memory is let go
		}
		item, err := c.step(ctx)
		if errors.Is(err, errEnd) {
			if cut, madeMs := c.overtaking(want); cut != nil {
				return cut, madeMs, nil
			}
			break
		}
		if err != nil {
			return nil, 0, err
		}
		c.reachedMs = max(c.reachedMs, item.StampMs)
		for _, cut := range item.cuts {
			if want.matches(cut) {
				found, clockMs = cut, c.reachedMs
			} else if cut.Eager() && found == nil {
				cut.Prepare() // or all the steps since the checkpoint would run without a pause
			}
		}
	}
	if want.last == sector.FinalRevision && (found == nil || !found.Final) {
		if skipped := c.state.SkippedFinal(want.timeMs); skipped != nil {
			return skipped, c.reachedMs, nil
		}
	}
	return found, clockMs, nil
}

// overtaking returns the newest wanted cut that has been handed out ahead of a final which still waits for mail, or nil.
// The cursor cannot pass that final, but the replicas have served the cut.
func (c *cursor) overtaking(want wanted) (found *sector.Cut, clockMs int64) {
	reachedMs := c.reachedMs
	for _, item := range c.ahead {
		reachedMs = max(reachedMs, item.StampMs)
		for _, cut := range item.cuts {
			if !c.state.Holds(cut) && want.matches(cut) {
				found, clockMs = cut, reachedMs
			}
		}
	}
	return found, clockMs
}
