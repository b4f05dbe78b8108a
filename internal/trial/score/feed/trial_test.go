package feed

import (
	"testing"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/report"
)

// TestShortTrial is `make trial` in small: the same limits, on runs that two cores finish in seconds.
// Each run is a function of its seed, so a failure here is never chance.
func TestShortTrial(t *testing.T) {
	for _, trial := range []struct {
		scenario  string
		durationS int
	}{
		{"echo-chamber", 45},
		{"echo", 60},
		{"bay", 60},
	} {
		t.Run(trial.scenario, func(t *testing.T) {
			t.Parallel()
			result := must(Simulated(t.Context(), simulator(trial.scenario, trial.durationS), score.Options{}, func() {}))
			if len(result.Misses()) > 0 {
				t.Errorf("`coastpic score --scenario %s --seconds %d --explain 3` says why:\n%s",
					trial.scenario, trial.durationS, report.Text([]*score.Result{result}, true))
			}
			for _, revision := range result.Revisions {
				against := &revision.Strata[score.All].Against
				if naive := &against[score.Naive].Reference; naive.PositionANEES() <= 1 || naive.Coverage() >= 0.985 {
					t.Errorf("%s: the naive product passes, so this run tests nothing", revision.Name)
				}
				if oracle := &against[score.Oracle].Reference; !result.Faulty && (oracle.StateANEES() > 1 || oracle.Coverage() < 0.985) {
					t.Errorf("%s: the oracle is overconfident, so it is no fair reference", revision.Name)
				}
			}
		})
	}
}
