package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// Newest asks for the last revision of a second.
const Newest = -1

// concurrentPictures bounds the work that old pictures may take from the present ones.
const concurrentPictures = 2

// recomputeWithin allows for five minutes of the full coast, from a thinned checkpoint. Whoever asks again meanwhile joins the same work.
const recomputeWithin = 10 * time.Minute

// Cut recomputes one revision of a kept second. Its picture has the bytes that were served live.
func (a *Archive) Cut(ctx context.Context, timeMs int64, revision int) (*sector.Cut, error) {
	if err := a.checkBegun(); err != nil {
		return nil, err
	}
	want := wanted{timeMs, revision, revision}
	if revision == Newest {
		want.first, want.last = 0, sector.FinalRevision
		if a.clockMs.Load() >= sector.CutMs(timeMs, sector.FinalRevision) {
			want.first = sector.FinalRevision
		}
	}
	if timeMs <= 0 || timeMs%1000 != 0 || want.first < 0 || want.last > sector.FinalRevision {
		return nil, ErrNotKept
	}
	if timeMs > a.clockMs.Load() {
		return nil, ErrNotReached
	}
	if revision == 0 && a.sealedWithoutFirst(ctx, timeMs) {
		return nil, a.whyNoFirst(ctx, timeMs)
	}
	cut, err := share(ctx, &a.recomputing, fmt.Sprint(want), func(ctx context.Context) (*sector.Cut, error) { return a.recompute(ctx, want) })
	if errors.Is(err, ErrNotKept) && want.first < want.last && a.hasCut(timeMs, sector.FinalRevision) {
		return a.Cut(ctx, timeMs, Newest) // older rules began that second, and these have cut its final while the request waited
	}
	if errors.Is(err, errMissing) && timeMs < a.wantedFromMs()+a.marginMs() {
		return nil, ErrNotKept
	}
	return cut, err
}

// sealedWithoutFirst reports whether the stretch that cut a second stores no revision 0 of it. That spares a replay, which in a gap is a long one.
func (a *Archive) sealedWithoutFirst(ctx context.Context, timeMs int64) bool {
	dueMs := sector.CutMs(timeMs, 0)
	seal, err := a.closingAt(ctx, dueMs)
	if err != nil || seal == nil || seal.AfterLoss || seal.Tracks == nil {
		return false
	}
	if seal.BeginMs >= dueMs { // then the stretch before must be known to have ended sooner
		if previous, err := a.seal(ctx, seal.PreviousMs); err != nil || previous == nil || previous.ClockMs >= dueMs {
			return false
		}
	}
	_, err = a.Stored(ctx, timeMs, 0)
	return errors.Is(err, ErrNotKept)
}

// whyNoFirst takes a second of which history has no revision 0. Consoles may have got one all the same: before a restore, or before an upgrade that lost it.
func (a *Archive) whyNoFirst(ctx context.Context, timeMs int64) error {
	dueMs := sector.CutMs(timeMs, 0)
	seal, _ := a.atOrBefore(ctx, dueMs)
	next, _ := a.closingAt(ctx, dueMs)
	cluster, _ := a.config.Cluster()
	if next = cmp.Or(next, &shelf.Seal{Cluster: cluster}); seal != nil && seal.Cluster != next.Cluster || next.LostPictures.FromMs <= dueMs && dueMs <= next.LostPictures.ToMs {
		return ErrNotKept
	}
	return ErrNeverPublished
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
	if want.first == want.last { // or else a newer revision may have been cut since
		if kept, found := a.leftovers.answers.find(func(k answered) bool { return k.archive == a && want.matches(k.cut) }); found {
			return kept.cut, nil
		}
	}
	done, err := a.admit(ctx, a.reading)
	if err != nil {
		return nil, err
	}
	defer done()
	a.leftovers.busy.Add(1)
	defer a.leftovers.busy.Add(-1)
	c, err := a.cursorFor(ctx, want)
	if err != nil {
		return nil, err
	}
	cut, clockMs, err := c.advance(ctx, want)
	if err != nil {
		return nil, err
	}
	defer a.leftovers.cursors.put(c)
	if cut == nil && !c.foreign && !c.diverged {
		if c.reachedMs < sector.CutMs(want.timeMs, want.first) {
			return nil, ErrNotReached
		} else if want.last == 0 {
			return nil, a.whyNoFirst(ctx, want.timeMs)
		}
	}
	if cut == nil || cut.Eager() && !cut.HasPictures() {
		return nil, ErrNotKept
	}
	if err := a.checkServed(ctx, cut, stretchOf(clockMs)); err != nil && c.diverged {
		return nil, ErrNotKept
	} else if err != nil {
		return nil, err
	}
	a.leftovers.answers.put(answered{a, cut})
	return cut, nil
}

// answered is a cut that has been recomputed and checked.
type answered struct {
	archive *Archive
	cut     *sector.Cut
}

// wanted is the newest of a range of revisions of one second.
type wanted struct {
	timeMs      int64
	first, last int
}

func (w wanted) final() bool { return w.first == sector.FinalRevision }

func (w wanted) matches(cut *sector.Cut) bool {
	return cut.TimeMs == w.timeMs && w.first <= cut.Revision && cut.Revision <= w.last && !cut.PassedOver()
}
