package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

func harbour(change func(*api.Zone)) api.Zone {
	z := square("harbour", 4000)
	z.Entry, z.ExemptMMSI = api.EntryNone, []uint32{235000009}
	change(&z)
	return z
}

func expectRule(t *testing.T, alerts []api.Alert, rule api.ZoneRule) {
	t.Helper()
	for _, a := range alerts {
		if a.Zone != "harbour" || a.Rule != rule {
			t.Errorf("%+v is not about the harbour's %s", a, rule)
		}
	}
}

func TestAVesselOverASpeedLimitRaisesOneAlert(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.MostKnots = 10 }))
	fast := s.add("A", 0, vector{-1900, 0}, vector{8, 0})
	s.add("B", 0, vector{-1900, 1000}, vector{5, 0})
	s.add("C", 235000009, vector{-1900, -1000}, vector{8, 0})
	s.add("D", 0, vector{-1900, 2500}, vector{8, 0})
	glitch := s.add("E", 0, vector{-1900, -1700}, vector{2, 0})
	s.run(10)
	glitch.Ve = 8
	s.run(3)
	glitch.Ve = 2
	for range 4 { // it keeps about the limit
		s.run(20)
		fast.Ve = 13 - fast.Ve
	}
	s.expect("zone [A]")
	fast.Ve = 3
	s.run(20)
	expectRule(t, s.expect("zone [A] ended"), api.RuleSpeed)
}

func TestAVesselThatOverstaysRaisesOneAlert(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.LongestStayS = 120 }))
	stayer := s.add("A", 235000001, vector{1900, 0}, vector{})
	s.add("B", 0, vector{1500, 1000}, vector{8, 0})
	s.run(40)
	stayer.Flags |= api.Coasting
	s.run(40)
	stayer.Flags = 0
	s.run(39)
	s.expect()
	s.run(60)
	s.expect("zone [A]")
	stayer.Ve = 8
	s.run(40)
	expectRule(t, s.expect("zone [A] ended"), api.RuleStay)
}

func TestEachCrossingOfALineRaisesOneAlert(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) {
		for _, at := range []vector{{0, -1500}, {0, 0}, {300, 500}} {
			p := origin.moved(at)
			z.Line = append(z.Line, [2]float64{p.Lon, p.Lat})
		}
	}))
	ferry := s.add("A", 235000001, vector{-103, -500}, vector{5, 0})
	s.add("B", 0, vector{-100, 1000}, vector{5, 0}) // round its end
	s.run(60)
	s.expect("zone [A] ended")
	ferry.Ve = -5
	s.run(60)
	s.expect("zone [A] ended", "zone [A] ended")
	swinging := s.add("C", 235000002, vector{-3.1, -1200}, vector{0.2, 0})
	for range 4 {
		s.run(30)
		swinging.Ve = -swinging.Ve
	}
	expectRule(t, s.expect("zone [A] ended", "zone [A] ended", "zone [C]"), api.RuleLine)
}

func TestAnEntryHidesNoBreachOfARule(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.Entry, z.MostKnots, z.LongestStayS = api.EntryAny, 10, 30 }))
	s.add("A", 235000001, vector{}, vector{8, 0})
	s.run(40)
	all := s.expect("zone [A]", "zone [A]", "zone [A]")
	if all[0].Rule != "" || all[1].Rule != api.RuleSpeed || all[2].Rule != api.RuleStay {
		t.Errorf("they are %+v", all)
	}
}

func TestStaysThatAreBeingCountedHideNoEntry(t *testing.T) {
	const entering = reservedEntries + 1
	roads := square("roads", 100_000)
	roads.Entry, roads.LongestStayS = api.EntryNone, 86_400
	s := newStage(t, roads, square("range", 4000))
	for k := range mostConditions - 1 {
		s.add(fmt.Sprint("A", k), uint32(235_000_000+k), vector{float64(k%200-100) * 400, float64(k/200+10) * 400}, vector{})
	}
	s.run(1)
	for k := range entering {
		s.add(fmt.Sprint("B", k), uint32(236_000_000+k), vector{float64(k%9-4) * 400, float64(k/9-4) * 400}, vector{})
	}
	s.run(1)
	if got := len(slices.DeleteFunc(s.memory.Alerts(Now), func(a api.Alert) bool { return a.Zone != "range" })); got != entering {
		t.Errorf("%d vessels have entered, and raised %d alerts", entering, got)
	}
}
