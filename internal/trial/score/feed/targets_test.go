package feed

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/score"
)

// These ask for the targets themselves. The scoreboard only keeps the rates from growing.

func TestNoVesselVanishesFromTheFinalsOfAnHonestCoast(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-12")
	for _, seed := range []uint64{21, 22, 23} {
		if seconds := revisionsOf(t, "extends: small+real\n", seed)[1].Strata[score.All].Vanished; seconds > 0 {
			t.Errorf("seed %d: vessels that had been shown are missing for %d s", seed, seconds)
		}
	}
}

func TestEachUnluckyQuietCoastThatTheOracleKeepsIsConsistent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-50")
	wantPromiseFive(t, "extends: random-honest\n", 18, 3954, 31215, 67971, 69725)
}

func TestAFalseFixOnAnotherDarkVesselLeavesThePictureConsistent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-8")
	wantPromiseFive(t, "extends: patchy-spoofers\n", 604)
}

func TestLiesLeaveThePictureConsistentByTheStrictExcuse(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-49")
	for _, revision := range revisionsOf(t, "extends: patchy-spoofers\n", 605) {
		if tracks := &revision.Strata[score.Strict].Tracks; tracks.PositionANEES() > 1 || tracks.Gross > 0 {
			t.Errorf("%s: ANEES %.2f, %d gross errors", revision.Name, tracks.PositionANEES(), tracks.Gross)
		}
	}
}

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

func TestFewVesselsAmongHullsAreMissedThoughNoneBroadcasts(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-91")
	if all := darkHulls(t, 3); all.Share(all.Missed) > 0.01 {
		t.Errorf("%.2f%% are missed", 100*all.Share(all.Missed))
	}
}

func TestFewBoatsAreMissedOrDoubledThoughEveryRadarMixesThem(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-60")
	if dark := darkBoatsOfFleet(t, 20, 103); dark.Share(dark.Missed+dark.Doubled) > 0.02 {
		t.Errorf("%.1f%% of the dark boats are missed or doubled", 100*dark.Share(dark.Missed+dark.Doubled))
	}
}

func TestTheCoastWithHullsMeetsItsLimitsOfErrorAndDoubles(t *testing.T) {
	known.Bug(t, "P-1203")
	for _, check := range must(Simulated(t.Context(), seeded("coast+hulls", 90, 7103), score.Options{SkipTimeline: true}, func() {})).Misses() {
		t.Errorf("it misses %+v", check)
	}
}
