package feed

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// sureReport is a report without an MMSI whose site has been sure of it, under one label, for half a minute, and has just corrected it.
type sureReport struct {
	api.Report
	site   string
	timeMs int64
}

// sureReports collects those from the scans, by the first second that can show them.
type sureReports struct {
	bySecond map[int64][]sureReport
	labels   map[[2]string]heldLabel
}

type heldLabel struct {
	api.State
	sureFromMs, timeMs int64
}

func (s *sureReports) take(scan *api.Scan) {
	const sure, lastingMs, gapMs, jumpM = 0.9, 30_000, 10_000, 100 // a label that jumps has gone to another track
	for _, r := range scan.Tracks {
		key := [2]string{scan.Site, r.Label}
		before, sureFromMs := s.labels[key], scan.TimeMs
		if r.Existence >= sure && scan.TimeMs-before.timeMs <= gapMs && apartM(&before.State, &r.State, scan.TimeMs-before.timeMs) < jumpM {
			sureFromMs = before.sureFromMs
		}
		s.labels[key] = heldLabel{r.State, sureFromMs, scan.TimeMs}
		if r.MMSI == 0 && scan.TimeMs-sureFromMs >= lastingMs && r.Ve != before.Ve && r.Cov[0]+r.Cov[4] <= before.Cov[0]+before.Cov[4] {
			secondMs := (scan.TimeMs + 999) / 1000 * 1000
			s.bySecond[secondMs] = append(s.bySecond[secondMs], sureReport{r, scan.Site, scan.TimeMs})
		}
	}
}

// apartM returns how far a later state lies from where an earlier one leads.
func apartM(from, to *api.State, afterMs int64) float64 {
	scale, seconds := geo.ScaleAt(from.Lat), float64(afterMs)/1000
	return math.Hypot((to.Lon-from.Lon)*scale.EastM-seconds*from.Ve, (to.Lat-from.Lat)*scale.NorthM-seconds*from.Vn)
}

// isCoveredBy allows the 80 m within which radars take neighbours for one, and three of the report's own sigmas.
func (r *sureReport) isCoveredBy(track *api.Track, timeMs int64) bool {
	return apartM(&r.State, &track.State, timeMs-r.timeMs) <= max(80, track.BoundM)+3*math.Sqrt(max(r.Cov[0], r.Cov[4]))
}

func uncoveredOn(t *testing.T, name string, seed uint64) (uncovered, all int) {
	const mostVessels = 100 // a larger coast takes minutes
	simulator := must(simulate.New(must(scenario.Load(name)), simulate.Options{Seed: seed}))
	sure := sureReports{map[int64][]sureReport{}, map[[2]string]heldLabel{}}
	finals := map[int64][]api.Track{}
	run := offline.New(coast.NewLayout(simulator.Coast()), offline.Options{OnPicture: func(made offline.Result) error {
		if made.Picture.Final {
			finals[made.Picture.TimeMs] = append(finals[made.Picture.TimeMs], made.Picture.Tracks...)
		}
		return nil
	}})
	for step, more := simulator.Next(); more; step, more = simulator.Next() {
		if len(step.Truth.Vessels) > mostVessels {
			return 0, 0
		}
		for k := range step.Arrivals {
			if ack := must(run.Feed(&step.Arrivals[k])); ack != nil && len(ack.Refused) == 0 {
				sure.take(&step.Arrivals[k].Scan)
			}
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	for timeMs, tracks := range finals {
		for _, r := range sure.bySecond[timeMs] {
			all++
			if !slices.ContainsFunc(tracks, func(track api.Track) bool { return r.isCoveredBy(&track, timeMs) }) {
				uncovered++
				t.Logf("seed %d: no track covers label %s of %s at %d", seed, r.Label, r.site, timeMs)
			}
		}
	}
	return uncovered, all
}

func TestWhatASiteIsSureOfLiesWithinTheBoundOfAShownTrack(t *testing.T) {
	t.Parallel()
	uncovered, all := 0, 0
	for seed := range uint64(40) {
		own, of := uncoveredOn(t, "random-honest", 1+seed)
		uncovered, all = uncovered+own, all+of
	}
	if t.Logf("%d of %d reports lie within no bound", uncovered, all); uncovered > 0 || all < 10_000 {
		t.Fail()
	}
}
