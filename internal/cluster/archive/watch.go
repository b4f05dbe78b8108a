package archive

import (
	"context"
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// The watch's part of a snapshot can be read under any rules, and takes no fusion.

// WatchAfter returns the watch's memory in the first snapshot from a time on, or nil if there is none yet.
func (a *Archive) WatchAfter(ctx context.Context, timeMs int64) (*alerts.Memory, error) {
	reaches := func(part shelf.Part) bool { return part.TimeMs+sector.LateAfterMs >= timeMs }
	seal, err := a.atOrAfter(ctx, stretchOf(timeMs))
	for seal != nil && !slices.ContainsFunc(seal.Checkpoints, reaches) {
		seal, err = a.atOrAfter(ctx, seal.StartMs+stretchMs)
	}
	if seal == nil {
		return nil, err
	}
	defer a.searching.await()()
	_, saved, err := a.stateIn(ctx, seal, seal.Checkpoints[slices.IndexFunc(seal.Checkpoints, reaches)].TimeMs)
	if err != nil {
		return nil, err
	}
	return a.watchIn(saved)
}

func (a *Archive) watchIn(saved []byte) (*alerts.Memory, error) {
	snapshot, err := sector.ParseSnapshot(saved)
	if err != nil && a.config.Earlier != nil {
		return a.config.Earlier.Watch(saved)
	}
	lasting, err := snapshot.Read()
	return lasting.Watch, err
}
