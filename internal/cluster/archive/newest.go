package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// A replica and its writer go on from the newest stretch that they can trust, and compute the rest from the log.

// newest returns that stretch, or nil, once it is on this disk.
func (a *Archive) newest(ctx context.Context) (*shelf.Seal, error) {
	c, first, err := a.current(ctx)
	if err != nil {
		return nil, err
	}
	var newest *shelf.Seal
	next := max(c.Next, first)
	for _, s := range a.tail(ctx, c, next) { // all of it, since none is listed before those that it follows
		seal, err := a.obtain(ctx, s, nil)
		if err != nil {
			break
		}
		newest = seal
	}
	if newest != nil {
		return newest, nil
	}
	for s, err := range a.stretches(ctx, endOfTime, shelf.Backward) {
		if err != nil {
			return nil, err
		} else if s.First >= next {
			continue
		}
		switch seal, err := a.obtain(ctx, s.Stretch, nil); {
		case err == nil:
			return seal, nil
		case a.inLog(s.Stretch):
		case seal != nil: // it may lack only what a restart does not read
			return seal, nil
		case isGone(err):
			return nil, fmt.Errorf("%w: %w", errHistoryLost, err)
		default:
			return nil, err
		}
	}
	return nil, nil
}

var errHistoryLost = errors.New("every node has lost the history that leads up to the log")

// trustedNewest is newest for a recovery, which first puts this disk in order.
func (a *Archive) trustedNewest(ctx context.Context) (*shelf.Seal, error) {
	if err := a.setAsideContradicted(ctx); err != nil {
		return nil, err
	}
	if err := a.dropMiscomputed(ctx); err != nil {
		return nil, err
	}
	newest, err := a.newest(ctx)
	if !errors.Is(err, errHistoryLost) {
		return newest, err
	}
	// To wait would stop the sector for good. The list begins again, with what is left.
	a.past.Store(nil)
	seen := a.lastRead().Next
	err = a.restate(ctx, func(c *catalogue.Catalogue, first uint64) bool {
		stale := c.Next == seen && c.Count() > 0
		c.Begin(first)
		return stale
	})
	if err != nil {
		return nil, err
	}
	return a.newest(ctx)
}

// Distrust makes the next Recover replace this node's recent stretches with its peers'.
func (a *Archive) Distrust() {
	a.beginRun()
	a.finals.forget()
	a.sparedMs.Store(0)
	a.distrusted.Store(true)
	a.recent.distrust()
}

// dropMiscomputed sets the tail aside from where another replica differs, or all of it after a Distrust.
func (a *Archive) dropMiscomputed(ctx context.Context) error {
	c, first, err := a.current(ctx)
	if err != nil {
		return err
	}
	distrusted, tail := a.distrusted.Load(), a.tail(ctx, c, max(c.Next, first))
	suspect := func(s catalogue.Stretch) bool { return c.Contested(s) || distrusted && a.isUnderOwnRules(s) }
	if at := slices.IndexFunc(tail, suspect); at >= 0 {
		err = a.setAsideBetween(tail[at].StartMs-1, endOfTime, errDisputed)
	}
	if own, unreadable := a.shelf.Seal(c.Newest().StartMs); unreadable == nil && c.Newest().Disputes(own.Entry()) { // and all after it rests on that
		err = errors.Join(err, a.setAsideBetween(own.StartMs, endOfTime, errDisputed))
	}
	if err != nil || !distrusted {
		return err
	}
	// Its last two snapshots may be wrong in what no final shows yet.
	for _, s := range c.Recent[max(len(c.Recent)-2, 0):] {
		another := func(seal *shelf.Seal) error {
			if seal.Writer == a.config.Node {
				return errStray
			}
			return admitting(s)(seal)
		}
		if err := a.fetch(ctx, s, another, nil); err != nil && !nobodyHas(err) {
			return fmt.Errorf("replacing stretch %d, which this node may have computed wrongly: %w", s.StartMs, err)
		}
	}
	_ = disk.Remove(a.shelf.Path(0, shelf.BookmarkFile)) // it may have none
	a.leftovers.dropIdle(0)
	a.distrusted.Store(false)
	return nil
}

// copyUnoffered takes from the peers' disks what other rules have closed and no node has offered, as the releases before the catalogue never did.
func (a *Archive) copyUnoffered(ctx context.Context, newest *shelf.Seal) *shelf.Seal {
	for {
		var copied *shelf.Seal
		next := folder.LastSequenceOf(newest) + 1
		s := catalogue.Stretch{StartMs: a.startOf(ctx, next)}
		follows := func(seal *shelf.Seal) error {
			if copied = seal; seal.FirstSequence != next || seal.Rules == a.rules || a.standingOf(ctx, seal) != confirmed || a.lastRead().Contested(seal.Entry()) {
				return errStray
			}
			return nil
		}
		// A frozen peer would hold up a fetch for longer.
		if a.fromHolders(ctx, s, follows, searchTimeout, func(Blobs, *shelf.Seal) error { return nil }) != nil || a.fetch(ctx, s, follows, nil) != nil {
			return newest
		}
		newest = copied
	}
}

// ownNewest returns the newest stretch on this disk whose seal can be read, or nil.
func (a *Archive) ownNewest() *shelf.Seal { return folder.NewestOn(a.shelf) }

// ownAtOrBefore returns the start of the newest stretch on this disk that starts by a time, or 0.
func (a *Archive) ownAtOrBefore(ms int64) int64 {
	return slices.Max(append(folder.FirstOf(a.shelf.BackFrom(ms)), 0))
}
