package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
)

// Whatever needs a stretch finds it in one list: the catalogue's, and then the tail. This disk need not have it.
// A history that is opened without its cluster, as to verify it, has only the names of its files for a list.

// listed is a stretch of the list, and the index of its hour's vessels if there is one.
type listed struct {
	catalogue.Stretch
	vessels shown.Roll
}

// stretches yields those that start at a time or beyond it in some direction. It ends after any error.
func (a *Archive) stretches(ctx context.Context, ms int64, direction shelf.Direction) iter.Seq2[listed, error] {
	return func(yield func(listed, error) bool) {
		w := walk{Archive: a, ms: ms, direction: direction, yield: yield}
		if err := w.all(ctx); err != nil && !errors.Is(err, errEnough) {
			yield(listed{}, fmt.Errorf("%w: %w", errMissing, err))
		}
	}
}

// walk is one pass over the list. Each of its parts returns errEnough once no more is wanted.
type walk struct {
	*Archive
	ms        int64
	direction shelf.Direction
	yield     func(listed, error) bool

	c    *catalogue.Catalogue
	next uint64 // where the tail begins
}

func (w *walk) all(ctx context.Context) (err error) {
	if w.config.Bus == nil {
		return w.files()
	}
	var first uint64
	if w.c, first, err = w.current(ctx); err != nil { // the log may be catching up, and what was listed stays so
		if w.c = w.lastRead(); w.c.Next == 0 || ctx.Err() != nil {
			return err
		}
	}
	if w.next = max(w.c.Next, first); w.c.Next < first {
		w.c = new(catalogue.Catalogue)
	}
	parts := []func(context.Context) error{w.unsurveyed, w.hours, w.recentOnes, w.tailOnes}
	if w.direction == shelf.Backward {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		if err := part(ctx); err != nil {
			return err
		}
	}
	return nil
}

// wants reports whether the walk comes to any time between two.
func (w *walk) wants(firstMs, lastMs int64) bool {
	return w.direction == shelf.Forward && lastMs >= w.ms || w.direction == shelf.Backward && firstMs <= w.ms
}

func inOrder[T any](items []T, direction shelf.Direction) iter.Seq2[int, T] {
	if direction == shelf.Backward {
		return slices.Backward(items)
	}
	return slices.All(items)
}

func (w *walk) each(stretches iter.Seq2[int, catalogue.Stretch], vessels shown.Roll) error {
	for _, s := range stretches {
		if s.StartMs >= w.c.FromMs && w.wants(s.StartMs, s.StartMs) && !w.yield(listed{s, vessels}, nil) {
			return errEnough
		}
	}
	return nil
}

func (w *walk) files() error {
	for startMs, err := range w.shelf.Starts(w.ms, w.direction) {
		if err != nil || !w.yield(listed{Stretch: catalogue.Stretch{StartMs: startMs}}, nil) {
			return err
		}
	}
	return nil
}

func (w *walk) tailOnes(ctx context.Context) error {
	if !w.wants(w.c.Newest().StartMs+stretchMs, endOfTime) {
		return nil
	}
	return w.each(inOrder(w.tail(ctx, w.c, w.next), w.direction), nil)
}

func (w *walk) recentOnes(context.Context) error {
	return w.each(inOrder(w.c.Recent, w.direction), nil)
}

func (w *walk) hours(ctx context.Context) error {
	for _, h := range inOrder(w.c.Hours, w.direction) {
		if !w.wants(h.FirstMs, h.LastMs) {
			continue
		}
		// A scrub's walk takes days, in which hours expire or get other files.
		now := w.lastRead()
		if at := slices.IndexFunc(now.Hours, func(other catalogue.Hour) bool { return other.List == h.List }); at >= 0 {
			h = now.Hours[at]
		} else if h.LastMs < now.FromMs {
			continue
		}
		index, err := w.indexOf(ctx, h)
		if err == nil {
			err = w.each(inOrder(index.Stretches, w.direction), index.Vessels)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unsurveyed takes the survey as far as this walk needs it, until some replica has logged the whole.
func (w *walk) unsurveyed(ctx context.Context) error {
	if w.c.Surveys > 0 {
		return nil
	}
	after := w.c.Recent
	if len(after) == 0 {
		after = append(w.tail(ctx, w.c, w.next), catalogue.Stretch{First: w.next})
	}
	if after[0].Known() && !w.wants(0, after[0].PreviousMs) {
		return nil
	}
	s, err := w.surveyBefore(ctx, after[0])
	var found []catalogue.Stretch // newest first
	for done := false; !done && err == nil; {
		seen := len(found)
		if found, done, err = s.beyond(ctx, seen); err == nil && w.direction == shelf.Backward {
			err = w.each(slices.All(found[seen:]), nil)
		} else if err == nil && (done || found[len(found)-1].StartMs <= w.ms) {
			return w.each(slices.Backward(found), nil)
		}
	}
	return err
}

// nearest returns the first stretch at a time or beyond it, or the zero value.
func (a *Archive) nearest(ctx context.Context, ms int64, direction shelf.Direction) (catalogue.Stretch, error) {
	for s, err := range a.stretches(ctx, ms, direction) {
		return s.Stretch, err
	}
	return catalogue.Stretch{}, nil
}

// named returns the stretch with a start.
func (a *Archive) named(ctx context.Context, startMs int64) (catalogue.Stretch, error) {
	if a.config.Bus == nil {
		return catalogue.Stretch{StartMs: startMs}, nil
	}
	s, err := a.nearest(ctx, startMs, shelf.Backward)
	if err == nil && (s.StartMs != startMs || startMs == 0) {
		err = fmt.Errorf("stretch %d of %s is not listed: %w", startMs, a.id, errGone)
	}
	return s, err
}

// atOrBefore returns the newest stretch that starts by a time, or nil. It passes over any that is out of reach, if the log still has its records.
func (a *Archive) atOrBefore(ctx context.Context, ms int64) (*shelf.Seal, error) {
	for s, err := range a.stretches(ctx, ms, shelf.Backward) {
		if err != nil {
			return nil, err
		}
		if seal, err := a.sealOf(ctx, s.Stretch); err == nil || !a.inLog(s.Stretch) {
			return seal, err
		}
	}
	return nil, nil
}

// atOrAfter returns the oldest stretch that starts at a time or later, or nil.
func (a *Archive) atOrAfter(ctx context.Context, ms int64) (*shelf.Seal, error) {
	s, err := a.nearest(ctx, ms, shelf.Forward)
	if s.StartMs == 0 {
		return nil, err
	}
	return a.sealOf(ctx, s)
}

func (a *Archive) seal(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	s, err := a.named(ctx, startMs)
	if err != nil {
		return nil, err
	}
	return a.sealOf(ctx, s)
}
