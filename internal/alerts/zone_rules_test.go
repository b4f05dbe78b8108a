package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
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
	fast := s.add("A", 0, plane.Vector{East: -1900, North: 0}, plane.Vector{East: 8, North: 0})
	s.add("B", 0, plane.Vector{East: -1900, North: 1000}, plane.Vector{East: 5, North: 0})
	s.add("C", 235000009, plane.Vector{East: -1900, North: -1000}, plane.Vector{East: 8, North: 0})
	s.add("D", 0, plane.Vector{East: -1900, North: 2500}, plane.Vector{East: 8, North: 0})
	glitch := s.add("E", 0, plane.Vector{East: -1900, North: -1700}, plane.Vector{East: 2, North: 0})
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
	stayer := s.add("A", 235000001, plane.Vector{East: 1900, North: 0}, plane.Vector{})
	s.add("B", 0, plane.Vector{East: 1500, North: 1000}, plane.Vector{East: 8, North: 0})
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
		for _, at := range []plane.Vector{{East: 0, North: -1500}, {East: 0, North: 0}, {East: 300, North: 500}} {
			p := origin.Moved(at)
			z.Line = append(z.Line, [2]float64{p.Lon, p.Lat})
		}
	}))
	ferry := s.add("A", 235000001, plane.Vector{East: -103, North: -500}, plane.Vector{East: 5, North: 0})
	s.add("B", 0, plane.Vector{East: -100, North: 1000}, plane.Vector{East: 5, North: 0}) // round its end
	s.run(60)
	s.expect("zone [A] ended")
	ferry.Ve = -5
	s.run(60)
	s.expect("zone [A] ended", "zone [A] ended")
	swinging := s.add("C", 235000002, plane.Vector{East: -3.1, North: -1200}, plane.Vector{East: 0.2, North: 0})
	for range 4 {
		s.run(30)
		swinging.Ve = -swinging.Ve
	}
	expectRule(t, s.expect("zone [A] ended", "zone [A] ended", "zone [C]"), api.RuleLine)
}

func TestAnEntryHidesNoBreachOfARule(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.Entry, z.MostKnots, z.LongestStayS = api.EntryAny, 10, 30 }))
	s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 8, North: 0})
	s.run(40)
	all := s.expect("zone [A]", "zone [A]", "zone [A]")
	if all[0].Rule != "" || all[1].Rule != api.RuleSpeed || all[2].Rule != api.RuleStay {
		t.Errorf("they are %+v", all)
	}
}

func TestStaysThatAreBeingCountedHideNoEntry(t *testing.T) {
	const entering = conditions.ReservedEntries + 1
	roads := square("roads", 100_000)
	roads.Entry, roads.LongestStayS = api.EntryNone, 86_400
	s := newStage(t, roads, square("range", 4000))
	for k := range conditions.MostConditions - 1 {
		s.add(fmt.Sprint("A", k), uint32(235_000_000+k), plane.Vector{East: float64(k%200-100) * 400, North: float64(k/200+10) * 400}, plane.Vector{})
	}
	s.run(1)
	for k := range entering {
		s.add(fmt.Sprint("B", k), uint32(236_000_000+k), plane.Vector{East: float64(k%9-4) * 400, North: float64(k/9-4) * 400}, plane.Vector{})
	}
	s.run(1)
	if got := len(slices.DeleteFunc(s.memory.Alerts(Now), func(a api.Alert) bool { return a.Zone != "range" })); got != entering {
		t.Errorf("%d vessels have entered, and raised %d alerts", entering, got)
	}
}
