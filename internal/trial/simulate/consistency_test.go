package simulate_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// A service that is fed overconfident reports cannot be blamed for its own overconfidence, and one
// that is fed timid reports passes too easily. So both sides are bounded.
func TestHonestSitesAreConsistent(t *testing.T) {
	for name, durationS := range map[string]int{"bay": 100, "strait": 20, "solent": 600, "antimeridian": 100, "foreign-trackers": 100, "small+makes+labels": 200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			groups := tallyByKind(finish(t, load(t, name, durationS), simulate.Options{Seed: 11}))
			for _, group := range slices.Sorted(maps.Keys(groups)) {
				g := groups[group]
				t.Logf("%-8s %8.0f reports: ANEES %.2f in position, %.2f in 4-D; %.1f%% in the 99%% ellipse; RMSE %.1f m",
					group, g.count, g.position, g.whole, 100*g.inside/g.count, math.Sqrt(g.squareM))
				most, inside := 1.0, 0.98
				if group == "turning" {
					most, inside = 1.1, 0.97
				}
				if max(g.position, g.whole) > most || g.inside < inside*g.count {
					t.Errorf("%s reports are overconfident", group)
				}
			}
			if radar := groups["radar"]; radar.position < 0.65 {
				t.Errorf("radars are timid: ANEES %.2f", radar.position)
			}
		})
	}
}

func tallyByKind(f *finished) map[string]*tally {
	groups := map[string]*tally{"radar": {}, "camera": {}, "ais": {}, "relayed": {}, "turning": {}, "moored": {}}
	for s := range f.samples {
		if s.origin.Relayed {
			groups["relayed"].add(s)
		} else {
			groups[string(s.listing.Kind)].add(s)
		}
		if s.vessel.Strata.Has(truth.Turning) {
			groups["turning"].add(s)
		}
		if s.vessel.Strata.Has(truth.Moored) {
			groups["moored"].add(s)
		}
	}
	return groups
}

// Each fault must do harm while the truth says that it lasts, and only to the sites that it names.
func TestWrongSitesAreWrongWhenTheTruthSaysSo(t *testing.T) {
	t.Parallel()
	const recoveryMs = 20_000
	f := finish(t, load(t, "wrong-all", 120), simulate.Options{Seed: 12})
	wrong, honest := map[truth.FaultKind]*tally{}, map[string]*tally{}
	for s := range f.samples {
		switch {
		case s.origin.Spoofed:
		case s.site.WrongAt(s.timeMs):
			tallyOf(wrong, s.site.Faults[0].Kind).add(s)
		case !s.site.WrongAt(s.timeMs-recoveryMs) && !s.site.WrongAt(s.timeMs+recoveryMs):
			tallyOf(honest, s.site.ID).add(s)
		}
	}
	if len(wrong) != 6 {
		t.Errorf("only %d kinds of fault were seen", len(wrong))
	}
	for kind, g := range wrong {
		t.Logf("%s: ANEES %.1f, %.0f%% in the 99%% ellipse", kind, g.position, 100*g.inside/g.count)
		if g.position < 1.5 {
			t.Errorf("%s does no harm", kind)
		}
	}
	for site, g := range honest {
		if g.position > 1.2 {
			t.Errorf("%s has ANEES %.2f while it is said to be honest", site, g.position)
		}
	}
}

func tallyOf[K comparable](tallies map[K]*tally, key K) *tally {
	if tallies[key] == nil {
		tallies[key] = &tally{}
	}
	return tallies[key]
}

// An oracle relies on the sizes and signs in the truth, so undoing them must leave an honest site.
func TestTheTruthsFaultSizesUndoTheFaults(t *testing.T) {
	for _, name := range []string{"wrong-bearing", "wrong-range", "wrong-clock", "wrong-understated"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var undone tally
			for s := range finish(t, load(t, name, 30), simulate.Options{Seed: 13}).samples {
				if s.site.WrongAt(s.timeMs) {
					undone.add(undo(s, s.site.Faults[0], s.listing))
				}
			}
			if undone.count == 0 || undone.position < 0.5 || undone.position > 1.1 {
				t.Errorf("%.0f corrected reports have ANEES %.2f", undone.count, undone.position)
			}
		})
	}
}

func undo(s sample, fault truth.Fault, site coast.Site) sample {
	sight, rangeM := apartM(s.report.Lat, s.report.Lon, site.Lat, site.Lon).Polar()
	var shift plane.Vector
	switch fault.Kind {
	case truth.BearingOffset:
		shift = sight.Times(rangeM).Minus(plane.Heading(sight.Bearing() - fault.Size*plane.Radian).Times(rangeM))
	case truth.RangeOffset:
		shift = sight.Times(fault.Size)
	case truth.ClockOffset:
		shift = plane.Vector{X: s.vessel.Ve, Y: s.vessel.Vn}.Times(-fault.Size / 1000)
	default:
		for i := range s.report.Cov {
			s.report.Cov[i] *= fault.Size
		}
	}
	s.miss.Position = s.miss.Position.Minus(shift)
	return s
}

func TestLyingVesselsShowInReportsAndTruth(t *testing.T) {
	t.Parallel()
	f := finish(t, load(t, "wrong-identity", 20), simulate.Options{Seed: 14})
	var spoofed tally
	senders := map[uint32]map[int32]bool{}
	for s := range f.samples {
		if s.origin.Spoofed {
			spoofed.add(s)
			if !s.vessel.Strata.Has(truth.Spoofing) {
				t.Fatalf("vessel %d spoofs unbeknown to the truth", s.vessel.ID)
			}
		}
		if s.vessel.Strata.Has(truth.SharedMMSI) && s.report.MMSI == s.vessel.MMSI {
			if senders[s.report.MMSI] == nil {
				senders[s.report.MMSI] = map[int32]bool{}
			}
			senders[s.report.MMSI][s.vessel.ID] = true
		}
	}
	if rmse := math.Sqrt(spoofed.squareM); rmse < 150 {
		t.Errorf("spoofed reports are only %.0f m out", rmse)
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(senders)), func(vessels map[int32]bool) bool { return len(vessels) == 2 }) {
		t.Error("no MMSI was reported of two vessels")
	}
}
