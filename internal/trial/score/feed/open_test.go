package feed

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/offline"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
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
	wantPassOfTrial(t, seeded("few+hulls", 120, 7001))
}

func wantPassOfTrial(t *testing.T, from *simulate.Simulator) {
	t.Helper()
	result := must(Simulated(t.Context(), from, score.Options{SkipTimeline: true}, func() {}))
	for _, failure := range score.Gate([]score.Sheet{result.Sheet()}) {
		t.Errorf("%+v", failure)
	}
}

func TestFewVesselsAreMissedAmongDarkHulls(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-974")
	wantPassOfTrial(t, seeded("small+hulls+dark", 120, 8003))
}

func TestReceiversAreNotSuspectForPassingOnSpoofedFixes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-975")
	wantPassOfTrial(t, seeded("slow-area-spoof", 120, 8001))
}

// Two of the camera's tracks pass to other ships in its 25th second.
func TestAnHonestCameraKeepsItsWeightAmongHulls(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-973")
	const site, earlyS, lateS = "camera-003", 20, 50
	from, weighed := seeded("bay+hulls", lateS+10, 1), map[int64]int{}
	hasWeight := func(s api.Source) bool { return s.Site == site && s.Weight > 0 }
	run := offline.New(coast.NewLayout(from.Coast()), offline.Options{OnPicture: func(r offline.Result) error {
		for _, track := range r.Picture.Tracks {
			if r.Picture.Final && slices.ContainsFunc(track.Sources, hasWeight) {
				weighed[(r.Picture.TimeMs-from.Truth().StartMs)/1000]++
			}
		}
		return nil
	}})
	for step, more := from.Next(); more; step, more = from.Next() {
		for i := range step.Arrivals {
			must(run.Feed(&step.Arrivals[i]))
		}
	}
	if err := run.Finish(); err != nil || weighed[lateS] < weighed[earlyS]/2 {
		t.Errorf("it had weight in %d tracks, and then in %d; the error is %v", weighed[earlyS], weighed[lateS], err)
	}
}
