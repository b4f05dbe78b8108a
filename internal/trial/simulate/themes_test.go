package simulate_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

func TestGatheringsKeepTogether(t *testing.T) {
	for name, isUnderWay := range map[string]bool{"fleet": true, "fleet+hulls": true, "few+convoys": true, "few+anchorages": false, "few+hulls+anchorages": false} {
		s := load(t, name, 200)
		g := s.Gatherings[len(s.Gatherings)-1]
		sim := start(t, s, simulate.Options{Seed: 2})
		sim.Narrow(nil)
		var gathered []truth.Vessel
		for step, more := sim.Next(); more; step, more = sim.Next() {
			gathered = step.Truth.Vessels[len(step.Truth.Vessels)-g.Vessels:]
		}
		var eastMps, northMps, speedMps, neighboured float64
		for _, v := range gathered {
			share, plane := 1/float64(g.Vessels), reference.PlaneAt(api.State{Lat: v.Lat, Lon: v.Lon})
			eastMps, northMps, speedMps = eastMps+share*v.Ve, northMps+share*v.Vn, speedMps+share*math.Hypot(v.Ve, v.Vn)
			if slices.ContainsFunc(gathered, func(o truth.Vessel) bool {
				return o.ID != v.ID && math.Hypot(plane.OffsetM(o.Lat, o.Lon)) < 1.3*g.ApartM[1]
			}) {
				neighboured += share
			}
		}
		if neighboured < 0.9 || (speedMps > 2) != isUnderWay || isUnderWay && math.Hypot(eastMps, northMps) < 0.98*speedMps {
			t.Errorf("%s: %.0f%% have a neighbour; they make %.1f m/s, and %.1f together", name, 100*neighboured, speedMps, math.Hypot(eastMps, northMps))
		}
	}
}

// reportsBySite runs a scenario for a few seconds.
func reportsBySite(t *testing.T, name string) map[string][]api.Report {
	sim, reports := start(t, load(t, name, 5), simulate.Options{Seed: 1}), map[string][]api.Report{}
	for step, more := sim.Next(); more; step, more = sim.Next() {
		for _, a := range step.Arrivals {
			reports[a.Scan.Site] = append(reports[a.Scan.Site], a.Scan.Tracks...)
		}
	}
	return reports
}

func TestADisplacedReceiverMovesAllItsPositionsAlike(t *testing.T) {
	honest, displaced := reportsBySite(t, "bay"), 0
	for site, reports := range reportsBySite(t, "wrong-receiver") {
		var sum [2]float64
		for i, r := range reports {
			plane := reference.PlaneAt(honest[site][i].State)
			east, north := plane.OffsetM(r.Lat, r.Lon)
			sum = [2]float64{sum[0] + east, sum[1] + north}
		}
		if meanM := math.Hypot(sum[0], sum[1]) / float64(len(reports)); meanM > 0 {
			if displaced++; math.Abs(meanM-100) > 1 || !strings.HasPrefix(site, "ais") {
				t.Errorf("%s is %.0f m out", site, meanM)
			}
		}
	}
	if displaced == 0 {
		t.Error("no site is displaced")
	}
}

func TestSizelessBroadcastsStateOnlyAName(t *testing.T) {
	broadcasts := reportsBySite(t, "small+hulls+sizeless")["ais-001"]
	broadcasts = slices.DeleteFunc(broadcasts, func(r api.Report) bool { return r.Particulars == nil })
	if len(broadcasts) == 0 || slices.ContainsFunc(broadcasts, func(r api.Report) bool { return *r.Particulars != api.Particulars{Name: r.Particulars.Name} }) {
		t.Errorf("there are %d broadcasts: none, or some state more", len(broadcasts))
	}
}
