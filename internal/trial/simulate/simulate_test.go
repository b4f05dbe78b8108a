package simulate_test

import (
	"reflect"
	"runtime"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

// small has every mechanism, and runs in a moment.
func small(t *testing.T, name string) scenario.Scenario {
	s := load(t, name, 45)
	s.Strait.Vessels, s.Fleet.Vessels, s.Links.OutagesPerHour = 30, 60, 30
	return s
}

func TestARunDependsOnItsSeedAndNotOnItsWorkers(t *testing.T) {
	for _, name := range []string{"wrong-all+foreign", "bay+real+mixed+attacked"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkDependsOnSeedAlone(t, small(t, name))
		})
	}
}

func checkDependsOnSeedAlone(t *testing.T, s scenario.Scenario) {
	one := finish(t, s, simulate.Options{Seed: 1, Workers: 1})
	if !reflect.DeepEqual(one, finish(t, s, simulate.Options{Seed: 1, Workers: 7})) {
		t.Error("seven workers gave another run than one")
	}
	other := finish(t, s, simulate.Options{Seed: 2})
	if reflect.DeepEqual(one.arrivals, other.arrivals) {
		t.Error("another seed gave the same run")
	}
	if !reflect.DeepEqual(one.coast, other.coast) {
		t.Error("another seed gave another coast file")
	}
}

func TestAShareGetsTheScansOfItsSitesInTheWholeRun(t *testing.T) {
	t.Parallel()
	s := small(t, "wrong-all")
	whole := finish(t, s, simulate.Options{Seed: 3})
	for _, shares := range []int{4, len(whole.Sites)} {
		for share := range shares {
			ours := map[string]bool{}
			for i, site := range whole.Sites {
				ours[site.ID] = i%shares == share
			}
			want := slices.DeleteFunc(slices.Clone(whole.arrivals), func(a api.Arrival) bool { return !ours[a.Scan.Site] })
			got := finish(t, s, simulate.Options{Seed: 3, Share: share, Shares: shares, NoTruth: true}).arrivals
			if len(got) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("share %d of %d has %d arrivals, unlike the whole run's %d", share, shares, len(got), len(want))
			}
		}
	}
}

func TestTheStartTimeOnlyShiftsARun(t *testing.T) {
	t.Parallel()
	s := small(t, "wrong-all")
	usual, moved := finish(t, s, simulate.Options{Seed: 4}), finish(t, s, simulate.Options{Seed: 4, StartMs: 1_900_000_000_000})
	for i := range moved.arrivals {
		moved.arrivals[i].ReceivedMs -= moved.StartMs - usual.StartMs
		moved.arrivals[i].Scan.TimeMs -= moved.StartMs - usual.StartMs
	}
	if !reflect.DeepEqual(usual.arrivals, moved.arrivals) {
		t.Error("the scans differ")
	}
}

func TestEveryScenarioSendsValidReportsInOrderAfterTheirOrigins(t *testing.T) {
	for _, name := range scenario.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, name, 8)
			s.Strait.Vessels, s.Fleet.Vessels = min(s.Strait.Vessels, 100), min(s.Fleet.Vessels, 200)
			s.Fleet.Anchored = min(s.Fleet.Anchored, 200)
			sim := start(t, s, simulate.Options{Seed: 5})
			type identity struct {
				site, label string
				timeMs      int64
			}
			bounds, known, lastMs := sim.Coast().Bounds, map[identity]bool{}, sim.Truth().StartMs
			for step, more := sim.Next(); more; step, more = sim.Next() {
				for _, scan := range step.Truth.Scans {
					for _, origin := range scan.Origins {
						if id := (identity{scan.Site, origin.Label, scan.TimeMs}); known[id] {
							t.Fatalf("%v names two reports", id)
						} else {
							known[id] = true
						}
					}
				}
				for _, v := range step.Truth.Vessels {
					if !bounds.Contains(v.Lat, v.Lon) {
						t.Fatalf("%+v is out of bounds", v)
					}
				}
				for _, a := range step.Arrivals {
					if a.ReceivedMs < lastMs || a.ReceivedMs > step.Truth.TimeMs {
						t.Fatalf("an arrival at %d follows one at %d, in the step to %d", a.ReceivedMs, lastMs, step.Truth.TimeMs)
					}
					lastMs = a.ReceivedMs
					for _, r := range a.Scan.Tracks {
						if !known[identity{a.Scan.Site, r.Label, a.Scan.TimeMs}] || !blocks(r.Cov).PositiveDefinite() || !(r.Existence > 0 && r.Existence <= 1) {
							t.Fatalf("%s sent %+v", a.Scan.Site, r)
						}
					}
				}
			}
			if len(known) == 0 {
				t.Error("nothing was reported")
			}
		})
	}
}

