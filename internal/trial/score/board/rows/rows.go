// Package rows measures the scoreboard's seven rows. internal/trial/score/README.md says what each is for.
package rows

import (
	"context"
	"fmt"
	"slices"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/board"
	"coastpic/internal/trial/score/sweep"
)

// row is what one row measures.
type row struct {
	coasts []coasts
	played []player
}

// player is a pool that no other row shares.
type player interface {
	play(ctx context.Context, from uint64, onRun func()) ([]board.Figure, error)
}

var (
	honest = source{name: "honest coasts", plan: sweep.Plan{Honest: sweep.Quick.Honest, MostSize: sweep.Quick.MostSize}}
	faulty = source{name: "faulty coasts", plan: sweep.Plan{Faulty: sweep.Quick.Faulty, MostSize: sweep.Quick.MostSize}}

	fleets, darkHulls, realShips = hard("fleet", 103, 1), hard("small+hulls+dark", 3, 2), hard("small+real", 21, 1)
	quietHulls, mildLoops        = named("few+hulls", 8), named("wrong-relay-mild", 1)
	straits, accelerating        = named("strait-short", 8), named("strait-accelerating", 3)
	riders                       = hard("patchy-spoofers", 604, 2)
	spoofers, attacks            = named("patchy-spoofers", 6), named("small+attacked", 2)
)

// What is read from each pool, by the short names of the scorer's measures.
var (
	honesty      = reading{safety: "anees anees4 in reach grossU alone", cost: "areaX area err"}
	bounds       = reading{safety: "out unbound inC anees grossU", cost: "unch bound2 boundU"}
	completeness = reading{safety: "miss missU vanish asPart mmsi", cost: "dbl dblL flagL part ambig ids ids15"}
	trust        = reading{safety: "exist existOver caught", cost: "false accused"}
	headline     = reading{safety: "errDS anees in miss", cost: "areaDS dbl ids accused"}
	lies         = reading{safety: "flagSp inSp anees gross aneesStrict grossStrict out miss", cost: "flag exc"}
	hostility    = reading{safety: "drag pull ghost anees grossU out miss", cost: "flag dbl"}
)

const tracking, sector = "./internal/tracking", "./internal/sector"

var table = []row{
	{coasts: []coasts{{honest, honesty}}},
	{coasts: []coasts{{faulty, bounds}}, played: []player{scenes{tracking, "TestScoreboardCopies"}}},
	{coasts: []coasts{{honest, completeness}, {faulty, completeness}, {fleets, completeness}, {darkHulls, completeness}, {realShips, completeness}}},
	{coasts: []coasts{{honest, trust}, {faulty, trust}, {quietHulls, trust}, {mildLoops, reading{safety: "caught anees in"}}}},
	{coasts: []coasts{{straits, headline}, {accelerating, headline}, {spoofers, lies}, {riders, lies}, {attacks, hostility}}},
	{played: []player{scenes{tracking, "TestScoreboardRings"}}},
	{played: []player{
		drills{"harbour-drill", 4},
		scenes{sector, "TestScoreboardFates"},
		scenes{sector, "TestScoreboardSmallLies"},
		scenes{tracking, "TestScoreboardMasts"},
	}},
}

// All numbers every row.
func All() (numbers []int) {
	for k := range table {
		numbers = append(numbers, k+1)
	}
	return numbers
}

// Measure runs some rows from a first seed, in the root of the source. It calls onRun after each coast, drill and test.
func Measure(ctx context.Context, numbers []int, from uint64, onRun func()) (figures []board.Figure, err error) {
	numbers = slices.Compact(slices.Sorted(slices.Values(numbers)))
	var pools []coasts
	for _, number := range numbers {
		if number < 1 || number > len(table) {
			return nil, fmt.Errorf("there is no row %d: they go from 1 to %d", number, len(table))
		}
		pools = append(pools, table[number-1].coasts...)
	}
	sheets, err := scoreCoasts(ctx, pools, from, onRun)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		own, err := table[number-1].measure(ctx, sheets, from, onRun)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", number, err)
		}
		for _, f := range own {
			f.Row, f.From = number, from
			figures = append(figures, f)
		}
	}
	return figures, nil
}

func (r row) measure(ctx context.Context, sheets map[string]score.Sheet, from uint64, onRun func()) (figures []board.Figure, err error) {
	for _, c := range r.coasts {
		figures = append(figures, c.read(sheets[c.name])...)
	}
	for _, pool := range r.played {
		own, err := pool.play(ctx, from, onRun)
		if err != nil {
			return nil, err
		}
		figures = append(figures, own...)
	}
	return figures, nil
}
