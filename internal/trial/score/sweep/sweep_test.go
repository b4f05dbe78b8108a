package sweep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// north is a state some way from the one vessel, with a sigma of 10 m.
func north(offM float64) api.State {
	plane, state := reference.PlaneAt(api.State{}), api.State{Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
	state.Lat, state.Lon = plane.Locate(0, offM)
	return state
}

// toy scores a coast of one point, which one site reports a sigma off. The picture repeats the report, but for a defect.
func toy(faults []truth.Fault, spoil func(*api.Track)) *Run {
	const startMs = 1_800_000_000_000
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -1, South: -1, East: 1, North: 1}, Sites: []coast.Site{{ID: "a"}}})
	scorer := score.New(layout, truth.Run{Scenario: "toy", StartMs: startMs, Sites: []truth.Site{{ID: "a", Faults: faults}}}, score.Options{})
	for timeMs := int64(startMs); timeMs < startMs+30_000; timeMs += 1000 {
		scorer.Truth(&truth.Second{TimeMs: timeMs, Vessels: []truth.Vessel{{}}, Scans: []truth.Scan{{Site: "a", TimeMs: timeMs, Origins: []truth.Origin{{}}}}})
		ack := &api.Acknowledgement{}
		ack.Counts.Accepted = 1
		scorer.Arrival(&api.Arrival{ReceivedMs: timeMs, Scan: api.Scan{Site: "a", TimeMs: timeMs, Tracks: []api.Report{{State: north(10)}}}}, ack)
		track := api.Track{ID: "T", State: north(10), BoundM: 50, Witnesses: 2, Sources: []api.Source{{Site: "a", TimeMs: timeMs, Weight: 1}}}
		spoil(&track)
		must(0, scorer.Picture(&api.Picture{TimeMs: timeMs, Final: true, Tracks: []api.Track{track}}))
	}
	return &Run{drawn: scenario.Scenario{Random: true, Honest: faults == nil}, seed: 7, Result: scorer.Finish()}
}

func unspoilt(*api.Track) {}

func widened(factor float64) func(*api.Track) {
	return func(t *api.Track) { t.Cov[0], t.Cov[4] = 100*factor, 100*factor }
}

func missed(sheets []score.Sheet) string {
	shorts := map[string]bool{}
	for _, sheet := range sheets {
		for _, miss := range sheet.Misses() {
			shorts[miss.Short] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(shorts)), " ")
}

func TestEachPlantedDefectMissesItsLimit(t *testing.T) {
	fault := []truth.Fault{{Kind: truth.Understated, Size: 1, FromMs: 1_800_000_000_000}}
	whileExcused := func(t *api.Track) {
		if t.Sources[0].TimeMs == fault[0].FromMs {
			t.BoundM = 5
		}
	}
	for name, test := range map[string]struct {
		faults []truth.Fault
		spoil  func(*api.Track)
		sound  int // coasts beside the spoilt one
		want   string
	}{
		"none":                            {nil, unspoilt, 0, ""},
		"none, on a faulty coast":         {fault, unspoilt, 0, ""},
		"margins":                         {nil, widened(3), 0, "aneesLo areaX"},
		"overconfidence":                  {nil, func(t *api.Track) { t.State = north(35) }, 0, "alone anees anees4 aneesX in inX reach"},
		"one coast in 20 is a little off": {nil, func(t *api.Track) { t.State = north(15) }, 19, "alone"},
		"an error that the extent covers": {nil, func(t *api.Track) {
			t.State, t.Extent = north(35), [3]float64{900, 0, 900}
			widened(10)(t)
		}, 0, "alone aneesX inX reach"},
		"a point taken for a part":    {nil, func(t *api.Track) { t.PartOf = "S" }, 0, "asPart miss"},
		"a new fault beats the bound": {fault, whileExcused, 198, "unbound"},
		"but on only 1 coast in 200":  {fault, whileExcused, 199, ""},
		"a checked track is far off":  {fault, func(t *api.Track) { t.State = north(35) }, 0, "inC"},
		"wide bounds":                 {fault, func(t *api.Track) { t.BoundM = 101 }, 0, "bound2"},
		"everything is unchecked":     {fault, func(t *api.Track) { t.Flags, t.Witnesses, t.BoundM = api.Unchecked, 1, 451 }, 0, "boundU unch"},
	} {
		runs := append(slices.Repeat([]*Run{toy(test.faults, unspoilt)}, test.sound), toy(test.faults, test.spoil))
		if got := missed(Sheets(runs)); got != test.want {
			t.Errorf("%s: it misses %q, want %q", name, got, test.want)
		}
	}
}

