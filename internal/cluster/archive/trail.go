package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

const (
	// A search reads every stretch for six hours, and then as many again, spread over the rest of its range.
	stretchesInTurn    = 6 * 3_600_000 / stretchMs
	concurrentSearches = 3
)

// Sightings finds the tracks that may be a vessel's, in all that the sector has shown up to the present.
func (a *Archive) Sightings(ctx context.Context, q trail.Question) ([]trail.Sighting, error) {
	search := trail.NewSearch(q)
	// In this order, a stretch that closes meanwhile is read twice and not missed.
	pictures, restMs := a.recent.list()
	for _, p := range slices.Backward(pictures) {
		if p.TimeMs < q.FromMs {
			continue
		}
		if err := cmp.Or(ctx.Err(), a.config.Queue.Do(ctx, deadline.In(deadline.Past), func() { p.Search(search) })); err != nil {
			return nil, err
		}
	}
	if q.FromMs >= restMs {
		return search.Sightings(), nil
	}
	done, err := a.admit(ctx, a.searching)
	if err != nil {
		return nil, err
	}
	defer done()
	newest, err := a.closingAt(ctx, min(sector.CutMs(min(q.ToMs, restMs), sector.FinalRevision), restMs))
	if newest == nil {
		return nil, cmp.Or(err, errMissing)
	}
	err = a.searchBackFrom(ctx, newest, search)
	return search.Sightings(), err
}

func (a *Archive) searchBackFrom(ctx context.Context, seal *shelf.Seal, search *trail.Search) (err error) {
	fromMs := max(stretchOf(search.FromMs), a.keptFromMs()+stretchMs) // the one before may expire at any moment
	pace := a.requestPace()
	var strideMs int64
	read := func(file io.ReaderAt, bytes int64) error { return shown.SearchFile(file, bytes, search) }
	for inTurn := stretchesInTurn; ; inTurn-- {
		pace.Yield(ctx)
		if err := errors.Join(ctx.Err(), a.readTracks(ctx, seal.StartMs, read)); err != nil {
			return err
		}
		if inTurn == 0 {
			strideMs = (seal.StartMs - max(fromMs, a.recomputableFromMs())) / stretchesInTurn
		}
		if seal.PreviousMs == 0 || seal.PreviousMs < fromMs {
			return nil
		}
		if seal, err = a.before(ctx, seal, strideMs); seal == nil {
			return err
		}
	}
}

// before returns the stretch before one, or an earlier one if the stride is longer. It is nil where history begins.
func (a *Archive) before(ctx context.Context, seal *shelf.Seal, strideMs int64) (*shelf.Seal, error) {
	if seal.StartMs-strideMs < seal.PreviousMs {
		return a.atOrBefore(ctx, seal.StartMs-strideMs)
	}
	previous, err := a.seal(ctx, seal.PreviousMs)
	if err == nil {
		return previous, nil
	}
	// What all lack has expired under a shorter retention, or was not restored.
	if seal.PreviousMs < a.wantedFromMs() || a.nobodyLists(ctx, seal.PreviousMs, shelf.Backward) {
		return nil, nil
	}
	return nil, fmt.Errorf("%w: %w", errMissing, err)
}
