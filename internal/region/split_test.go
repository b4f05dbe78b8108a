package region_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// planAt plans to give away the small coast's east, from a longitude on.
func planAt(layout *coast.Layout, lon float64) *coast.Splits {
	return new(layout.Splits.Plan(coast.Split{Seam: coast.Seam{At: lon - layout.Coast.Bounds.West}, WarmUpMs: 20_000}))
}

func westAndEast(timeMs int64) region.Record {
	reports := []api.Report{parseReport("west,e=-20000", 0), parseReport("east,e=20000", 0)}
	return region.Record{Scan: &api.Scan{Site: "a", TimeMs: timeMs, Tracks: reports}}
}

func TestTheFirstPlanStandsAndIsTimedOnce(t *testing.T) {
	layout := smallCoast()
	r, first, second := region.New(layout, 0), planAt(layout, -1), planAt(layout, -1.5)
	r.Apply(epochMs, region.Record{Splits: first})
	r.Apply(epochMs, region.Record{Splits: second})
	if got, waiting := r.Splits().Planned(); !waiting || got != first.List[0] {
		t.Fatalf("the plan is %+v", got)
	}
	r.Apply(epochMs+1500, region.Record{Splits: first, Start: true})
	r.Apply(epochMs+9000, region.Record{Splits: first, Start: true})
	timed := r.Splits()
	if timed.LastMs() != epochMs+21_000 {
		t.Fatalf("the splits are %+v", timed)
	}
	// A start that was held up must not hurry the next split.
	r.Apply(epochMs+9000, region.Record{Splits: new(timed.Plan(second.List[0]))})
	r.Apply(epochMs+9000, region.Record{Splits: first, Start: true})
	if _, waiting := r.Splits().Planned(); !waiting {
		t.Errorf("the splits are %+v", r.Splits())
	}
}

// The gateway of these scans never hears of the split.
func TestAParentRefusesWhatItGaveAwayAfterAnyRecovery(t *testing.T) {
	layout := smallCoast()
	plan := planAt(layout, -1)
	live := region.New(layout, 0)
	live.Apply(epochMs, region.Record{Splits: plan, Start: true})
	afterMs := live.Splits().LastMs()
	_, cuts := live.Apply(afterMs-1000, region.Record{})
	last := cuts[slices.IndexFunc(cuts, func(c *region.Cut) bool { return c.Final && c.TimeMs == afterMs-12_000 })]
	restarted := region.Restart(layout, 0, afterMs)
	record := must(region.DecodeRecord(region.Record{Rules: region.RestartPrefix + "new", Splits: new(live.Splits())}.Append(nil)))
	restarted.Apply(afterMs, record)

	for name, r := range map[string]*region.Region{"live": live, "resumed": must(region.Resume(layout, 0, last.Checkpoint())), "restarted": restarted} {
		for _, step := range []struct {
			timeMs int64
			want   []api.Verdict
		}{
			{afterMs + 1, []api.Verdict{api.Accepted, api.Retry}},
			{afterMs, []api.Verdict{api.Accepted, api.Accepted}},
			{afterMs, []api.Verdict{api.Duplicate, api.Duplicate}},
		} {
			if got, _ := r.Apply(afterMs+5000, westAndEast(step.timeMs)); !slices.Equal(got, step.want) {
				t.Errorf("%s: %d ms after the split the verdicts are %v, not %v", name, step.timeMs-afterMs, got, step.want)
			}
		}
	}
}

func TestANewRegionHasNoPicturesUntilItsLogHasThePlan(t *testing.T) {
	layout := smallCoast()
	r := region.New(layout, 1)
	r.Apply(epochMs, region.Record{})
	if _, cuts := r.Apply(epochMs+30_000, region.Record{Splits: planAt(layout, -1)}); len(cuts) > 0 {
		t.Fatalf("it made %d cuts", len(cuts))
	}
	_, cuts := r.Apply(epochMs+30_100, region.Record{})
	if picture, _ := cuts[0].Picture(); picture.Region != "r02" || picture.TimeMs != epochMs+30_000 {
		t.Errorf("its first picture is %+v", picture)
	}
}
