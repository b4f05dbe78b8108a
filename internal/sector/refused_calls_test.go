package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// E-1017. The same backlog comes twice, a quarter of an hour apart, and the ship is in the picture all the while.
func TestARefusedCallCountsOnceAndChangesNoPicture(t *testing.T) {
	var digests [2][]string
	for run := range digests {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			if site != "ais" {
				return nil
			}
			return parseReports(second, "1,mmsi=235000001,status=0")
		}
		for second := range 1000 {
			if f.run(1); run == 1 && second%900 == 50 {
				for k := range 20 {
					late := &api.Scan{Site: "ais", TimeMs: milliseconds(float64(k - 200)), Tracks: parseReports(0, "1,mmsi=235000001,status=14")}
					f.apply(float64(second)+0.6, sector.Record{Scan: late})
				}
			}
			if f.final != nil && second < 100 {
				digests[run] = append(digests[run], f.final.Digest())
			}
		}
		if raised := f.alerts(api.AlertDistress); len(raised) != run {
			t.Errorf("with %d backlogs the alerts are %s", run, asJSON(raised))
		}
	}
	if !slices.Equal(digests[0], digests[1]) {
		t.Error("the finals differ")
	}
}
