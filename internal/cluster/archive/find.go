package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
)

// Any file may be missing here, so whatever needs a stretch gets it through these functions, which
// turn to the peers where the disk cannot be shown to have the answer.

// atOrBefore returns the newest stretch that starts by a time, or nil if there is none.
func (a *Archive) atOrBefore(ctx context.Context, ms int64) (*shelf.Seal, error) {
	starts := firstOf(a.shelf.BackFrom(ms))
	if !slices.Contains(starts, stretchOf(ms)) {
		starts = append(starts, a.askForStarts(ctx, request{Ask: askAtOrBefore, Ms: ms})...)
	}
	if len(starts) == 0 {
		return nil, nil
	}
	return a.seal(ctx, slices.Max(starts))
}

// atOrAfter returns the oldest stretch that starts at a time or later, or nil if there is none.
func (a *Archive) atOrAfter(ctx context.Context, ms int64) (*shelf.Seal, error) {
	starts := firstOf(a.shelf.From(ms))
	if !slices.Contains(starts, ms) {
		starts = append(starts, a.askForStarts(ctx, request{Ask: askAtOrAfter, Ms: ms})...)
	}
	if len(starts) == 0 {
		return nil, nil
	}
	return a.seal(ctx, slices.Min(starts))
}

// ownNewest returns the newest stretch on this disk whose seal can be read, or nil.
func (a *Archive) ownNewest() *shelf.Seal { return newestOn(a.shelf) }

func newestOn(s *shelf.Shelf) *shelf.Seal {
	for startMs := range s.BackFrom(endOfTime) {
		if seal, err := s.Seal(startMs); err == nil {
			return seal
		}
	}
	return nil
}

func firstOf(starts iter.Seq[int64]) []int64 {
	for startMs := range starts {
		return []int64{startMs}
	}
	return nil
}

func (a *Archive) seal(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	return readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) { return seal, nil })
}

// peek is seal without the copying of a stretch that this node lacks, which a replica that is starting leaves to the refill.
func (a *Archive) peek(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	seal, err := a.shelf.Seal(startMs)
	if err == nil {
		return seal, nil
	}
	holders, _ := a.holders(ctx, startMs)
	for _, node := range holders {
		start, _ := a.ask(ctx, node, request{Ask: askChunk, Ms: startMs, File: shelf.SealFile}, workTimeout) // then it fails its checksum
		if seal, err := shelf.ParseSeal(node, bytes.NewReader(start)); err == nil && seal.StartMs == startMs {
			return seal, nil
		}
	}
	return nil, err
}

// readWhole reads something of a stretch. If that finds damage, it repairs the stretch and reads again.
func readWhole[T any](ctx context.Context, a *Archive, startMs int64, read func(*shelf.Seal) (T, error)) (T, error) {
	try := func() (none T, err error) {
		seal, err := a.shelf.Seal(startMs)
		if err != nil {
			return none, err
		}
		return read(seal)
	}
	result, err := try()
	if !errors.Is(err, shelf.ErrDamaged) {
		return result, err
	}
	a.repairing.Lock()
	defer a.repairing.Unlock()
	if result, err = try(); !errors.Is(err, shelf.ErrDamaged) {
		return result, err // another has just repaired it
	}
	neverHad := a.shelf.Lacks(startMs) // the node is new, was away, or has yet to close it
	if repairErr := a.fetch(ctx, startMs); repairErr != nil {
		return result, fmt.Errorf("%w; %w", err, repairErr)
	}
	if neverHad {
		a.logger.Info("copied a stretch of history from a peer", "start_ms", startMs)
	} else {
		a.logger.Warn("replaced a damaged stretch of history with a peer's", "start_ms", startMs, "because", err)
	}
	a.health.update(func(s *SectorStatus) { s.Repairs++ })
	return try()
}
