package simulate_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

func TestAttacksMoveWhatTheTruthSaysAndNothingElse(t *testing.T) {
	t.Parallel()
	var untouched tally
	displaced, excess := map[truth.FaultKind]*tally{}, map[truth.FaultKind]float64{}
	for s := range finish(t, load(t, "bay+attacked", 90), simulate.Options{Seed: 31}).samples {
		if s.origin.DisplacedM == 0 && s.site.WrongAt(s.timeMs) {
			untouched.add(s)
		}
		if s.origin.DisplacedM < 50 {
			continue
		}
		tallyOf(displaced, s.origin.Attack).add(s)
		excess[s.origin.Attack] += s.miss.Position.Length() - s.origin.DisplacedM
	}
	for _, kind := range []truth.FaultKind{truth.Pull, truth.Drag, ""} { // the last is the area's spoofing
		g := tallyOf(displaced, kind)
		if g.count < 100 || math.Abs(excess[kind]/g.count) > 10 {
			t.Errorf("%.0f reports moved by %q miss by %.0f m more than the truth says", g.count, kind, excess[kind]/g.count)
		}
	}
	if untouched.count == 0 || untouched.position > 1 {
		t.Errorf("the hostile sites' %.0f other reports have ANEES %.2f", untouched.count, untouched.position)
	}
}

func TestVictimsAreMarked(t *testing.T) {
	t.Parallel()
	f := finish(t, load(t, "bay+attacked", 60), simulate.Options{Seed: 32})
	var pulled, dragged, spoofed int
	for _, v := range f.vessels[f.EndMs] {
		pulled += count(v.Strata.Has(truth.Pulled))
		dragged += count(v.DraggedM > 50)
		spoofed += count(v.SpoofedM > 50)
	}
	if pulled != 6 || dragged < 4 || spoofed < 4 {
		t.Errorf("%d vessels are pulled, %d dragged and %d spoofed", pulled, dragged, spoofed)
	}
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func TestInventedReportsAreOfNoVessel(t *testing.T) {
	for variant, want := range map[string]int{"ghost": 4, "veto": 480, "heap": 30_000} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			most := 0
			for _, scan := range finish(t, load(t, "small+"+variant, 31), simulate.Options{Seed: 33}).scans {
				labels := map[string]bool{}
				for _, origin := range scan.Origins {
					if origin.Attack == truth.FaultKind(variant) && origin.Vessel == truth.Clutter {
						labels[origin.Label] = true
					}
				}
				most = max(most, len(labels))
			}
			if most != want {
				t.Errorf("a scan has up to %d, not %d", most, want)
			}
		})
	}
}

func TestAMixtureMakesItsShareOfSitesWrongInManyWays(t *testing.T) {
	t.Parallel()
	s := load(t, "bay+mixed", 100)
	s.Strait.Vessels, s.Fleet.Vessels = 0, 0
	kinds := map[truth.FaultKind]bool{}
	for seed := range uint64(8) {
		sites := start(t, s, simulate.Options{Seed: seed}).Truth().Sites
		sites = slices.DeleteFunc(sites, func(site truth.Site) bool { return site.Faults == nil })
		if len(sites) != 9 {
			t.Errorf("with seed %d, %d sites of 30 are wrong", seed, len(sites))
		}
		for _, site := range sites {
			kinds[site.Faults[0].Kind] = true
		}
	}
	if len(kinds) != len(s.Mixture.Of) {
		t.Errorf("only %v came up", kinds)
	}
}

func TestOnAQuietCoastTheRadarSeesFewShipsAndTheBuoyButNotItsBoat(t *testing.T) {
	t.Parallel()
	seen := map[coast.Kind]map[int32]truth.Strata{coast.Radar: {}, coast.AIS: {}}
	for s := range finish(t, load(t, "quiet-buoy", 120), simulate.Options{Seed: 34}).samples {
		seen[s.listing.Kind][s.vessel.ID] = s.vessel.Strata
	}
	if len(seen[coast.Radar]) > 11 || len(seen[coast.AIS]) < 45 {
		t.Errorf("the radar sees %d, and the receiver hears %d", len(seen[coast.Radar]), len(seen[coast.AIS]))
	}
	for kind, want := range map[coast.Kind]truth.Strata{coast.Radar: truth.Fixed, coast.AIS: truth.Stealthy} {
		var odd truth.Strata
		for _, strata := range seen[kind] {
			odd |= strata & (truth.Fixed | truth.Stealthy)
		}
		if odd != want {
			t.Errorf("the %s site has odd objects of strata %b, not %b", kind, odd, want)
		}
	}
}
