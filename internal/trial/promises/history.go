package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

// Sample is the part of a past run that is scored.
type Sample struct {
	Regions         []string // the strait's, if none are named
	FromMs, UntilMs int64
}

// ScoreHistory holds some regions' kept pictures against the truth of a run that is over. It needs only
// a simulator of that run, so it serves for one that was made in shares, and takes nothing from it.
func ScoreHistory(ctx context.Context, console *client.Client, simulator *simulate.Simulator, sample Sample) (*Result, error) {
	regions, err := console.Regions(ctx)
	if err != nil {
		return nil, err
	}
	regions = slices.DeleteFunc(regions, func(tile client.Region) bool {
		return !slices.Contains(sample.Regions, tile.ID) && (len(sample.Regions) > 0 || !simulator.Strait().Overlaps(coast.Bounds(tile.Bounds)))
	})
	if len(regions) < max(1, len(sample.Regions)) {
		return nil, errors.New("there are no such regions: name some that /v1/regions lists")
	}
	h := &history{console, score.New(coast.NewLayout(simulator.Coast()), simulator.Truth(),
		score.Options{FromMs: sample.FromMs, UntilMs: sample.UntilMs, Examples: 3}), sample.FromMs}
	const stepMs = 10_000 // of the strait's reports are a few hundred megabytes
	for fromMs := simulator.StartMs; fromMs < sample.UntilMs; fromMs += stepMs {
		toMs := min(fromMs+stepMs, sample.UntilMs)
		h.simulateThrough(simulator, toMs+region.FutureMs)
		var tasks errgroup.Group
		for _, tile := range regions {
			tasks.Go(func() error { return h.read(ctx, tile, fromMs+1, toMs) })
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
		h.scorer.ScoreThrough(toMs)
	}
	return h.result(regions), nil
}

type history struct {
	console *client.Client
	scorer  *score.Scorer
	fromMs  int64
}

func (h *history) simulateThrough(simulator *simulate.Simulator, timeMs int64) {
	for step, more := simulator.Next(); more; step, more = simulator.Next() {
		if h.scorer.Truth(&step.Truth); step.Truth.TimeMs >= timeMs {
			return
		}
	}
}

// read gives the scorer a stretch of one region's reports, and of its first and final pictures.
func (h *history) read(ctx context.Context, tile client.Region, fromMs, toMs int64) error {
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	var e *export
	if err := h.console.Export(ctx, tile.ID, fromMs, toMs, true, func(body io.Reader) (err error) {
		e, err = readExport(body)
		return err
	}); err != nil {
		return fmt.Errorf("exporting %s from %d: %w", tile.ID, fromMs, err)
	}
	for _, lines := range e.runs {
		if lines.Verdict == api.Accepted {
			saved := api.Arrival{ReceivedMs: lines.LoggedMs, Scan: api.Scan{Site: lines.Site, TimeMs: lines.TimeMs, Tracks: lines.reports}}
			h.scorer.Arrival(&saved, &api.Acknowledgement{Counts: api.Counts{Accepted: len(lines.reports)}})
		}
	}
	for timeMs := max(fromMs+999, h.fromMs, tile.FromMs); timeMs <= toMs; timeMs += 1000 {
		for _, revision := range []int{0, region.FinalRevision} {
			got, err := h.console.Picture(ctx, tile.ID, timeMs, revision)
			if err == nil {
				err = h.scorer.Picture(got)
			}
			if err != nil {
				return fmt.Errorf("%v: %w", pictureName{tile.ID, timeMs, revision}, err)
			}
		}
	}
	return nil
}

// result has only the promises that a track can be held to by itself: vessels elsewhere would count as missed.
func (h *history) result(regions []client.Region) *Result {
	f, scored := newFindings(), h.scorer.Finish()
	for _, tile := range regions {
		f.note(fmt.Sprintf("%s was scored for %d s", tile.ID, scored.Seconds))
	}
	checkScore(scored, f)
	honesty := slices.DeleteFunc(f.all, func(f Finding) bool {
		return !slices.Contains([]Promise{Consistent, AboveTheFloor, EachIDOnce}, f.Promise)
	})
	return &Result{Findings: honesty, Notes: f.notes}
}
