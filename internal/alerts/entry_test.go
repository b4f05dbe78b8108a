package alerts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
)

func TestADarkCraftThatIsFirstSeenInsideAZoneRaisesAnAlertThoughItLeavesAtOnce(t *testing.T) {
	s := newStage(t, square("berth", 40))
	s.add("A", 0, plane.Vector{East: -10, North: 0}, plane.Vector{East: 15, North: 0})
	s.run(10)
	s.expect("zone [A]")
}

// Two zones that hold every vessel already fill the room for entries, so the rest add little that has to be done.
func TestZonesThatHoldEveryVesselNeitherStopTheWatchNorHideAnEntry(t *testing.T) {
	stepWith := func(wide int) time.Duration {
		zones := []api.Zone{square("small", 100)}
		for k := range wide {
			zones = append(zones, square(fmt.Sprint("all-", k), 40_000))
		}
		s, quickest := newStage(t, zones...), time.Hour
		for k := range 12_000 {
			s.add(fmt.Sprint(k), uint32(235_000_000+k), plane.Vector{East: float64(k%110*300 - 15_900), North: float64(k/110*300 - 15_900)}, plane.Vector{})
		}
		for range 3 {
			second, began := s.next(), time.Now()
			s.memory, _ = s.memory.Advance(second)
			quickest = min(quickest, time.Since(began))
		}
		if !slices.ContainsFunc(s.memory.Raised, func(a *api.Alert) bool { return a.Zone == "small" }) {
			t.Errorf("beside %d wide zones, a vessel in the small one raised nothing", wide)
		}
		return quickest
	}
	if few, most := stepWith(2), stepWith(coast.MostZones-1); most > 30*few {
		t.Errorf("a step takes %v with two wide zones, and %v with as many as there may be", few, most)
	}
}

// A craft in a zone is lost beside a boat that lies on its edge, and the boat's track lists its id.
func TestAnAlertOfALostNeighbourDoesNotHideAnEntry(t *testing.T) {
	s := newStage(t, square("range", 400))
	s.add("A", 0, plane.Vector{East: 190, North: 0}, plane.Vector{})
	boat := s.add("B", 0, plane.Vector{East: 210, North: 0}, plane.Vector{})
	s.run(30)
	delete(s.tracks, "A")
	boat.Was = []string{"A"}
	s.run(30)
	boat.Ve = -3
	s.run(10)
	s.expect("zone [A] ended", "zone [B]")
}

func TestAZoneThatIsCrossedInAnOutageRaisesAnAlert(t *testing.T) {
	for _, outageS := range []int{60, 600} {
		for _, watchRuns := range []bool{false, true} {
			s := newStage(t, square("range", 200))
			ships := []*api.Track{s.add("A", 235_000_001, plane.Vector{East: -400, North: 0}, plane.Vector{East: 10, North: 0}), s.add("B", 235_000_002, plane.Vector{East: -400, North: 600}, plane.Vector{East: 10, North: 0})}
			s.run(20)
			clear(s.tracks)
			if s.silent = (map[string]bool{"radar-1": true, "radar-2": true, "ais": true}); watchRuns {
				s.run(outageS)
			} else {
				s.nowMs += 1000 * int64(outageS)
			}
			for _, ship := range ships {
				at := plane.PositionOf(&ship.State).Moved(plane.Vector{East: 10 * float64(outageS), North: 0})
				ship.Lat, ship.Lon, s.tracks[ship.ID] = at.Lat, at.Lon, ship
			}
			clear(s.silent)
			if s.run(3); len(s.raised(api.AlertZone)) != 1 || s.raised(api.AlertZone)[0].Tracks[0] != "A" {
				t.Errorf("after %d s, in which the watch ran: %v, the alerts are %+v", outageS, watchRuns, s.raised(api.AlertZone))
			}
		}
	}
}

func TestAZoneThatADarkBoatCrossesInAGapRaisesAnAlert(t *testing.T) {
	for northM, want := range map[float64]int{0: 1, 600: 0} {
		s := newStage(t, square("range", 200))
		s.add("A", 0, plane.Vector{East: -800, North: northM}, plane.Vector{East: 10, North: 0})
		s.run(60)
		delete(s.tracks, "A")
		s.run(45)
		boat := s.add("B", 0, plane.Vector{East: 250, North: northM}, plane.Vector{East: 10, North: 0})
		s.run(5)
		boat.MaybeWas = []string{"A"}
		if s.run(20); len(s.raised(api.AlertZone)) != want {
			t.Errorf("%v m north of the zone's middle, the alerts are %+v", northM, s.raised(api.AlertZone))
		}
	}
}
