package simulate_test

import (
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

func load(t testing.TB, name string, durationS int) scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	if s.Recorded.Bounds != nil {
		s.Recorded.File = realdata.Need(t, realdata.Solent)
	}
	s.DurationS = durationS
	return s
}

func start(t testing.TB, s scenario.Scenario, o simulate.Options) *simulate.Simulator {
	t.Helper()
	sim, err := simulate.New(s, o)
	if err != nil {
		t.Fatal(err)
	}
	return sim
}

// finished is a whole run, as a user of the simulator sees it.
type finished struct {
	truth.Run
	coast    coast.Coast
	arrivals []api.Arrival
	vessels  map[int64]map[int32]truth.Vessel
	scans    []truth.Scan
}

func finish(t testing.TB, s scenario.Scenario, o simulate.Options) *finished {
	t.Helper()
	sim := start(t, s, o)
	f := &finished{Run: sim.Truth(), coast: sim.Coast(), vessels: map[int64]map[int32]truth.Vessel{}}
	for step, more := sim.Next(); more; step, more = sim.Next() {
		f.arrivals, f.scans = append(f.arrivals, step.Arrivals...), append(f.scans, step.Truth.Scans...)
		byID := map[int32]truth.Vessel{}
		for _, v := range step.Truth.Vessels {
			byID[v.ID] = v
		}
		f.vessels[step.Truth.TimeMs] = byID
	}
	return f
}

// sample is one report of a real vessel, beside the truth at the time that it is stamped with.
type sample struct {
	site    truth.Site
	listing coast.Site
	timeMs  int64
	report  api.Report
	origin  truth.Origin
	vessel  truth.Vessel
	miss    plane.Motion // the report less the truth
}

func (f *finished) samples(yield func(sample) bool) {
	type identity struct {
		site   string
		timeMs int64
	}
	reports, indexOf := map[identity][][]api.Report{}, map[string]int{}
	for _, a := range f.arrivals {
		id := identity{a.Scan.Site, a.Scan.TimeMs}
		reports[id] = append(reports[id], a.Scan.Tracks)
	}
	for i, site := range f.Sites {
		indexOf[site.ID] = i
	}
	for _, scan := range f.scans {
		unseen := make(map[string]truth.Origin, len(scan.Origins))
		for _, origin := range scan.Origins {
			unseen[origin.Label] = origin
		}
		s := sample{site: f.Sites[indexOf[scan.Site]], listing: f.coast.Sites[indexOf[scan.Site]], timeMs: scan.TimeMs}
		for _, part := range reports[identity{scan.Site, scan.TimeMs}] {
			for _, s.report = range part {
				var first bool
				s.origin, first = unseen[s.report.Label]
				delete(unseen, s.report.Label)
				if first && f.compare(&s) && !yield(s) {
					return
				}
			}
		}
	}
}

func (f *finished) compare(s *sample) (known bool) {
	secondMs := (s.timeMs + 500) / 1000 * 1000
	if s.vessel, known = f.vessels[secondMs][s.origin.Vessel]; known {
		velocity := plane.Vector{X: s.vessel.Ve, Y: s.vessel.Vn}
		s.miss = plane.Motion{
			Position: apartM(s.report.Lat, s.report.Lon, s.vessel.Lat, s.vessel.Lon).Minus(velocity.Times(float64(s.timeMs-secondMs) / 1000)),
			Velocity: plane.Vector{X: s.report.Ve, Y: s.report.Vn}.Minus(velocity),
		}
	}
	return known
}

// apartM uses the usual series for the length of a degree, and nothing of the simulator's chart.
func apartM(lat, lon, fromLat, fromLon float64) plane.Vector {
	mid := (lat + fromLat) / 2 * plane.Radian
	return plane.Vector{
		X: math.Remainder(lon-fromLon, 360) * (111412.84*math.Cos(mid) - 93.5*math.Cos(3*mid) + 0.118*math.Cos(5*mid)),
		Y: (lat - fromLat) * (111132.92 - 559.82*math.Cos(2*mid) + 1.175*math.Cos(4*mid)),
	}
}

func blocks(c [10]float64) plane.Blocks {
	return plane.Blocks{
		PP: plane.Matrix{XX: c[0], XY: c[1], YX: c[1], YY: c[4]},
		PV: plane.Matrix{XX: c[2], XY: c[3], YX: c[5], YY: c[6]},
		VV: plane.Matrix{XX: c[7], XY: c[8], YX: c[8], YY: c[9]},
	}
}

// tally averages normalised squared errors, for each degree of freedom.
type tally struct{ count, position, whole, inside, squareM float64 }

func (t *tally) add(s sample) {
	const ellipse99 = 9.21
	cov := blocks(s.report.Cov)
	position := cov.PP.Inverse().Form(s.miss.Position)
	t.count++
	t.position += (position/2 - t.position) / t.count
	t.whole += (cov.Inverse().Form(s.miss)/4 - t.whole) / t.count
	t.squareM += (s.miss.Position.Dot(s.miss.Position) - t.squareM) / t.count
	if position < ellipse99 {
		t.inside++
	}
}
