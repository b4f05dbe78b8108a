// Package feed brings a run to the scorer: from files, or straight from the simulator and the regions.
package feed

import (
	"context"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

// queuedCalls lets the fusion run some seconds ahead of the scorer.
const queuedCalls = 1024

// Simulation is a coast whose truth is known.
type Simulation interface {
	Coast() coast.Coast
	Truth() truth.Run
	Next() (*simulate.Step, bool)
}

// Scenario simulates and scores one seed of a scenario, with this build's fusion or, if one is named, another program's.
func Scenario(ctx context.Context, s scenario.Scenario, seed uint64, program string, options score.Options, onSecond func()) (*score.Result, error) {
	simulator, err := simulate.New(s, simulate.Options{Seed: seed})
	if err != nil {
		return nil, err
	}
	if program != "" {
		return Through(ctx, Program(program), simulator, options, onSecond)
	}
	return Simulated(ctx, simulator, options, onSecond)
}

// Simulated fuses and scores a simulation, with the three stages side by side and no files.
// It calls onSecond after each simulated second.
func Simulated(ctx context.Context, simulator Simulation, options score.Options, onSecond func()) (*score.Result, error) {
	layout := coast.NewLayout(simulator.Coast())
	scorer := score.New(layout, simulator.Truth(), options)
	steps, calls := make(chan *simulate.Step, 1), make(chan func() error, queuedCalls)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(steps)
		for step, more := simulator.Next(); more; step, more = simulator.Next() {
			if err := send(ctx, steps, step); err != nil {
				return err
			}
			onSecond()
		}
		return nil
	})
	stages.Go(func() error {
		defer close(calls)
		return fuse(layout, steps, scorer, options, func(call func() error) error { return send(ctx, calls, call) })
	})
	stages.Go(func() error {
		for call := range calls {
			if err := call(); err != nil {
				return err
			}
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return nil, err
	}
	return scorer.Finish(), nil
}

// fuse runs the regions over the steps, and queues the calls that tell the scorer of it.
func fuse(layout *coast.Layout, steps <-chan *simulate.Step, scorer *score.Scorer, options score.Options, queue func(func() error) error) error {
	between := func(cut *sector.Cut) bool {
		return options.Between && cut.Revision == score.RevisionBetween(cut.TimeMs)
	}
	run := offline.New(layout, offline.Options{Between: between, OnPicture: func(made offline.Result) error {
		return queue(func() error {
			if made.Picture.Final { // finals come in order of time, so the second before is complete
				scorer.ScoreThrough(made.Picture.TimeMs - 1)
				scorer.Audit(made.Picture.TimeMs, made.Cut.Audit())
			}
			return scorer.Picture(made.Picture)
		})
	}})
	for step := range steps {
		if err := queue(func() error { scorer.Truth(&step.Truth); return nil }); err != nil {
			return err
		}
		for i := range step.Arrivals {
			ack, err := run.Feed(&step.Arrivals[i])
			if err == nil {
				err = queue(func() error { scorer.Arrival(&step.Arrivals[i], ack); return nil })
			}
			if err != nil {
				return err
			}
		}
	}
	return run.Finish()
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}
