package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
)

// A restore has no second try at what its backup lacks, or its disk has no room for. So it takes the next best form of such a stretch.

// Store returns a store's seal of a stretch, or shelf.ErrDamaged if the store lacks that or any object that it names.
type Store func(ctx context.Context, seal *shelf.Seal) (shelf.WholeSeal, error)

// restoreStretch is copyStretch for a restore.
func (b *sectorBackup) restoreStretch(ctx context.Context, startMs int64, damaged bool) error {
	if startMs < b.fromMs && !b.to.Has(startMs) {
		err := b.takeFromStore(ctx, startMs)
		if errors.Is(err, shelf.ErrDamaged) {
			b.leftOutMs = max(b.leftOutMs, startMs)
			return nil
		}
		return err
	}
	problem := b.copyStretch(ctx, startMs, damaged)
	switch {
	case !errors.Is(problem, shelf.ErrDamaged):
		return problem
	case b.takeFromStore(ctx, startMs) == nil:
		return nil
	case b.takeWithSoundCheckpoints(ctx, startMs) == nil:
		b.flaws = append(b.flaws, fmt.Errorf("stretch %d of %s has its reports and tracks, and lacks its snapshot: %w", startMs, b.id, problem))
		return nil
	}
	return problem
}

func (b *sectorBackup) takeFromStore(ctx context.Context, startMs int64) error {
	seal, err := b.from[0].Seal(startMs)
	if err != nil || b.store == nil {
		return cmp.Or(err, shelf.ErrDamaged)
	}
	stored, err := b.store(ctx, seal)
	if err != nil {
		return err
	}
	return b.takeAs(ctx, stored)
}

// takeWithSoundCheckpoints leaves the stretch as if it had been thinned.
func (b *sectorBackup) takeWithSoundCheckpoints(ctx context.Context, startMs int64) error {
	source := b.from[0]
	whole, err := source.WholeSeal(startMs)
	if err != nil {
		return err
	}
	next := *whole.Seal
	next.Thinned = true
	next.Checkpoints = slices.DeleteFunc(slices.Clone(next.Checkpoints), func(part shelf.Part) bool {
		return !part.OwnFile || source.Copy(io.Discard, whole.Seal, shelf.CheckpointFile(part)) != nil
	})
	if whole, err = whole.Then(next); err != nil {
		return err
	}
	return b.takeAs(ctx, whole)
}

// takeAs copies a stretch under another seal than the backup's.
func (b *sectorBackup) takeAs(ctx context.Context, whole shelf.WholeSeal) error {
	fromBackup := b.from[0].Fetch(whole.StartMs)
	_, err := b.take(ctx, b.from[0], whole.StartMs, func(seal *shelf.Seal, file shelf.File, offset int64, to io.Writer) error {
		if file != shelf.SealFile {
			return fromBackup(seal, file, offset, to)
		}
		_, err := to.Write(whole.File)
		return err
	})
	return err
}