func TestTheCoastHasItsStatedSize(t *testing.T) {
	t.Parallel()
	const durationS = 2
	f := finish(t, load(t, "coast", durationS), simulate.Options{Seed: 6})
	reports, relays := 0, 0
	for _, scan := range f.scans {
		reports += len(scan.Origins)
		if slices.ContainsFunc(scan.Origins, func(o truth.Origin) bool { return o.Relayed }) {
			relays++
		}
	}
	vessels, inStrait := f.vessels[f.EndMs], 0
	for _, v := range vessels {
		if v.Strata.Has(truth.InStrait) {
			inStrait++
		}
	}
	if len(f.Sites) != 240 || len(vessels) != 12_000 || inStrait < 3000 || inStrait > 3150 {
		t.Errorf("%d sites and %d vessels, %d of them in the strait", len(f.Sites), len(vessels), inStrait)
	}
	if reports/durationS < 118_000 || reports/durationS > 126_000 || relays/durationS < 68 {
		t.Errorf("%d reports a second, and %d sites that relay", reports/durationS, relays/durationS)
	}
}

func TestLinksDelayRepeatAndLose(t *testing.T) {
	t.Parallel()
	s := load(t, "bay", 600)
	s.Strait.Vessels, s.Fleet.Vessels = 3, 0
	f := finish(t, s, simulate.Options{Seed: 7})
	type identity struct {
		site   string
		timeMs int64
	}
	seen, slow, tooLate := map[identity]bool{}, 0, 0
	for _, a := range f.arrivals {
		seen[identity{a.Scan.Site, a.Scan.TimeMs}] = true
		if delayMs := a.ReceivedMs - a.Scan.TimeMs; delayMs > 10_000 {
			tooLate++
		} else if delayMs > 4000 {
			slow++
		}
	}
	for what, count := range map[string]int{
		"slow": slow, "too late": tooLate, "repeated": len(f.arrivals) - len(seen), "lost": len(f.scans) - len(seen),
	} {
		if count == 0 || count > len(f.scans)/5 {
			t.Errorf("%d of %d scans were %s", count, len(f.scans), what)
		}
	}

	s.Links = scenario.Links{AllLate: true}
	for _, a := range finish(t, s, simulate.Options{Seed: 7}).arrivals {
		if delayMs := a.ReceivedMs - a.Scan.TimeMs; delayMs < 6000 || delayMs > 8000 {
			t.Fatalf("with every link late, a scan took %d ms", delayMs)
		}
	}
}

// An hour on, a run without end must be as busy as it began, and hold no more memory.
func TestAnEndlessRunStaysLevel(t *testing.T) {
	s := load(t, "foreign-few", 1)
	sim := start(t, s, simulate.Options{Seed: 8, Endless: true, NoTruth: true})
	halfHour := func() (reports int, heldBytes uint64) {
		for range 1800 {
			step, _ := sim.Next()
			for _, a := range step.Arrivals {
				reports += len(a.Scan.Tracks)
			}
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return reports, memory.HeapAlloc
	}
	firstReports, firstBytes := halfHour()
	halfHour()
	lastReports, lastBytes := halfHour()
	runtime.KeepAlive(sim)
	if lastReports < firstReports*9/10 || lastReports > firstReports*11/10 || lastBytes > firstBytes+1<<20 {
		t.Errorf("from %d reports and %d bytes to %d and %d", firstReports, firstBytes, lastReports, lastBytes)
	}
}

// BenchmarkSecond times one simulated second on one worker.
func BenchmarkSecond(b *testing.B) {
	for _, name := range []string{"strait", "coast", "ten-coasts"} {
		b.Run(name, func(b *testing.B) {
			sim, reports := start(b, load(b, name, 1), simulate.Options{Workers: 1, Endless: true, NoTruth: true}), 0
			for range 10 { // until the links are full
				sim.Next()
			}
			for b.Loop() {
				step, _ := sim.Next()
				for _, a := range step.Arrivals {
					reports += len(a.Scan.Tracks)
				}
			}
			b.ReportMetric(float64(reports)/float64(b.N), "reports/op")
		})
	}
}

func TestAnAggregatorPassesOnEveryBroadcasterOnceInItsInterval(t *testing.T) {
	t.Parallel()
	const everyS = 10
	s := load(t, "small", everyS)
	s.Aggregator.EveryS, s.Links = everyS, scenario.Links{}
	sim := start(t, s, simulate.Options{Seed: 6})
	sites, reports := sim.Coast().Sites, map[uint32]int{}
	first, more := sim.Next()
	for step := first; more; step, more = sim.Next() {
		for _, a := range step.Arrivals {
			for _, r := range a.Scan.Tracks {
				if a.Scan.Site == sites[len(sites)-1].ID {
					reports[r.MMSI]++
				}
			}
		}
	}
	for _, v := range first.Truth.Vessels {
		if v.MMSI != 0 && reports[v.MMSI] != 1 {
			t.Errorf("%d was passed on %d times in %d s", v.MMSI, reports[v.MMSI], everyS)
		}
	}
	if len(reports) == 0 || reports[0] > 0 {
		t.Errorf("it passed on %d vessels, and %d reports of dark ones", len(reports), reports[0])
	}
}

func TestTheCoreAcceptsWhatAnAggregatorNeeds(t *testing.T) {
	s := load(t, "small", 1)
	s.Aggregator.EveryS = 10
	sim := start(t, s, simulate.Options{Seed: 6})
	run := offline.New(coast.NewLayout(sim.Coast()), offline.Options{OnPicture: func(offline.Result) error { return nil }})
	ack, err := run.Feed(&api.Arrival{ReceivedMs: sim.StartMs, Act: &sim.Preparation()[0]})
	if err != nil || ack.Error != "" {
		t.Errorf("the act got %+v, %v", ack, err)
	}
}
