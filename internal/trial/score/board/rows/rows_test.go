package rows

import (
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/trial/drill"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/board"
	"coastpic/internal/trial/score/sweep"
)

var tiny = source{"tiny", sweep.Plan{Honest: 2, Faulty: 1, MostSize: 40}}

func scoreTiny(t *testing.T) score.Sheet {
	sheets, err := scoreCoasts(t.Context(), []coasts{{source: tiny}}, board.FixedSeed, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return sheets[tiny.name]
}

// Any sheet has every measure, so this finds a figure that was renamed, added or dropped without a run of the whole scoreboard.
func TestTheCommittedBaselineHasEachFigureOfTheCoastsAndDrills(t *testing.T) {
	baseline, err := board.Read("../../../../../scenarios/scoreboard.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	sheet := scoreTiny(t)
	for k, r := range table {
		var figures []board.Figure
		for _, c := range r.coasts {
			figures = append(figures, c.read(sheet)...)
			for short := range strings.FieldsSeq(c.safety + " " + c.cost) {
				if !slices.ContainsFunc(sheet.Checks, func(check score.Check) bool { return check.Short == short }) {
					t.Errorf("row %d reads %q, which the scorer lacks", k+1, short)
				}
			}
		}
		for _, pool := range r.played {
			if d, isDrill := pool.(drills); isDrill {
				figures = append(figures, d.read(&drill.Result{})...)
			}
		}
		for _, f := range figures {
			isIt := func(b board.Figure) bool {
				return b.Row == k+1 && b.From == board.FixedSeed && b.Pool == f.Pool && b.Name == f.Name && b.Kind == f.Kind
			}
			if !strings.Contains(f.Name, "in between") && !slices.ContainsFunc(baseline, isIt) { // a pool with no late report has none in between
				t.Errorf("row %d of the baseline lacks %+v: renew it", k+1, f)
			}
		}
	}
}

func TestTheFiguresDoNotDependOnTheCores(t *testing.T) {
	var figures [2][]board.Figure
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for k, cores := range []int{1, 4} {
		runtime.GOMAXPROCS(cores)
		figures[k] = coasts{tiny, honesty}.read(scoreTiny(t))
	}
	for _, line := range board.Compare(figures[0], figures[1]) {
		if line.Verdict != board.Same {
			t.Errorf("%+v", line)
		}
	}
}

func TestAShareThatShouldBeHighIsHeldByWhatItLacks(t *testing.T) {
	sheet := score.Sheet{Checks: []score.Check{
		score.Measure{Short: "in", Unit: score.Share, AtLeast: true}.Check("final", 0.998, math.NaN()),
		score.Measure{Short: "floor"}.Check("in between", 2, 0),
	}}
	want := []board.Figure{{Name: "breaches", Kind: board.Contract, Value: 2}, {Name: "not in, final, %", Kind: board.Safety, Value: 0.2}}
	if got := (coasts{reading: honesty}).read(sheet); !slices.Equal(got, want) {
		t.Errorf("the figures are %+v", got)
	}
}
