package archive

import (
	"context"
	"errors"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

// The watch's part of a checkpoint can be read under any rules, and takes no fusion.

// WatchAfter returns the watch's memory in the first checkpoint from a time on, or nil if there is none yet.
func (a *Archive) WatchAfter(ctx context.Context, timeMs int64) (*alerts.Memory, error) {
	reaches := func(part shelf.Part) bool { return part.TimeMs+sector.LateAfterMs >= timeMs }
	seal, err := a.atOrAfter(ctx, stretchOf(timeMs))
	for seal != nil && !slices.ContainsFunc(seal.Checkpoints, reaches) {
		seal, err = a.atOrAfter(ctx, seal.StartMs+stretchMs)
	}
	if seal == nil {
		return nil, err
	}
	saved, err := a.firstCheckpoint(ctx, seal, reaches)
	if err != nil {
		return nil, err
	}
	return sector.WatchIn(saved)
}

// Salvage returns a handover made of the newest checkpoint that can be read, or nil if the history has none.
func (a *Archive) Salvage(ctx context.Context) ([]byte, error) {
	for beforeMs := int64(endOfTime); ; {
		found, err := a.find(ctx, beforeMs, shelf.Backward, a.seal)
		if found.startMs == 0 {
			return nil, err
		}
		if err == nil && len(found.seal.Checkpoints) > 0 {
			var saved []byte
			if saved, err = a.firstCheckpoint(ctx, found.seal, func(shelf.Part) bool { return true }); err == nil {
				return a.salvageFrom(ctx, saved)
			}
		}
		if err != nil && !errors.Is(err, shelf.ErrDamaged) {
			return nil, err
		}
		beforeMs = found.startMs - 1 // an older one does as well, since the later acts are in the history
	}
}

func (a *Archive) salvageFrom(ctx context.Context, checkpoint []byte) ([]byte, error) {
	if len(checkpoint) == 0 { // it crossed from the first version, whose tracks and acts do not
		return nil, nil
	}
	packed, err := sector.Salvage(checkpoint)
	if err != nil {
		return nil, err
	}
	return sector.NameNoted(packed, checkpoint, func(fromMs, toMs int64, show func(*api.Scan)) error {
		before, err := a.entriesFrom(ctx, fromMs)
		for err == nil && before.clockMs < toMs {
			var entry table.Entry
			if entry, err = before.read(ctx); err == nil && slices.Contains(entry.Verdicts, api.Accepted) {
				show(entry.Record.Scan)
			}
		}
		return err
	})
}

func (a *Archive) firstCheckpoint(ctx context.Context, seal *shelf.Seal, wanted func(shelf.Part) bool) ([]byte, error) {
	defer a.searching.await()()
	checkpoint, err := readWhole(ctx, a, seal.StartMs, func(seal *shelf.Seal) (shelf.Checkpoint, error) {
		at := slices.IndexFunc(seal.Checkpoints, wanted)
		if at < 0 {
			return shelf.Checkpoint{}, errRepaired
		}
		return a.shelf.Checkpoint(seal, seal.Checkpoints[at])
	})
	if err != nil {
		return nil, err
	}
	return checkpoint.State()
}
