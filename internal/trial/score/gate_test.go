package score

import (
	"math"
	"testing"
)

func TestTheTrialBindsEachRunOrTheirMeanOrLeavesALimitToTheScoreboard(t *testing.T) {
	inside := Measure{Short: "in", AtLeast: true}
	for _, c := range []struct {
		measure Measure
		limit   float64
		values  []float64
		fails   bool
	}{
		{Measure{Short: "floor"}, 0, []float64{0, 1}, true},
		{Measure{Short: "gross"}, 0, []float64{0, 1}, true},
		{Measure{Short: "anees"}, 1, []float64{0.2, 1.1}, true},
		{inside, 0.985, []float64{1, 0.98}, false},
		{inside, 0.985, []float64{0.987, 0.98}, true},
		{inside, 0.985, []float64{1, math.NaN()}, true},
		{Measure{Short: "pull"}, 0.01, []float64{0, 0.03}, true},
		{Measure{Short: "errDS"}, 0.8, []float64{0.9, 0.9}, false},
		{Measure{Short: "miss"}, 0.01, []float64{math.NaN()}, true},
		{Measure{Short: "miss"}, 0.01, []float64{0, 0.03}, true},
		{Measure{Short: "missS"}, 0.002, []float64{0, 0.005}, true},
		{Measure{Short: "missD"}, 0.015, []float64{0, 0.04}, true},
	} {
		var sheets []Sheet
		for seed, value := range c.values {
			sheets = append(sheets, Sheet{Scenario: "one", Seed: uint64(seed), Checks: []Check{c.measure.Check("final", value, c.limit)}})
		}
		if c.measure == inside { // a perfect run of another scenario is no help
			sheets = append(sheets, Sheet{Scenario: "other", Checks: []Check{inside.Check("final", 1, c.limit)}})
		}
		if failures := Gate(sheets); len(failures) > 0 != c.fails {
			t.Errorf("%+v gave %+v", c, failures)
		}
	}
}
