package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/region"
)

// Newest asks for the last revision of a second.
const Newest = -1

// concurrentPictures bounds the work that old pictures may take from the present ones.
const concurrentPictures = 2

// settledWithin is how long a reader waits for the record that settles a final.
const settledWithin = 3 * time.Second

// Cut recomputes one revision of a kept second. Its picture has the bytes that were served live.
func (a *Archive) Cut(ctx context.Context, timeMs int64, revision int) (*region.Cut, error) {
	want := wanted{timeMs, revision, revision}
	if revision == Newest {
		want.first, want.last = 0, region.FinalRevision
		if a.clockMs.Load() >= region.CutMs(timeMs, region.FinalRevision) {
			want.first = region.FinalRevision
		}
	}
	if timeMs <= 0 || timeMs%1000 != 0 || timeMs > a.clockMs.Load() || want.first < 0 || want.last > region.FinalRevision {
		return nil, ErrNotKept
	}
	done, err := a.admit(ctx, a.reading)
	if err != nil {
		return nil, err
	}
	defer done()
	cut, err := a.recompute(ctx, want)
	if errors.Is(err, errMissing) && timeMs < a.keptFromMs()+expiryMarginMs {
		return nil, ErrNotKept
	}
	return cut, err
}

func (a *Archive) recompute(ctx context.Context, want wanted) (_ *region.Cut, err error) {
	c := a.cursors.take(a.region, want)
	if c == nil {
		if c, err = a.newCursor(ctx, want); err != nil {
			return nil, err
		}
	}
	cut, err := c.advance(ctx, want)
	if err != nil {
		return nil, err
	}
	defer a.cursors.put(c)
	if cut == nil {
		return nil, ErrNotKept
	}
	return a.checkServed(ctx, cut, stretchOf(c.answerCutMs))
}

// wanted is the newest of a range of revisions of one second.
type wanted struct {
	timeMs      int64
	first, last int
}

func (w wanted) matches(cut *region.Cut) bool {
	return cut.TimeMs == w.timeMs && w.first <= cut.Revision && cut.Revision <= w.last
}

func (a *Archive) newCursor(ctx context.Context, want wanted) (*cursor, error) {
	dueMs := region.CutMs(want.timeMs, want.first)
	byMs := dueMs - region.CutMs(0, region.FinalRevision) - 1 // the last second that was final before then
	if checkpoint, found := a.unsealed.checkpointBy(byMs); found {
		r, err := a.resumeFrom(ctx, checkpoint, forPictures)
		return &cursor{replay: r}, err
	}
	seal, err := a.atOrBefore(ctx, dueMs)
	if err != nil {
		return nil, err
	}
	r, err := a.resume(ctx, seal, byMs, forPictures)
	return &cursor{replay: r}, err
}

// advance feeds the cursor until the wanted cut has been made, or can no longer be. It may return nil.
func (c *cursor) advance(ctx context.Context, want wanted) (found *region.Cut, err error) {
	if c.answer != nil && want.matches(c.answer) {
		found = c.answer
	}
	var pace process.Background
	for c.reachedMs < region.CutMs(want.timeMs, want.last) {
		pace.Yield(ctx)
		item, err := c.step(ctx)
		if errors.Is(err, errEnd) {
			break
		}
		if err != nil {
			return nil, err
		}
		c.reachedMs = max(c.reachedMs, item.StampMs)
		for _, cut := range item.cuts {
			if want.matches(cut) {
				found, c.answerCutMs = cut, c.reachedMs
			} else if cut.Final && found == nil {
				cut.Prepare() // or all the finals since the checkpoint would be one step
			}
		}
	}
	if c.answer = found; found == nil {
		return nil, nil
	}
	briefly, cancel := context.WithTimeout(ctx, settledWithin)
	defer cancel()
	if err = c.awaitSettled(briefly, found); err != nil && briefly.Err() != nil {
		err = fmt.Errorf("the final of %d is not settled yet: %w", found.TimeMs, ErrBusy)
	}
	return found, err
}
