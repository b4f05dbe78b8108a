package feed

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/score"
)

func TestFewLongDarkShipsAreDoubled(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-39")
	if long := &revisionsOf(t, "extends: small+hulls+dark\n", 7001)[0].Strata[score.Long]; long.Share(long.Doubled) > 0.042 {
		t.Errorf("%.1f%% are doubled", 100*long.Share(long.Doubled))
	}
}

// On each, one vessel's error lasts, and up to 2.5% are outside the ellipse. The scoreboard counts such coasts.
func TestEachUnluckyQuietCoastIsBounded(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{18, 3954, 31215, 67971, 69725} {
		for _, revision := range revisionsOf(t, "extends: random-honest\n", seed) {
			all := &revision.Strata[score.Unexcused]
			if anees := max(all.Tracks.PositionANEES(), all.Tracks.StateANEES()); anees > 1 || all.Tracks.Coverage() < 0.97 || all.Tracks.Gross+all.OutOfBound > 0 {
				t.Errorf("seed %d, %s: ANEES %.2f, %.1f%% inside, %d gross errors, %d outside the bound",
					seed, revision.Name, anees, 100*all.Tracks.Coverage(), all.Tracks.Gross, all.OutOfBound)
			}
		}
	}
}

func TestAQuietCoastWithHullsPassesTheTrial(t *testing.T) {
	t.Parallel()
	result := must(Simulated(t.Context(), seeded("few+hulls", 120, 7001), score.Options{SkipTimeline: true}, func() {}))
	for _, failure := range score.Gate([]score.Sheet{result.Sheet()}) {
		t.Errorf("%+v", failure)
	}
}
