package feed

import (
	"testing"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

func scoreTightFleet(t *testing.T) *score.Result {
	simulator := must(simulate.New(must(scenario.Load("fleet-tight")), simulate.Options{Seed: 2}))
	return must(Simulated(t.Context(), simulator, score.Options{SkipFinals: true}, func() {}))
}

// The boats are points, so close that the radars' own trackers confuse them.
func TestATightFleetAccusesNoRadarAndIsNotTakenForShips(t *testing.T) {
	result := scoreTightFleet(t)
	if all := result.Revisions[0].Strata[score.All]; result.Sites.Accused > 0 || all.Share(all.TakenForPart) > 0.002 {
		t.Errorf("%d sites are accused, and %.2f%% of the boats are taken for parts", result.Sites.Accused, 100*all.Share(all.TakenForPart))
	}
}

func TestFewBoatsOfATightFleetAreMissedOrDoubled(t *testing.T) {
	if dark := scoreTightFleet(t).Revisions[0].Strata[score.Dark]; dark.Share(dark.Missed+dark.Doubled) > 0.02 {
		t.Errorf("%.1f%% of the dark boats are missed or doubled", 100*dark.Share(dark.Missed+dark.Doubled))
	}
}

// Two of the three radars have tracks that slide from boat to boat, and the sharp one is 6 s late.
func TestRadarsThatMixAFleetsBoatsDoNotOutvoteOneThatTellsThemApart(t *testing.T) {
	result := must(Simulated(t.Context(), seeded("fleet-tight", 60, 3), score.Options{SkipFinals: true}, func() {}))
	dark := result.Revisions[0].Strata[score.Dark]
	if wrong, anees := dark.Share(dark.Missed+dark.Doubled), dark.Tracks.StateANEES(); wrong > 0.05 || anees > 0.6 || result.Sites.Accused > 0 {
		t.Errorf("%.1f%% of the dark boats are missed or doubled, ANEES is %.2f, and %d sites are accused", 100*wrong, anees, result.Sites.Accused)
	}
}

func darkBoatsOfFleet(t *testing.T, durationS int, seed uint64) score.Tally {
	options := score.Options{SkipFinals: true, SkipTimeline: true}
	return must(Simulated(t.Context(), seeded("fleet", durationS, seed), options, func() {})).Revisions[0].Strata[score.Dark]
}

// Two radars lose one boat in six. The neighbours that they see as one must not teach that the third doubles its tracks.
func TestAFleetDoesNotMeltAsItsBoatsDrawTogether(t *testing.T) {
	if dark := darkBoatsOfFleet(t, 100, 112); dark.Share(dark.Missed-dark.Crossed) > 0.035 {
		t.Errorf("%.1f%% of the dark boats have no track on them", 100*dark.Share(dark.Missed-dark.Crossed))
	}
}

// On 103 every radar mixes the boats, on 414 one does, and on 402 none. The flag must not simply mark every fleet.
func TestEveryBoatThatIsMissedOrDoubledHasAnAmbiguousTrack(t *testing.T) {
	for seed, mostFlagged := range map[uint64]float64{103: 0.85, 414: 0.6, 402: 0.03} {
		dark := darkBoatsOfFleet(t, 30, seed)
		if dark.MissedUnflagged+dark.DoubledUnflagged > 0 || dark.Share(dark.Ambiguous) > mostFlagged {
			t.Errorf("seed %d: %d of %d misses and %d of %d doubles are unflagged, and %.1f%% of the dark boats are ambiguous",
				seed, dark.MissedUnflagged, dark.Missed, dark.DoubledUnflagged, dark.Doubled, 100*dark.Share(dark.Ambiguous))
		}
	}
}

// Two radars each have a spare track for every seventh boat. Where two such cross, the third radar shows that there is no boat.
func TestTracksThatOnlyMixingRadarsAgreeOnAreNotShownAsBoats(t *testing.T) {
	if dark := darkBoatsOfFleet(t, 40, 409); dark.Share(dark.Doubled) > 0.008 {
		t.Errorf("%.1f%% of the dark boats are doubled", 100*dark.Share(dark.Doubled))
	}
}

// Two radars are about as sharp, so each would have most of the weight in one of two neighbours.
func TestNeighboursDoNotRestOnOneBoatThroughDifferentRadars(t *testing.T) {
	t.Parallel()
	if dark := darkBoatsOfFleet(t, 60, 414); dark.Share(dark.Missed+dark.Doubled) > 0.026 {
		t.Errorf("%.1f%% of the dark boats are missed or doubled", 100*dark.Share(dark.Missed+dark.Doubled))
	}
}

// The sharpest radar's tracks slide far through the fleet. If it lost its weight for that, the vaguest would place the boats.
func TestARadarWhoseTracksSlideThroughAFleetIsNotTakenToDragThem(t *testing.T) {
	t.Parallel()
	dark := darkBoatsOfFleet(t, 70, 103)
	if oracle := dark.InformedOracle(); oracle.RMSERatio() > 1.4 || oracle.AreaRatio() > 2 {
		t.Errorf("the error is %.2f times the oracle's, and the area %.2f times", oracle.RMSERatio(), oracle.AreaRatio())
	}
}

// Every radar mixes the boats, so together they lie off many a sound fix.
func TestTracksThatSlideBetweenBoatsPutNoNameOnANeighbour(t *testing.T) {
	result := must(Simulated(t.Context(), seeded("fleet", 30, 103), score.Options{SkipFinals: true, SkipTimeline: true}, func() {}))
	if wrong := result.Revisions[0].Strata[score.All].WrongMMSI; wrong > 0 {
		t.Errorf("boats bear another's MMSI in %d seconds", wrong)
	}
}
