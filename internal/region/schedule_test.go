package region_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/region"
)

func TestALateReportSoonRevisesEverySecondFromItsOwn(t *testing.T) {
	const withinMs = 1040
	rapid.Check(t, func(t *rapid.T) {
		loggedMs := epochMs + 20_000 + rapid.Int64Range(0, 999).Draw(t, "phaseMs")
		timeMs := loggedMs - rapid.Int64Range(0, region.LateAfterMs).Draw(t, "lateMs")
		r := region.New(halvedCoast(), 0)
		r.Apply(epochMs, region.Record{})
		report := api.Report{Label: "1", Existence: 1, State: api.State{Lat: originLat, Lon: -1.5, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}}}
		_, before := r.Apply(loggedMs, region.Record{Scan: &api.Scan{Site: "a", TimeMs: timeMs, Tracks: []api.Report{report}}})
		awaited := r.Accepted().AwaitsRevision(loggedMs, loggedMs+withinMs)
		_, cuts := r.Apply(loggedMs+withinMs, region.Record{})
		for secondMs := (timeMs + 999) / 1000 * 1000; secondMs <= loggedMs; secondMs += 1000 {
			if !slices.ContainsFunc(cuts, func(c *region.Cut) bool { return c.TimeMs == secondMs }) {
				t.Fatalf("the second %d was not cut again", secondMs)
			}
		}
		if revised := slices.ContainsFunc(cuts, func(c *region.Cut) bool { return c.Revision > 0 && !c.Final }); revised != awaited {
			t.Fatalf("awaited is %v, but revised is %v", awaited, revised)
		}
		all := append(before, cuts...)
		for i := 1; i < len(all); i++ {
			if all[i].Version <= all[i-1].Version {
				t.Fatalf("version %d came after %d", all[i].Version, all[i-1].Version)
			}
		}
	})
}
