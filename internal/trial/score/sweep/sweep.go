// Package sweep scores many random coasts, and pools them by kind. Errors last for minutes, so one short run can miss by bad luck, as
// the oracle's do. A pool cannot, and so it can be held from both sides: neither overconfident, nor vague, nor incomplete.
package sweep

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/feed"
	"coastpic/internal/trial/simulate"
)

// SmallSize is the greatest size of a small coast. A coast's size is its sites times its vessels, which is roughly what it costs to run.
const SmallSize = 1500

// Plan says what to run.
type Plan struct {
	FirstSeed      uint64
	Honest, Faulty int      // how many random coasts
	MostSize       int      // larger random coasts are passed over; 0 for no limit
	Named          []string // scenarios to run too
	NamedSeeds     int      // runs of each
}

// Quick is the plan of many small coasts.
var Quick = Plan{Honest: 100, Faulty: 50, MostSize: SmallSize}

// Run is one coast.
type Run struct {
	scenario scenario.Scenario
	drawn    scenario.Scenario // what the seed draws, or the scenario itself if it is not random
	seed     uint64
	*score.Result
}

func (r *Run) size() int {
	return (r.drawn.Masts() + r.drawn.Feeds.Sensors*r.drawn.Feeds.Copies) * r.drawn.Vessels()
}

// Runs lists the plan's runs, not yet scored. They depend on the plan alone, so two builds can be compared on them.
func (p Plan) Runs() (runs []*Run, err error) {
	const leastSize = 10
	if p.MostSize != 0 && p.MostSize < leastSize {
		return nil, fmt.Errorf("hardly any coast has a size of %d or less: allow %d or more", p.MostSize, leastSize)
	}
	counts := append([]int{p.Honest, p.Faulty}, slices.Repeat([]int{p.NamedSeeds}, len(p.Named))...)
	for i, name := range append([]string{"varied-honest", "varied"}, p.Named...) {
		s, err := scenario.Load(name)
		if err != nil {
			return nil, err
		}
		for seed, wanted := p.FirstSeed, len(runs)+counts[i]; len(runs) < wanted; seed++ {
			run := &Run{scenario: s, drawn: s, seed: seed}
			if s.Random {
				if run.drawn, err = s.Drawn(seed); err != nil {
					return nil, err
				}
			}
			if p.takes(run) {
				runs = append(runs, run)
			}
		}
	}
	return runs, nil
}

// takes passes over a faulty coast on which no site can take a fault, since it would flatter the faulty ones.
func (p Plan) takes(r *Run) bool {
	if !r.drawn.Random {
		return true
	}
	return (p.MostSize == 0 || r.size() <= p.MostSize) && (r.drawn.Honest || simulate.HasWrongSite(r.drawn, r.seed))
}

// Score scores the runs, one on each core, with this build's fusion or, if one is named, another program's.
func Score(ctx context.Context, runs []*Run, program string, options score.Options, onRun func()) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	options.SkipTimeline = true
	// The largest go first, so that no core is left with one at the end.
	for _, run := range slices.SortedStableFunc(slices.Values(runs), func(a, b *Run) int { return cmp.Compare(b.size(), a.size()) }) {
		workers.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if run.Result, err = feed.Scenario(ctx, run.scenario, run.seed, program, options, func() {}); err != nil {
				return fmt.Errorf("seed %d of %s: %w", run.seed, run.scenario.Name, err)
			}
			onRun()
			return nil
		})
	}
	return workers.Wait()
}
