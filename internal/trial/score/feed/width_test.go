package feed

import (
	"slices"
	"testing"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

func TestHonestFixesAreNotTakenForALaggingLoops(t *testing.T) {
	simulator := must(simulate.New(must(scenario.Load("bay")), simulate.Options{Seed: 2}))
	first := must(Simulated(t.Context(), simulator, score.Options{}, func() {})).Revisions[0]
	if area := first.Strata[score.All].InformedOracle().AreaRatio(); area > 1.274 {
		t.Errorf("the ellipses have %.3f times the oracle's area", area)
	}
}

// One receiver is in a loop that multiplies, and the other comes to understate. The oracle is told by how much.
func TestAReceiverThatUnderstatesIsWidenedNoMoreThanItNeeds(t *testing.T) {
	coast := must(scenario.Load("wrong-strait"))
	coast.Strait.Vessels = 100
	first := must(Simulated(t.Context(), must(simulate.New(coast, simulate.Options{Seed: 16})), score.Options{}, func() {})).Revisions[0]
	if area := first.Strata[score.All].InformedOracle().AreaRatio(); area > 1.358 {
		t.Errorf("the ellipses have %.3f times the oracle's area", area)
	}
}

// Without drawing them back to their courses, it is 0.82.
func TestDarkVesselsThatHoldTheirCoursesAreSteadied(t *testing.T) {
	t.Parallel()
	result := must(Simulated(t.Context(), seeded("strait-short", 60, 32), score.Options{SkipTimeline: true}, func() {}))
	checks := result.Sheet().Checks
	check := checks[slices.IndexFunc(checks, func(c score.Check) bool { return c.Short == "errDS" })]
	if !(check.Value < 0.8) {
		t.Errorf("in %s their error is %.3f of the oracle's", check.Revision, check.Value)
	}
}