func TestDoubtThatMovesIntoTheExtentIsHeldToTheBaseline(t *testing.T) {
	baseline := Sheets([]*Run{toy(nil, unspoilt)})
	sheets := Sheets([]*Run{toy(nil, func(t *api.Track) {
		widened(2)(t)
		t.Extent = [3]float64{100, 0, 100}
	})})
	if err := HoldToBaseline(sheets, baseline); err != nil || missed(sheets) != "area" {
		t.Errorf("it misses %q, and the error is %v", missed(sheets), err)
	}
	if err := HoldToBaseline(Sheets([]*Run{toy(nil, unspoilt), toy(nil, unspoilt)}), baseline); err == nil {
		t.Error("a baseline of other coasts was accepted")
	}
}

func TestAGrossErrorIsListedWithTheFlagsThatTraceIt(t *testing.T) {
	cases := Cases([]*Run{toy(nil, unspoilt), toy(nil, func(t *api.Track) { t.State = north(600) })})
	for _, want := range []string{"--scenario toy --seeds 7", "--follow 0", "30 from second 0, up to 600 m off; 0 excused, 30 outside the bound"} {
		if strings.Count(cases, want) != 1 {
			t.Errorf("want %q once in:\n%s", want, cases)
		}
	}
}

func TestEveryLimitIsMeasuredAndShown(t *testing.T) {
	checks, shown := Sheets([]*Run{toy(nil, unspoilt)})[0].Checks, ""
	for _, table := range tables {
		shown += " " + table.shorts + " "
	}
	for _, set := range append(slices.Collect(maps.Values(namedLimits)), allHonestLimits, allFaultyLimits) {
		for short := range set {
			if !slices.ContainsFunc(checks, func(c score.Check) bool { return c.Short == short }) || !strings.Contains(shown, " "+short+" ") {
				t.Errorf("%q is not measured, or not shown", short)
			}
		}
	}
}

func TestASweepScoresTheCoastsThatWereAskedFor(t *testing.T) {
	runs := must(Plan{FirstSeed: 1, Honest: 2, Faulty: 6, MostSize: 20}.Runs())
	must(0, Score(t.Context(), runs, "", score.Options{}, func() {}))
	for i, run := range runs {
		if run.Troubles.Lies() != (i >= 2) || run.size() > 20 {
			t.Errorf("run %d is seed %d of %s: %s", i, run.seed, run.Scenario, run.Drawn)
		}
	}
	if words := strings.Join(strings.Fields(Text(Sheets(runs))), " "); !strings.Contains(words, " honest 2 ") || !strings.Contains(words, " faulty 6 ") {
		t.Errorf("the tables read %s", words)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := Score(stopped, runs, "", score.Options{}, func() {}); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupted sweep ends with %v", err)
	}
}

func TestAFullSweepHasCoastsOfEveryKind(t *testing.T) {
	runs := must(Plan{FirstSeed: 1, Honest: 500, Faulty: 200, Named: Named(), NamedSeeds: 5}.Runs())
	for _, run := range runs {
		must(0, run.drawn.Check())
		run.Result = &score.Result{Scenario: run.scenario.Name, Troubles: score.Troubles{WrongSites: len(run.drawn.Faults) > 0}}
	}
	kinds := sortIntoKinds(runs)
	const wholes, traits, sizes = 2, 16, 2
	if want := wholes + traits + sizes + 2*len(scenario.Themes) - 1 + len(Named()); len(kinds) != want {
		t.Errorf("there are %d kinds, want %d", len(kinds), want)
	}
	for _, k := range kinds {
		if len(k.runs) < 5 {
			t.Errorf("%q has only %d coasts", k.name, len(k.runs))
		}
	}
}
