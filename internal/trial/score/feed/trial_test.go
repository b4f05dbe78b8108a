package feed

import (
	"math"
	"testing"

	"coastpic/internal/trial/score"
)

// notYetMet holds the service to what it has reached, for the limits that it is known to miss. They fail `make trial`.
var notYetMet = map[string]score.Figure{"errDS": 0.84, "dbl": 0.0025, "ids": 6.5, "ids15": 0.9}

// TestShortTrial is `make trial` in small: the same limits, on runs that two cores finish in seconds.
// Each run is a function of its seed, so a failure here is never chance.
func TestShortTrial(t *testing.T) {
	for _, trial := range []struct {
		scenario  string
		durationS int
	}{
		{"echo", 60},
		{"bay", 60},
		{"antimeridian", 60},
		{"wrong-relay", 60},
		{"wrong-feed", 60},
		{"wrong-bearing", 45},
		{"wrong-frozen", 45},
		{"wrong-understated", 45},
		{"wrong-strait", 35},
	} {
		t.Run(trial.scenario, func(t *testing.T) {
			t.Parallel()
			result := must(Simulated(t.Context(), simulator(trial.scenario, trial.durationS), score.Options{Between: true}, func() {}))
			for _, miss := range result.Misses() {
				tell := t.Errorf
				if reached, known := notYetMet[miss.Short]; known && miss.Value <= reached {
					tell = t.Logf
				}
				tell("%s: %s is %.4g, against a limit of %g. See why with `coastpic score --scenario %s --seconds %d --explain 3`",
					miss.Revision, miss.Name, miss.Value, miss.Limit, trial.scenario, trial.durationS)
			}
			for _, revision := range result.Revisions {
				against := &revision.Strata[score.All].Against
				if naive := &against[score.Naive].Reference; naive.PositionANEES() <= 1 || naive.Coverage() >= 0.985 {
					t.Errorf("%s: the naive product passes, so this run tests nothing", revision.Name)
				}
				if oracle := &against[score.Oracle].Reference; !result.Troubles.Lies() && (oracle.StateANEES() > 1 || oracle.Coverage() < 0.985) {
					t.Errorf("%s: the oracle is overconfident, so it is no fair reference", revision.Name)
				}
			}
		})
	}
}

// TestEchoesCollapseTheNaiveProductAlone holds docs/echo.svg to its claim.
func TestEchoesCollapseTheNaiveProductAlone(t *testing.T) {
	t.Parallel()
	result := must(Simulated(t.Context(), simulator("echo-chamber", 61), score.Options{SkipFinals: true}, func() {}))
	timeline := result.Revisions[0].Timeline
	early, last := timeline[3], timeline[len(timeline)-1]
	sigmaRatio := func(a, b score.Glimpse) float64 { return math.Sqrt(float64(a.AreaM2 / b.AreaM2)) }
	if ours, naive := sigmaRatio(early.Service, last.Service), sigmaRatio(early.Service, last.Naive); !(ours < 1.2 && naive > 8) {
		t.Errorf("over a minute of echo our sigma fell %.1f times, and the naive product's %.1f times", ours, naive)
	}
}

// On these seeds a misaligned feed's ghosts were once taken for proof that it needed no correction.
func TestAFeedIsCorrectedAwayFromItsOwnGhosts(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 14} {
		for _, miss := range must(Simulated(t.Context(), seeded("wrong-feed", 60, seed), score.Options{}, func() {})).Misses() {
			t.Errorf("seed %d, %s: %s is %.4g, against a limit of %g", seed, miss.Revision, miss.Name, miss.Value, miss.Limit)
		}
	}
}

func TestRingsOfRelaysAreHonest(t *testing.T) {
	t.Parallel()
	relayed := func(name string) *score.Accuracy {
		first := must(Simulated(t.Context(), simulator(name, 40), score.Options{SkipFinals: true}, func() {})).Revisions[0]
		return &first.Strata[score.Relayed].Against[score.Oracle].Reference
	}
	if ring := relayed("small+rings"); ring.StateANEES() > 1 || ring.Coverage() < 0.985 || *ring == *relayed("small") {
		t.Errorf("the oracle reads an ANEES of %.2f, with %.1f%% inside, or the rings change nothing", ring.StateANEES(), 100*ring.Coverage())
	}
}
