package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"coastpic/internal/cluster/archive/shelf"
)

// Any file may be missing here, so whatever needs a stretch gets it through these functions, which
// turn to the peers where the disk cannot be shown to have the answer.

// finding is the outcome of a search. Without a seal, and if all were heard, there is no such stretch on any node.
type finding struct {
	startMs  int64 // set too if the stretch is listed, and cannot be read
	seal     *shelf.Seal
	allHeard bool // otherwise a nearer one may exist
}

// find looks for the first stretch at ms or beyond it in some direction, and passes over strays.
func (a *Archive) find(ctx context.Context, ms int64, direction shelf.Direction, read func(context.Context, int64) (*shelf.Seal, error)) (finding, error) {
	for allHeard := true; ; {
		found, err := a.locate(ctx, ms, direction)
		if found.allHeard = found.allHeard && allHeard; found.startMs == 0 {
			return found, err
		}
		if found.seal, err = read(ctx, found.startMs); !errors.Is(err, errStray) || !a.shelf.Lacks(found.startMs) {
			return found, err
		}
		ms, allHeard = found.startMs+int64(direction), found.allHeard && nobodyHas(err)
	}
}

// locate is find by the names of files alone.
func (a *Archive) locate(ctx context.Context, ms int64, direction shelf.Direction) (finding, error) {
	ownMs, err := a.shelf.Nearest(ms, direction)
	if err != nil {
		return finding{}, fmt.Errorf("%w: %w", errMissing, err)
	}
	found := finding{startMs: ownMs, allHeard: true}
	if a.isNearest(ownMs, ms, direction) {
		return found, nil
	}
	question := request{Ask: askAtOrAfter, Ms: ms}
	if direction == shelf.Backward {
		question.Ask = askAtOrBefore
	}
	for reply := range a.replies(ctx, a.config.Peers(), question, searchTimeout) {
		var starts []int64
		if reply.err != nil || json.Unmarshal(reply.data, &starts) != nil {
			found.allHeard = false
		}
		for _, startMs := range starts {
			if found.startMs == 0 || cmp.Compare(found.startMs, startMs) == int(direction) {
				found.startMs = startMs
			}
		}
	}
	return found, nil
}

// isNearest reports whether the chain leaves no room for a stretch between a time and the nearest on this disk.
func (a *Archive) isNearest(ownMs, ms int64, direction shelf.Direction) bool {
	if direction == shelf.Forward {
		seal, err := a.shelf.Seal(ownMs)
		return ownMs != 0 && ownMs-stretchMs < ms || err == nil && seal.PreviousMs < ms && !seal.AfterLoss
	}
	if ownMs == stretchOf(ms) {
		return true
	}
	nextMs, _ := a.shelf.Nearest(ownMs+1, shelf.Forward)
	next, err := a.shelf.Seal(nextMs)
	return err == nil && next.PreviousMs == ownMs && !next.AfterLoss
}

// nobodyLists reports whether every node is heard to have no stretch at ms or beyond it.
func (a *Archive) nobodyLists(ctx context.Context, ms int64, direction shelf.Direction) bool {
	found, _ := a.locate(ctx, ms, direction)
	return found.startMs == 0 && found.allHeard
}

// atOrBefore returns the newest stretch to be had that starts by a time, or nil.
func (a *Archive) atOrBefore(ctx context.Context, ms int64) (*shelf.Seal, error) {
	found, err := a.find(ctx, ms, shelf.Backward, a.seal)
	return found.seal, err
}

// atOrAfter returns the oldest stretch to be had that starts at a time or later, or nil.
func (a *Archive) atOrAfter(ctx context.Context, ms int64) (*shelf.Seal, error) {
	found, err := a.find(ctx, ms, shelf.Forward, a.seal)
	return found.seal, err
}

// ownNewest returns the newest stretch on this disk whose seal can be read, or nil.
func (a *Archive) ownNewest() *shelf.Seal { return newestOn(a.shelf) }

func newestOn(s *shelf.Shelf) *shelf.Seal { return nearestSeal(s, s.BackFrom(endOfTime)) }

// nearestSeal returns the first of some stretches' seals that can be read, or nil.
func nearestSeal(s *shelf.Shelf, starts iter.Seq[int64]) *shelf.Seal {
	for startMs := range starts {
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
