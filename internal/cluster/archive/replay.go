package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

// ErrNotKept says that what was asked for is not in the history: too old, too new, or never made.
var ErrNotKept = errors.New("it is not kept")

// errMissing says that records which should be kept cannot be had just now.
var errMissing = errors.New("no node that answers has that part of the history: try again, and see coastpic status")

// replay is a region that is fed from the history, and does as the replicas did.
type replay struct {
	*entries
	state *region.Region
	// foreign is set while the log is under other rules than this program's, or since a loss. The region then
	// gives only verdicts: its pictures would not be those that were served.
	foreign  bool
	founding bool // the log has not yet said which rules it began with

	checkpointCutMs int64      // when the final that it resumed from was cut
	ahead           []*applied // what settle has applied, and step has yet to return
}

// applied is an entry of the log, and the cuts that it made.
type applied struct {
	table.Entry
	cuts         []*region.Cut
	keptVerdicts []api.Verdict // if it is from a file
	foreign      bool
}

// depth says how much of the past a replay reads before its checkpoint.
type depth int

const (
	forPictures depth = iota
	forVerdicts
)

// resume starts a replay at the newest checkpoint, up to a time, in a stretch or those before it.
func (a *Archive) resume(ctx context.Context, seal *shelf.Seal, byMs int64, d depth) (*replay, error) {
	for seal != nil {
		if checkpointBy(seal, byMs) >= 0 {
			return a.resumeIn(ctx, seal, byMs, d)
		}
		if seal.PreviousMs == 0 {
			break
		}
		var err error
		if seal, err = a.seal(ctx, seal.PreviousMs); err != nil {
			return nil, fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	return &replay{entries: &entries{Archive: a, next: 1}, state: region.New(a.config.Layout, a.region), founding: true}, nil
}

func checkpointBy(seal *shelf.Seal, byMs int64) int {
	later := slices.IndexFunc(seal.Checkpoints, func(part shelf.Part) bool { return part.TimeMs > byMs })
	if later < 0 {
		later = len(seal.Checkpoints)
	}
	return later - 1
}

func (a *Archive) resumeIn(ctx context.Context, seal *shelf.Seal, byMs int64, d depth) (*replay, error) {
	if seal.Rules != a.rules {
		state := region.Restart(a.config.Layout, a.region, seal.StartMs)
		entries, err := a.entriesFor(ctx, state, d)
		return &replay{entries: entries, state: state, foreign: true}, err
	}
	checkpoint, err := readWhole(ctx, a, seal.StartMs, func(seal *shelf.Seal) (shelf.Checkpoint, error) {
		index := checkpointBy(seal, byMs)
		if index < 0 || seal.Rules != a.rules {
			return shelf.Checkpoint{}, errors.New("a repair has just changed the checkpoints: try again")
		}
		return a.shelf.Checkpoint(seal, seal.Checkpoints[index])
	})
	if err != nil {
		return nil, err
	}
	return a.resumeFrom(ctx, checkpoint, d)
}

func (a *Archive) resumeFrom(ctx context.Context, checkpoint shelf.Checkpoint, d depth) (*replay, error) {
	saved, err := checkpoint.State()
	if err != nil {
		return nil, err
	}
	state, err := region.Resume(a.config.Layout, a.region, saved)
	if err != nil {
		return nil, fmt.Errorf("the checkpoint of %d: %w", checkpoint.TimeMs, err)
	}
	entries, err := a.entriesFor(ctx, state, d)
	return &replay{entries: entries, state: state, checkpointCutMs: region.CutMs(checkpoint.TimeMs, region.FinalRevision)}, err
}

func (a *Archive) entriesFor(ctx context.Context, state *region.Region, d depth) (*entries, error) {
	fromMs, verdictsFromMs := state.ReplayFromMs()
	if d == forVerdicts {
		fromMs = verdictsFromMs
	}
	return a.entriesFrom(ctx, fromMs)
}

// resumeAfter returns a replay that has applied a stretch to its end, or a new one if that is nil.
func (a *Archive) resumeAfter(ctx context.Context, seal *shelf.Seal, d depth) (*replay, error) {
	r, err := a.resume(ctx, seal, endOfTime, d)
	for err == nil && seal != nil && r.next <= seal.LastSequence {
		_, err = r.step(ctx)
	}
	return r, err
}

// step returns the next record, applied.
func (r *replay) step(ctx context.Context) (item *applied, err error) {
	if len(r.ahead) == 0 {
		return r.apply(ctx)
	}
	item, r.ahead[0] = r.ahead[0], nil
	r.ahead = r.ahead[1:]
	return item, nil
}

// due is the sequence of the record that step returns next.
func (r *replay) due() uint64 {
	if len(r.ahead) > 0 {
		return r.ahead[0].Sequence
	}
	return r.next
}

// settle reads on until a cut has a picture. For a final that is mostly a fraction of a second of the log.
func (r *replay) settle(ctx context.Context, cut *region.Cut) error {
	for cut.Final && !cut.Settled() {
		item, err := r.apply(ctx)
		if err != nil {
			return err
		}
		r.ahead = append(r.ahead, item)
	}
	return nil
}

// awaitSettled is settle, but at the end of the log it waits for more.
func (r *replay) awaitSettled(ctx context.Context, cut *region.Cut) error {
	err := r.settle(ctx, cut)
	for errors.Is(err, errEnd) && sleep.For(ctx, lookAgainAfter) {
		err = r.settle(ctx, cut)
	}
	return err
}

func (r *replay) apply(ctx context.Context) (*applied, error) {
	entry, err := r.read(ctx)
	if err != nil {
		return nil, err
	}
	// A checkpoint has taken account of the losses and the rules records before it.
	news := entry.StampMs >= r.checkpointCutMs
	if r.passedLoss && news {
		r.foreign, r.founding = true, false
		r.state.End()
	}
	r.passedLoss = false
	if rules, restart := strings.CutPrefix(entry.Record.Rules, region.RestartPrefix); rules != "" && (r.founding || restart && news) {
		r.foreign, r.founding = rules != r.rules, false
		if restart || r.foreign {
			r.state.End()
		}
		if restart && !r.foreign {
			if r.state, err = r.Restart(ctx, entry.Sequence, entry.StampMs); err != nil {
				return nil, err
			}
		}
	}
	item := &applied{Entry: entry, keptVerdicts: entry.Verdicts, foreign: r.foreign}
	r.state.Foreign = r.foreign
	item.Verdicts, item.cuts = r.state.Apply(entry.StampMs, entry.Record)
	if r.foreign {
		item.cuts = nil
	}
	return item, nil
}
