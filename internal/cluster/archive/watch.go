package archive

import (
	"context"
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// WatchAfter returns the watch's memory in the first checkpoint from a time on, which takes no fusion. It is nil if
// there is none yet, or if that is of other rules.
func (a *Archive) WatchAfter(ctx context.Context, timeMs int64) (*alerts.Memory, error) {
	reaches := func(part shelf.Part) bool { return part.TimeMs+sector.LateAfterMs >= timeMs }
	seal, err := a.atOrAfter(ctx, stretchOf(timeMs))
	for seal != nil && !slices.ContainsFunc(seal.Checkpoints, reaches) {
		seal, err = a.atOrAfter(ctx, seal.StartMs+stretchMs)
	}
	if seal == nil || seal.Rules != a.rules {
		return nil, err
	}
	defer a.searching.await()()
	checkpoint, err := readWhole(ctx, a, seal.StartMs, func(seal *shelf.Seal) (shelf.Checkpoint, error) {
		at := slices.IndexFunc(seal.Checkpoints, reaches)
		if at < 0 {
			return shelf.Checkpoint{}, errRepaired
		}
		return a.shelf.Checkpoint(seal, seal.Checkpoints[at])
	})
	if err != nil {
		return nil, err
	}
	saved, err := checkpoint.State()
	if err != nil {
		return nil, err
	}
	return sector.WatchIn(saved)
}
