package drill

import (
	"math"
	"slices"
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score/recorded"
	"coastpic/internal/trial/simulate"
)

func TestTheSolentRecordingStaysWithinItsAllowance(t *testing.T) {
	realdata.Need(t, realdata.Solent)
	wantWithinAllowance(t, "solent-ais")
}

func TestTheAustralianRecordingStaysWithinItsAllowance(t *testing.T) {
	known.Bug(t, "W-978")
	realdata.Need(t, realdata.Australian)
	wantWithinAllowance(t, "australian-ais")
}

func wantWithinAllowance(t *testing.T, name string) {
	c, arrivals, err := recorded.AIS(t.Context(), name, 1)
	if err != nil {
		t.Fatal(err)
	}
	if tally, err := Recorded(c, arrivals); err != nil || float64(len(tally.Alerts)) > tally.Allowed() {
		t.Fatalf("%s raises %d alerts where %.1f are allowed; the error is %v", name, len(tally.Alerts), tally.Allowed(), err)
	}
}

func TestACrowdedHarbourRaisesNoMoreNeedlessAlertsThanItDid(t *testing.T) {
	wantNoMoreNeedless(t, "harbour+real+incidents", 2, 4, 3)
}

func TestABayThatNoRuleWasTunedOnRaisesNoMoreNeedlessAlertsThanItDid(t *testing.T) {
	wantNoMoreNeedless(t, "bay+real+incidents", 704, 4, 11)
}

// wantNoMoreNeedless holds a run to the count of bd2a8d3. The cautions of `lost` for vessels afloat came later, and are needless too.
// They are held to their own count, which is far above the allowance (K-17).
func wantNoMoreNeedless(t *testing.T, name string, seed uint64, before, cautions int) {
	result := drilled(t, name, seed)
	if len(result.Doubtful) > cautions {
		t.Errorf("%d vessels that are afloat raised a caution of lost, want at most %d", len(result.Doubtful), cautions)
	}
	if len(result.Needless) > before {
		t.Errorf("the needless alerts are %s, want at most %d", ByKind(result.Needless), before)
	}
}

func TestTenMinutesOfTheDemoBringFewAlertsAndEachThatIsStaged(t *testing.T) {
	result := drilled(t, "demo", 1)
	missed := slices.ContainsFunc([]Row{Distress, MovingPasses, SwitchOffs, Spoofers, Sinkings, Draggings, Meetings}, func(row Row) bool { return result.Met[row] == 0 })
	if missed || result.Alerts > 20 || result.rateOf(slices.Concat(result.Needless, result.Doubtful, result.WidePasses)) > 2 {
		t.Error(&result)
	}
}

func TestAFishingFleetBringsFewAlerts(t *testing.T) {
	if result := drilled(t, "fleet", 3); result.Alerts > 5 {
		t.Error(&result)
	}
}

// The target is 80%, but passes among berths are excepted. The scoreboard holds the rate.
func TestMostOfAHarboursClosePassesAreForeseen(t *testing.T) {
	if r := drilledFor(t, "harbour+real+incidents", 701, 100); r.Met[ClosePasses] < 36 {
		t.Errorf("%d close passes of %d had an alert 30 s ahead", r.Met[ClosePasses], r.Owed[ClosePasses])
	}
}

func TestAHarboursNeedlessAlertsStayWithinTheirAllowance(t *testing.T) {
	known.Bug(t, "K-17")
	known.Bug(t, "P-1202")
	r := drilled(t, "harbour+real+incidents", 701)
	if all := slices.Concat(r.Needless, r.Doubtful); r.rateOf(all) > 1 {
		t.Errorf("there are %.1f in ten minutes for 500 vessels: %s", r.rateOf(all), ByKind(all))
	}
}

// T-971: a guess about what had become of an id silenced the loss. The cautions that end that must stay few.
func TestEachSinkingInAHarbourRaisesAnAlert(t *testing.T) {
	r := drilled(t, "harbour-drill", 7)
	if r.Met[Sinkings] < r.Owed[Sinkings] {
		t.Errorf("%d of %d sinkings raised an alert within three minutes", r.Met[Sinkings], r.Owed[Sinkings])
	}
	if len(r.Doubtful) > 1 {
		t.Errorf("%d vessels that are afloat raised a caution", len(r.Doubtful))
	}
}

func drilled(t *testing.T, name string, seed uint64) Result {
	return drilledFor(t, name, seed, math.MaxInt)
}

func drilledFor(t *testing.T, name string, seed uint64, mostS int) Result {
	loaded, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	loaded.DurationS = min(loaded.DurationS, mostS)
	simulator, err := simulate.New(loaded, simulate.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	result, err := Simulated(t.Context(), simulator, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return result
}
