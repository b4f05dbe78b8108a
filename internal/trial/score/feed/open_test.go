package feed

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/score"
)

func TestAMildLoopIsSuspectHalfOfTheTime(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-10")
	sites := must(Simulated(t.Context(), seeded("wrong-relay-mild", 90, 1), score.Options{SkipTimeline: true}, func() {})).Sites
	if 2*sites.CaughtSeconds < sites.WrongSeconds {
		t.Errorf("its sites are suspect in %d of %d seconds", sites.CaughtSeconds, sites.WrongSeconds)
	}
}

func TestFewTracksOfAQuietCoastWithHullsAreFalse(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-13")
	if share := revisionsOf(t, "extends: few+hulls\n", 1)[0].Strata[score.All].FalseShare(); share > 0.05 {
		t.Errorf("%.1f%% are false", 100*share)
	}
}

func TestFewLongDarkShipsAreDoubled(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-39")
	if long := &revisionsOf(t, "extends: small+hulls+dark\n", 7001)[0].Strata[score.Long]; long.Share(long.Doubled) > 0.042 {
		t.Errorf("%.1f%% are doubled", 100*long.Share(long.Doubled))
	}
}

// The oracle keeps promise 5 on each of these by itself, so bad luck is no excuse.
func TestEachUnluckyQuietCoastThatTheOracleKeepsIsConsistent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-50")
	wantPromiseFive(t, "extends: random-honest\n", 18, 3954, 31215, 67971, 69725)
}

// This is one of the rows that make trial fails.
func TestAQuietCoastWithHullsMeetsTheTrialsLimits(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-38")
	for _, check := range must(Simulated(t.Context(), seeded("few+hulls", 120, 7001), score.Options{SkipTimeline: true}, func() {})).Misses() {
		t.Errorf("%+v", check)
	}
}

func TestNoVesselVanishesFromTheFinalsOfAnHonestCoast(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-12")
	if seconds := revisionsOf(t, "extends: small+real\n", 21)[1].Strata[score.All].Vanished; seconds > 0 {
		t.Errorf("vessels that had been shown are missing for %d s", seconds)
	}
}
