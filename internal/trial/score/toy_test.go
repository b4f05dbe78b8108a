package score

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

const (
	toyStartMs = 1_800_000_000_000
	toyVessels = 100
	toySeconds = 30
	toySigmaM  = 10
)

// toy is a run whose right score can be worked out by hand. Vessels lie still, 30 m apart. Sites
// "a" and "b" each have a sensor of their own, with a sigma of 10 m, and "c" and "d" repeat "a".
// The pictures give half the weight to each sensor: an error of 10 m, and an ANEES of a half.
type toy struct {
	faults  []truth.Fault // of site "b"
	strata  truth.Strata  // of every vessel
	seconds int           // 0 for toySeconds
	// Each of these may be nil. Seconds count from 0.
	onVessel  func(second int, vessel *truth.Vessel)
	onScan    func(second int, arrival *api.Arrival, ack *api.Acknowledgement, origins []truth.Origin)
	onPicture func(second int, picture *api.Picture)
	audits    func(second int) []api.SiteAudit
}

var toyCoast = coast.Coast{Bounds: coast.Bounds{West: -1, South: 49, East: 1, North: 51}, Sites: []coast.Site{
	{ID: "a", Lat: 50.1}, {ID: "b", Lat: 49.9}, {ID: "c", Lat: 50.1}, {ID: "d", Lat: 50.1},
}}

func toyTruth(vessel int) api.State {
	plane := reference.PlaneAt(api.State{Lat: 50})
	lat, lon := plane.Locate(30*float64(vessel), 0)
	return api.State{Lat: lat, Lon: lon, Cov: [10]float64{0: toySigmaM * toySigmaM, 4: toySigmaM * toySigmaM, 7: 1, 9: 1}}
}

func moved(state api.State, eastM, northM float64) api.State {
	plane := reference.PlaneAt(state)
	state.Lat, state.Lon = plane.Locate(eastM, northM)
	return state
}

func toySensor(random *rand.Rand) []api.Report {
	reports := make([]api.Report, toyVessels)
	for v := range reports {
		reports[v] = api.Report{Label: fmt.Sprint(v), State: moved(toyTruth(v), toySigmaM*random.NormFloat64(), toySigmaM*random.NormFloat64())}
		reports[v].Ve, reports[v].Vn = random.NormFloat64(), random.NormFloat64()
	}
	return reports
}

func toyPicture(timeMs int64, a, b []api.Report) *api.Picture {
	picture := &api.Picture{Region: "r01", TimeMs: timeMs, Final: true}
	for v := range a {
		picture.Tracks = append(picture.Tracks, api.Track{
			ID: fmt.Sprint("T", v),
			State: api.State{
				Lat: (a[v].Lat + b[v].Lat) / 2, Lon: (a[v].Lon + b[v].Lon) / 2, Ve: (a[v].Ve + b[v].Ve) / 2, Vn: (a[v].Vn + b[v].Vn) / 2, Cov: a[v].Cov,
			},
			Sources: []api.Source{
				{Site: "a", Label: a[v].Label, TimeMs: timeMs, Weight: 0.5},
				{Site: "b", Label: b[v].Label, TimeMs: timeMs, Weight: 0.5},
				{Site: "c", Label: a[v].Label, TimeMs: timeMs},
			},
		})
	}
	return picture
}

func (y toy) score() *Result {
	run := truth.Run{Scenario: "toy", StartMs: toyStartMs, Sites: []truth.Site{{ID: "b", Faults: y.faults}}}
	scorer := New(coast.NewLayout(toyCoast), run, Options{Examples: 2})
	random := rand.New(rand.NewPCG(1, 1))
	for second := range cmp.Or(y.seconds, toySeconds) {
		timeMs, a, b := toyStartMs+1000*int64(second), toySensor(random), toySensor(random)
		y.send(scorer, second, [][]api.Report{a, b, a, a})
		picture := toyPicture(timeMs, a, b)
		if y.onPicture != nil {
			y.onPicture(second, picture)
		}
		if err := scorer.Picture(picture); err != nil {
			panic(err)
		}
		if y.audits != nil {
			scorer.Audit(timeMs, y.audits(second))
		}
		scorer.ScoreThrough(timeMs - 11_000)
	}
	return scorer.Finish()
}

// mustMiss requires the final to miss exactly some limits, and to describe a case of a defect, if one is named.
func (y toy) mustMiss(t *testing.T, want []string, example Defect) *Result {
	t.Helper()
	result := y.score()
	var misses []string
	for _, miss := range result.Misses() {
		if miss.Revision == "final" {
			misses = append(misses, miss.Short)
		}
	}
	if !slices.Equal(misses, want) {
		t.Errorf("it misses %q, want %q", misses, want)
	}
	if example != "" && len(result.Revisions[1].Examples[example]) == 0 {
		t.Errorf("there is no example of %q", example)
	}
	return result
}

// send gives the scorer one second's truth, and each site's scan.
func (y toy) send(scorer *Scorer, second int, scans [][]api.Report) {
	known := &truth.Second{TimeMs: toyStartMs + 1000*int64(second)}
	for v := range toyVessels {
		known.Vessels = append(known.Vessels, truth.Vessel{ID: int32(v), Lat: toyTruth(v).Lat, Lon: toyTruth(v).Lon, Strata: y.strata})
		if y.onVessel != nil {
			y.onVessel(second, &known.Vessels[v])
		}
	}
	arrivals, acks := make([]api.Arrival, len(scans)), make([]api.Acknowledgement, len(scans))
	for i, reports := range scans {
		arrivals[i] = api.Arrival{ReceivedMs: known.TimeMs, Scan: api.Scan{Site: toyCoast.Sites[i].ID, TimeMs: known.TimeMs, Tracks: reports}}
		acks[i].Counts.Accepted = len(reports)
		origins := make([]truth.Origin, len(reports))
		for v := range origins {
			origins[v] = truth.Origin{Label: reports[v].Label, Vessel: int32(v)}
		}
		if y.onScan != nil {
			y.onScan(second, &arrivals[i], &acks[i], origins)
		}
		known.Scans = append(known.Scans, truth.Scan{Site: arrivals[i].Scan.Site, TimeMs: arrivals[i].Scan.TimeMs, Origins: origins})
	}
	scorer.Truth(known)
	for i := range arrivals {
		scorer.Arrival(&arrivals[i], &acks[i])
	}
}
