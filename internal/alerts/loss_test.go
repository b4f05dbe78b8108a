package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

func TestAFastCraftIsNotLostIfAnotherAsFastBeganBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		asideM, speedMps float64
		want             []string
	}{
		"its new track": {100, 18, nil},
		"a life raft":   {100, 1, []string{"lost [A]"}},
		"a stranger":    {2000, 18, []string{"lost [A]"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 0, vector{-1800, 0}, vector{18, 0})
			s.run(100)
			s.add("B", 0, vector{0, c.asideM}, vector{0, c.speedMps})
			s.run(10)
			delete(s.tracks, "A")
			s.run(60)
			s.expect(c.want...)
		})
	}
}

func TestASitesBreakOnlyDelaysALoss(t *testing.T) {
	for _, silent := range [][]string{{"radar-1"}, {"radar-2"}, {"ais"}, {"radar-1", "radar-2", "ais"}} {
		for _, mmsi := range []uint32{0, 235000001} {
			for afterS := 9; afterS < 60; afterS += 12 {
				t.Run(fmt.Sprint(silent, mmsi, afterS), func(t *testing.T) {
					s := newStage(t)
					s.add("A", mmsi, vector{}, vector{5, 0})
					s.run(100)
					delete(s.tracks, "A")
					s.run(afterS)
					for _, site := range silent {
						s.silent[site] = true
					}
					s.run(45)
					clear(s.silent)
					s.run(60)
					if count := countOf(s, api.AlertLost); count != 1 {
						t.Errorf("it raised %d alerts", count)
					}
				})
			}
		}
	}
}

func TestASecondReceiverTellsOfASwitchOffWhenTheNearestDies(t *testing.T) {
	s := newStage(t)
	further := s.sites[2]
	further.ID, further.RangeM = "further", 10_000
	s.sites = append(s.sites, further)
	ship := s.add("A", 235000001, vector{}, vector{5, 0})
	ship.Sources = append(ship.Sources, api.Source{Site: "further", Label: "A"})
	s.run(60)
	switchOff(ship)
	s.silent["ais"] = true
	if s.run(60); countOf(s, api.AlertAISOff) != 1 {
		t.Errorf("the alerts are %+v", s.memory.Alerts(Now))
	}
}

func TestASiteThatOnlyPassedOnADeadOnesShipsAccusesNone(t *testing.T) {
	for _, rangeM := range []float64{10_000, 90_000} {
		s := newStage(t)
		relay := s.sites[2]
		relay.ID, relay.RangeM = "relay", rangeM
		s.sites = append(s.sites, relay)
		for i := range 8 {
			ship := s.add(fmt.Sprint(i), 235000001+uint32(i), vector{0, float64(500 * i)}, vector{5, 0})
			ship.Sources = append(ship.Sources, api.Source{Site: "relay", Label: ship.ID})
		}
		s.run(60)
		for _, ship := range s.tracks {
			switchOff(ship)
		}
		s.silent["ais"] = true
		s.run(90)
		s.expect()
	}
}

func countOf(s *stage, kind api.AlertKind) int {
	return len(slices.DeleteFunc(s.memory.Alerts(Now), func(a api.Alert) bool { return a.Kind != kind }))
}
