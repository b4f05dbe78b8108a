package sector_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/sector"
)

func TestALateReportSoonRevisesEverySecondFromItsOwn(t *testing.T) {
	const withinMs = 1400 // from revision 9 to the final; other cuts are a second apart
	rapid.Check(t, func(t *rapid.T) {
		loggedMs := epochMs + 20_000 + rapid.Int64Range(0, 999).Draw(t, "phaseMs")
		timeMs := loggedMs - rapid.Int64Range(0, sector.LateAfterMs).Draw(t, "lateMs")
		r := sector.New(smallCoast(), 0)
		r.Apply(epochMs, sector.Record{})
		report := api.Report{Label: "1", Existence: 1, State: api.State{Lat: originLat, Lon: -1.5, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}}}
		before := r.Apply(loggedMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: timeMs, Tracks: []api.Report{report}}}).Cuts
		var cuts []*sector.Cut
		for tickMs := sector.NextCutMs(loggedMs); tickMs <= loggedMs+withinMs; tickMs = sector.NextCutMs(tickMs) {
			cuts = append(cuts, r.Apply(tickMs, sector.Record{}).Cuts...)
		}
		for secondMs := (timeMs + 999) / 1000 * 1000; secondMs <= loggedMs-sector.GraceMs; secondMs += 1000 {
			if !slices.ContainsFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == secondMs }) {
				t.Fatalf("the second %d was not cut again", secondMs)
			}
		}
		all := append(before, cuts...)
		for i := 1; i < len(all); i++ {
			if all[i].Version <= all[i-1].Version {
				t.Fatalf("version %d came after %d", all[i].Version, all[i-1].Version)
			}
		}
	})
}
