package feed

import (
	"testing"

	"coastpic/internal/trial/score"
)

// Most parts are only a ship's own echoes, so it is no gain to find the hidden craft by listing them all.
func TestFewVesselsAmongHullsAreMissedAndFewPartsAreListed(t *testing.T) {
	options := score.Options{SkipFinals: true, SkipTimeline: true}
	all := must(Simulated(t.Context(), seeded("small+real", 120, 3), options, func() {})).Revisions[0].Strata[score.All]
	if missed, parts, onlyPart := all.Share(all.Missed), all.Share(all.Parts), all.Share(all.TakenForPart); missed > 0.0135 || parts > 0.11 || onlyPart > 0.02 {
		t.Errorf("%.2f%% are missed, %.2f%% have only a part, and there are %.1f%% further parts", 100*missed, 100*onlyPart, 100*parts)
	}
}

func darkHulls(t *testing.T, seed uint64) score.Tally {
	options := score.Options{SkipFinals: true, SkipTimeline: true}
	return must(Simulated(t.Context(), seeded("small+hulls+dark", 100, seed), options, func() {})).Revisions[0].Strata[score.All]
}

// Seed 3 has two moored boats in one track, and seed 4 one that is hidden as its neighbour's second track. The scoreboard holds the rates.
func TestNearlyEveryDarkVesselThatIsMissedAmongHullsHasAnAmbiguousTrack(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3, 4} {
		if all := darkHulls(t, seed); 100*all.MissedUnflagged > all.Missed || all.Share(all.Missed) > 0.017 || all.Share(all.Ambiguous) > 0.25 {
			t.Errorf("seed %d: %.2f%% are missed, %d of those %d seconds are unflagged, and %.1f%% of the vessels are ambiguous",
				seed, 100*all.Share(all.Missed), all.MissedUnflagged, all.Missed, 100*all.Share(all.Ambiguous))
		}
	}
}

// From second 68, association passes a moored boat's only echo through its neighbour's group in every step.
func TestAMooredBoatDoesNotVanishBesideANeighbour(t *testing.T) {
	t.Parallel()
	result := must(Simulated(t.Context(), seeded("small+real", 74, 24), score.Options{SkipTimeline: true}, func() {}))
	if seconds := result.Revisions[1].Strata[score.All].Vanished; seconds > 0 {
		t.Errorf("vessels that had been shown are missing from the finals for %d s", seconds)
	}
}
