package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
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
			s.add("A", 0, plane.Vector{East: -1800, North: 0}, plane.Vector{East: 18, North: 0})
			s.run(100)
			s.add("B", 0, plane.Vector{East: 0, North: c.asideM}, plane.Vector{East: 0, North: c.speedMps})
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
					s.add("A", mmsi, plane.Vector{}, plane.Vector{East: 5, North: 0})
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
	ship := s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 5, North: 0})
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
			ship := s.add(fmt.Sprint(i), 235000001+uint32(i), plane.Vector{East: 0, North: float64(500 * i)}, plane.Vector{East: 5, North: 0})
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

// fade runs a sunken vessel's last seconds: its sites reckon on, its ellipse grows, and change may do more to its track.
func fade(s *stage, seconds int, change func(second int, t *api.Track)) {
	seenMs := s.nowMs
	for k := range seconds {
		second := s.next()
		t := &second.Tracks[0]
		t.SeenMs, t.Cov[0], t.Cov[4] = seenMs, float64(100*k*k+25), float64(100*k*k+25)
		change(k, t)
		seenMs = t.SeenMs
		s.memory, _ = s.memory.Advance(second)
	}
	s.twin = s.memory
}

func TestASunkenVesselIsLostHoweverItsTrackFades(t *testing.T) {
	const mmsi = 235000001
	for name, c := range map[string]struct {
		mmsi   uint32
		change func(s *stage, second int, t *api.Track)
		want   int
	}{
		"clutter falls in its ellipse": {mmsi, func(s *stage, second int, t *api.Track) {
			t.Flags = api.Unconfirmed
			if second >= 25 {
				t.SeenMs = s.nowMs
			}
		}, 1},
		"only a radar out of range reckons on": {mmsi, func(s *stage, _ int, t *api.Track) {
			t.Sources = []api.Source{{Site: "far", TimeMs: s.nowMs}, t.Sources[2]}
		}, 1},
		"it is taken for a piece of a ship": {0, func(_ *stage, _ int, t *api.Track) { t.PartOf = "B" }, 1},
		"it is measured again, and sharply": {mmsi, func(s *stage, second int, t *api.Track) {
			if second >= 25 {
				t.SeenMs, t.Cov[0], t.Cov[4] = s.nowMs, 25, 25
			}
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.sites = append(s.sites, Site{Site: s.sites[0].Site})
			s.sites[3].ID, s.sites[3].RangeM = "far", 1000
			s.add("A", c.mmsi, plane.Vector{}, plane.Vector{East: 3, North: 0})
			s.run(100)
			fade(s, 55, func(second int, t *api.Track) { c.change(s, second, t) })
			if count := countOf(s, api.AlertLost); count != c.want {
				t.Errorf("it raised %d alerts, want %d", count, c.want)
			}
		})
	}
}

func TestAShipThatFadesIntoAnotherOfAnotherNameIsLost(t *testing.T) {
	s := newStage(t)
	s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 3, North: 0})
	other := s.add("B", 235000002, plane.Vector{East: 0, North: 400}, plane.Vector{East: 3, North: 0})
	s.run(100)
	fade(s, 30, func(int, *api.Track) {})
	delete(s.tracks, "A")
	other.Was = []string{"A"}
	s.run(20)
	s.expect("lost [A]")
}

func TestADarkBoatThatFadesIntoANeighbourIsLostUnlessItSailedThere(t *testing.T) {
	for name, c := range map[string]struct {
		at, velocity plane.Vector
		want         []string
	}{
		"a moored one, off its course": {plane.Vector{East: 360, North: 200}, plane.Vector{}, []string{"lost [A]"}},
		"one on its course":            {plane.Vector{East: 0, North: 10}, plane.Vector{East: 3, North: 0}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 0, plane.Vector{}, plane.Vector{East: 3, North: 0})
			other := s.add("B", 0, c.at, c.velocity)
			s.run(100)
			fade(s, 20, func(int, *api.Track) {})
			delete(s.tracks, "A")
			other.Was = []string{"A"}
			s.run(30)
			s.expect(c.want...)
		})
	}
}

func TestAVagueTrackOfClutterStandsInForNoMissingBoat(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{East: 3, North: 0})
	s.run(100)
	delete(s.tracks, "A")
	s.run(35)
	clutter := s.add("B", 0, plane.Vector{East: 405, North: 150}, plane.Vector{East: 0, North: 5})
	clutter.Existence, clutter.Cov = 0.2, [10]float64{0: 40_000, 4: 40_000, 7: 25, 9: 25}
	s.run(20)
	s.expect("lost [A]")
}

func countOf(s *stage, kind api.AlertKind) int {
	return len(slices.DeleteFunc(s.memory.Alerts(Now), func(a api.Alert) bool { return a.Kind != kind }))
}
