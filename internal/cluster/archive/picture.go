package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"coastpic/internal/cluster/process"
	"coastpic/internal/sector"
)

// Newest asks for the last revision of a second.
const Newest = -1

// concurrentPictures bounds the work that old pictures may take from the present ones.
const concurrentPictures = 2

const recomputeWithin = time.Minute

// Cut recomputes one revision of a kept second. Its picture has the bytes that were served live.
func (a *Archive) Cut(ctx context.Context, timeMs int64, revision int) (*sector.Cut, error) {
	want := wanted{timeMs, revision, revision}
	if revision == Newest {
		want.first, want.last = 0, sector.FinalRevision
		if a.clockMs.Load() >= sector.CutMs(timeMs, sector.FinalRevision) {
			want.first = sector.FinalRevision
		}
	}
	if timeMs <= 0 || timeMs%1000 != 0 || timeMs > a.clockMs.Load() || want.first < 0 || want.last > sector.FinalRevision {
		return nil, ErrNotKept
	}
	cut, err := share(ctx, &a.recomputing, fmt.Sprint(want), func(ctx context.Context) (*sector.Cut, error) { return a.recompute(ctx, want) })
	if errors.Is(err, errMissing) && timeMs < a.keptFromMs()+expiryMarginMs {
		return nil, ErrNotKept
	}
	return cut, err
}

// share does work once for all who want it at once, as a view does for each of its regions. It belongs to none of them, since the first may leave.
func share[T any](ctx context.Context, flights *singleflight.Group, key string, work func(context.Context) (T, error)) (none T, err error) {
	done := flights.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recomputeWithin)
		defer cancel()
		return work(ctx)
	})
	select {
	case <-ctx.Done():
		return none, ctx.Err()
	case result := <-done:
		return result.Val.(T), result.Err
	}
}

func (a *Archive) recompute(ctx context.Context, want wanted) (*sector.Cut, error) {
	done, err := a.admit(ctx, a.reading)
	if err != nil {
		return nil, err
	}
	defer done()
	c := a.cursors.take(a.index, want)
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
	if cut == nil || cut.Eager() && !cut.HasPictures() {
		return nil, ErrNotKept
	}
	return cut, a.checkServed(ctx, cut, stretchOf(c.answerCutMs))
}

// wanted is the newest of a range of revisions of one second.
type wanted struct {
	timeMs      int64
	first, last int
}

func (w wanted) matches(cut *sector.Cut) bool {
	return cut.TimeMs == w.timeMs && w.first <= cut.Revision && cut.Revision <= w.last
}

func (a *Archive) newCursor(ctx context.Context, want wanted) (*cursor, error) {
	dueMs := sector.CutMs(want.timeMs, want.first)
	byMs := dueMs - sector.CutMs(0, sector.FinalRevision) - 1 // the last second that was final before then
	if checkpoint, found := a.unsealed.checkpointBy(byMs); found {
		r, err := a.resumeFrom(ctx, checkpoint, forPictures)
		return &cursor{replay: r}, err
	}
	seal, err := a.atOrBefore(ctx, dueMs)
	if err != nil {
		return nil, err
	}
	if seal != nil && seal.Rules != a.rules && dueMs <= seal.ClockMs {
		return nil, ErrNotKept
	}
	r, err := a.resume(ctx, seal, byMs, forPictures)
	return &cursor{replay: r}, err
}

// advance feeds the cursor until the wanted cut has been made, or can no longer be. It may return nil.
func (c *cursor) advance(ctx context.Context, want wanted) (found *sector.Cut, err error) {
	if c.answer != nil && want.matches(c.answer) {
		found = c.answer
	}
	var pace process.Background
	for c.reachedMs < sector.CutMs(want.timeMs, want.last) {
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
			} else if cut.Eager() && found == nil {
				cut.Prepare() // or all the steps since the checkpoint would run without a pause
			}
		}
	}
	c.answer = found
	return found, nil
}
