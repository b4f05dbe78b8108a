package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// Any file may be missing from this disk, damaged, or other than the list says. So stretches are read through these functions, which then take a copy.

// mostInterrupted transfers are kept for each sector, to go on from.
const mostInterrupted = 2 * repairsAtOnce

// admitting returns a test of whether a seal is of a listed stretch.
func admitting(s catalogue.Stretch) func(*shelf.Seal) error {
	return func(seal *shelf.Seal) error {
		if !s.Admits(seal.Entry()) {
			return fmt.Errorf("stretch %d of %s: %w", s.StartMs, seal.Sector, errStray)
		}
		return nil
	}
}

// ownCopy returns this disk's seal of a stretch, if that is the one that is listed.
func (a *Archive) ownCopy(s catalogue.Stretch) (*shelf.Seal, error) {
	seal, err := a.shelf.Seal(s.StartMs)
	if err != nil {
		return nil, err
	}
	if err := admitting(s)(seal); err != nil {
		return nil, fmt.Errorf("%w: %w", shelf.ErrDamaged, err)
	}
	return seal, nil
}

// has looks at a stretch's seal, and at the sizes of its files.
func (a *Archive) has(s catalogue.Stretch) bool {
	seal, err := a.ownCopy(s)
	return err == nil && a.shelf.HasFiles(seal)
}

// sealOf returns a stretch's seal from wherever it is, and copies nothing.
func (a *Archive) sealOf(ctx context.Context, s catalogue.Stretch) (*shelf.Seal, error) {
	seal, err := a.ownCopy(s)
	if err == nil {
		return seal, nil
	}
	othersErr := a.fromHolders(ctx, s, admitting(s), searchTimeout, func(_ Blobs, offered *shelf.Seal) error {
		seal = offered
		return nil
	})
	if othersErr != nil {
		return nil, fmt.Errorf("%w; %w", err, othersErr)
	}
	return seal, nil
}

// isGone reports whether a read has shown that no disk has so much as a damaged seal of a stretch.
func isGone(err error) bool { return errors.Is(err, errGone) && errors.Is(err, fs.ErrNotExist) }

// fromHolders is fromSources for those that have an acceptable seal of a stretch.
func (a *Archive) fromHolders(ctx context.Context, s catalogue.Stretch, accept func(*shelf.Seal) error, timeout time.Duration, take func(Blobs, *shelf.Seal) error) error {
	return a.fromSources(ctx, a.keyOf(s, nil, shelf.SealFile), timeout, func(source Blobs, head []byte) error {
		seal, err := shelf.ParseSeal("another node's seal", s.StartMs, head)
		if err == nil {
			err = accept(seal)
		}
		if err != nil {
			return err
		}
		return take(source, seal)
	}, a.storeFor(s)...)
}

// readWhole reads something of a stretch. If that finds damage, it repairs the stretch and reads again.
func readWhole[T any](ctx context.Context, a *Archive, startMs int64, read func(*shelf.Seal) (T, error)) (result T, err error) {
	s, err := a.named(ctx, startMs)
	if err != nil {
		return result, err
	}
	err = a.withCopy(ctx, s, nil, func(seal *shelf.Seal) (err error) {
		result, err = read(seal)
		return err
	})
	return result, err
}

func (a *Archive) checkWhole(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	return readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) { return seal, a.shelf.Check(seal) })
}

// obtain copies a stretch unless this disk has it. The limit on bytes may be nil.
func (a *Archive) obtain(ctx context.Context, s catalogue.Stretch, limit *rate.Limiter) (own *shelf.Seal, err error) {
	err = a.withCopy(ctx, s, limit, func(seal *shelf.Seal) error {
		own = seal
		return a.shelf.CheckSizes(seal)
	})
	return own, err
}

func (a *Archive) withCopy(ctx context.Context, s catalogue.Stretch, limit *rate.Limiter, read func(*shelf.Seal) error) error {
	try := func() error {
		seal, err := a.ownCopy(s)
		if err != nil {
			return err
		}
		return read(seal)
	}
	if err := try(); !errors.Is(err, shelf.ErrDamaged) {
		return err
	}
	for {
		if _, taken := a.fetching.LoadOrStore(s.StartMs, true); !taken {
			break
		}
		if !sleep.For(ctx, lookAgainAfter/10) {
			return ctx.Err()
		}
	}
	defer a.fetching.Delete(s.StartMs)
	err := try()
	if !errors.Is(err, shelf.ErrDamaged) {
		return err // another has just repaired it
	}
	neverHad := a.shelf.Lacks(s.StartMs) // the node is new, was away, or has yet to close it
	helps := func(seal *shelf.Seal) error { return cmp.Or(admitting(s)(seal), checkHelps(seal, err)) }
	if repairErr := a.fetch(ctx, s, helps, limit); repairErr != nil {
		return fmt.Errorf("%w; %w", err, repairErr)
	}
	if !neverHad {
		a.logger.Warn("replaced a damaged stretch of history with a peer's", "start_ms", s.StartMs, "because", err)
	}
	if errors.Is(err, errStray) {
		a.leftovers.dropIdle(0)
	}
	if isNext := neverHad && s.ClockMs > a.recent.sealedThroughMs(); !isNext { // a recorder copies every stretch as it closes
		a.health.update(func(s *SectorStatus) { s.Repairs++ })
	}
	return try()
}

// fetch replaces a stretch with another's copy.
func (a *Archive) fetch(ctx context.Context, s catalogue.Stretch, accept func(*shelf.Seal) error, limit *rate.Limiter) error {
	if err := a.checkRoom(); err != nil {
		return err
	}
	return a.fromHolders(ctx, s, accept, workTimeout, func(source Blobs, offered *shelf.Seal) error {
		t, resumed := a.interrupted.take(func(t transfer) bool { return t.sum == offered.Sum() })
		if !resumed {
			t = transfer{a.shelf.NewTransfer(a.authorOf(s.StartMs), s.StartMs), offered.Sum()}
		}
		err := t.Run(accept, a.fetcher(ctx, source, s, limit))
		if errors.Is(err, errSilent) {
			a.interrupted.put(t)
		} else {
			t.Discard()
		}
		return err
	})
}

func (a *Archive) fetcher(ctx context.Context, source Blobs, s catalogue.Stretch, limit *rate.Limiter) shelf.Fetch {
	return func(seal *shelf.Seal, file shelf.File, offset int64, to io.Writer) error {
		if file == shelf.TableFile && offset == 0 {
			if pieces := a.commissioned.take(seal); pieces != nil {
				_, err := pieces.WriteTo(to)
				return err
			}
		}
		return source.Get(ctx, a.keyOf(s, seal, file), offset, limited(ctx, to, limit))
	}
}

// transfer is a copy of the files that the seal with some checksum describes. It can go on from any source that has those.
type transfer struct {
	*shelf.Transfer
	sum string
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func limited(ctx context.Context, to io.Writer, limit *rate.Limiter) io.Writer {
	if limit == nil {
		return to
	}
	return writerFunc(func(b []byte) (int, error) {
		for part := range slices.Chunk(b, limit.Burst()) {
			if err := limit.WaitN(ctx, len(part)); err != nil {
				return 0, err
			}
		}
		return to.Write(b)
	})
}
