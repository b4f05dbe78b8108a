package rows

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/board"
	"coastpic/internal/trial/score/sweep"
)

// source is some coasts of a sweep. They are scored once, however many rows read them.
type source struct {
	name string
	plan sweep.Plan
}

func named(scenario string, seeds int) source {
	return source{scenario, sweep.Plan{Named: []string{scenario}, NamedSeeds: seeds}}
}

// hard is some seeds that are known to be hard. They stay when the others are fresh.
func hard(scenario string, from uint64, seeds int) source {
	name := fmt.Sprintf("%s %d", scenario, from)
	if seeds > 1 {
		name += fmt.Sprintf(" to %d", from+uint64(seeds)-1)
	}
	return source{name, sweep.Plan{FirstSeed: from, Named: []string{scenario}, NamedSeeds: seeds}}
}

// reading lists measures by their short names.
type reading struct{ safety, cost string }

// coasts is what one row reads from one source.
type coasts struct {
	source
	reading
}

// scoreCoasts returns each source's pooled sheet, by its name.
func scoreCoasts(ctx context.Context, pools []coasts, from uint64, onRun func()) (map[string]score.Sheet, error) {
	var all []*sweep.Run
	runsOf := map[string][]*sweep.Run{}
	for _, pool := range pools {
		if runsOf[pool.name] != nil {
			continue
		}
		pool.plan.FirstSeed = cmp.Or(pool.plan.FirstSeed, from)
		runs, err := pool.plan.Runs()
		if err != nil {
			return nil, err
		}
		runsOf[pool.name], all = runs, append(all, runs...)
	}
	if err := sweep.Score(ctx, all, "", score.Options{Between: true}, onRun); err != nil {
		return nil, err
	}
	sheets := map[string]score.Sheet{}
	for name, runs := range runsOf {
		sheets[name] = sweep.Pooled(runs)
	}
	return sheets, nil
}

// read gives each revision its own figures, so that a loss in one cannot hide behind another that was worse.
func (c coasts) read(sheet score.Sheet) []board.Figure {
	pool, breaches := board.Pool{Name: c.name}, 0.0
	for _, check := range sheet.Checks {
		if check.IsContract() {
			breaches += float64(check.Value)
		}
	}
	pool.Add(board.Contract, "breaches", breaches)
	for _, group := range []struct {
		kind   board.Kind
		shorts string
	}{{board.Safety, c.safety}, {board.Cost, c.cost}} {
		for short := range strings.FieldsSeq(group.shorts) {
			for _, check := range sheet.Checks {
				if check.Short == short && (!check.IsOfASample() || slices.Contains(heldBetween, short)) {
					add(&pool, group.kind, check, sheet)
				}
			}
		}
	}
	return pool.Figures
}

// heldBetween are the measures that are read from the revisions in between too. Those are a sample, in which ids and misses cannot be followed.
var heldBetween = []string{"anees", "in", "grossU", "out"}

func add(pool *board.Pool, kind board.Kind, check score.Check, sheet score.Sheet) {
	name, value := check.Short, float64(check.Value)
	if check.AtLeast {
		name, value = "not "+name, 1-value
	}
	if check.Revision != "" {
		name += ", " + check.Revision
	}
	switch {
	case check.Short == "alone" || check.Short == "unbound":
		coasts := sheet.Checks[slices.IndexFunc(sheet.Checks, func(c score.Check) bool { return c.Short == "coasts" })]
		pool.AddScenes(kind, name+", coasts", int(math.Round(value*float64(coasts.Value))))
	case check.Unit == score.Share:
		pool.Add(kind, name+", %", 100*value)
	default:
		pool.Add(kind, name, value)
	}
}
