package archive

import (
	"context"
	"errors"
	"io"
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
	defer a.searchingFrom(seal.StartMs).await()()
	var watch *alerts.Memory
	timeMs = seal.Checkpoints[slices.IndexFunc(seal.Checkpoints, reaches)].TimeMs
	_, err = a.readCheckpoint(ctx, seal, timeMs, func(present *shelf.Seal, part shelf.Part) (err error) {
		watch, err = a.watchIn(present, part)
		return err
	})
	return watch, err
}

func (a *Archive) watchIn(seal *shelf.Seal, part shelf.Part) (*alerts.Memory, error) {
	lasting, err := a.lastingIn(seal, part)
	if errors.Is(err, sector.ErrNoSnapshot) && a.config.Earlier != nil {
		saved, err := a.shelf.State(seal, part)
		if err != nil {
			return nil, err
		}
		return a.config.Earlier.Watch(saved)
	}
	if err != nil {
		return nil, err
	}
	return sector.Snapshot{Lasting: lasting}.Watch()
}

// lastingIn leaves a checkpoint's cache packed, which is nine tenths of it.
func (a *Archive) lastingIn(seal *shelf.Seal, part shelf.Part) (lasting []byte, err error) {
	err = a.shelf.ReadState(seal, part, func(state io.Reader) (err error) {
		lasting, err = sector.ReadLasting(state)
		return err
	})
	return lasting, err
}
