package archive

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/coast"
	"coastpic/internal/passage"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// E-1003, P-1102 and C-1033: of a batch, history kept only the track that was reckoned from the newest fix, at the time when it came.
func TestHistoryKeepsEachLateFixAtItsOwnPlaceAndTime(t *testing.T) {
	const trawler = firstMMSI + 50
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(40)
	w.nowMs += 2 * catalogue.HourMs
	w.run(40)
	var fixes []api.Report
	for k, fixMs := range []int64{beginMs - 1800_000, beginMs + 20_250, beginMs + 3600_000, w.nowMs - 30_000} {
		fixes = append(fixes, api.Report{Label: fmt.Sprint(k), MMSI: trawler, FixMs: fixMs, Existence: 0.99, State: api.State{
			Lat: 50.7, Lon: -1.6 + 0.05*float64(k), Ve: 4, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1},
		}})
	}
	deliver := func(fixes ...api.Report) {
		w.append(w.nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: w.nowMs - 100, Tracks: fixes}})
		w.run(1)
	}
	deliver(fixes[1:]...)
	deliver(fixes...) // the oldest is out of order, and the others are repeats
	check := func(when string) {
		t.Helper()
		points := func(q trail.Question) []api.TrailPoint {
			found, err := r.Sightings(t.Context(), q)
			w.must(err)
			points, _ := found.Trail(q)
			return points
		}
		isAt := func(p api.TrailPoint, fix api.Report) bool {
			return p.TimeMs == fix.FixMs && math.Abs(p.Lon-fix.Lon) < 1e-6
		}
		all := points(trail.Question{MMSI: trawler, ToMs: endOfTime})
		if !slices.EqualFunc(all, fixes, isAt) {
			t.Fatalf("%s, the trail is %+v", when, all)
		}
		for k, fix := range fixes {
			fromMs, toMs := fix.FixMs-5000, fix.FixMs+5000
			if got := points(trail.Question{IDs: []string{all[0].ID}, FromMs: fromMs, ToMs: toMs}); !slices.EqualFunc(got, fixes[k:k+1], isAt) {
				t.Errorf("%s, the trail around fix %d is %+v", when, k, got)
			}
			box := &coast.Bounds{West: fix.Lon - 0.01, South: 50.69, East: fix.Lon + 0.01, North: 50.71}
			found, err := r.Passages(t.Context(), passage.Question{FromMs: fromMs, ToMs: toMs, Box: box})
			if err != nil || len(found.Passages) != 1 || found.Passages[0].EnteredMs != fix.FixMs || found.FirstMs > fix.FixMs {
				t.Errorf("%s, the passages at fix %d are %+v: %v", when, k, found, err)
			}
		}
	}
	w.run(12)
	check("at first")
	w.run(45)
	check("in a file")
	w.nowMs += 2 * catalogue.HourMs
	w.run(45)
	r.newIndexer().pass(t.Context())
	check("in an hour with an index")
}
