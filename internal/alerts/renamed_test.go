package alerts

import (
	"maps"
	"testing"

	"coastpic/internal/alerts/plane"
)

func TestAFormerIdLeadsToThePresentOneUnlessItIsInUse(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	s.run(5)
	for _, ids := range [][2]string{{"A", "B"}, {"B", "C"}} {
		s.rename(ids[0], ids[1])
		s.run(1)
	}
	s.add("B", 235_000_002, plane.Vector{East: 5000, North: 0}, plane.Vector{East: 4, North: 0})
	s.run(1)
	if got := s.memory.Renamed(Now); !maps.Equal(got, map[string]string{"A": "C"}) {
		t.Errorf("got %v", got)
	}
}

func TestAReplayDoesNotMarkTheNeighbourThatAVesselLaterMergedInto(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{East: 4, North: 0})
	neighbour := s.add("B", 0, plane.Vector{East: 0, North: 60}, plane.Vector{East: 4, North: 0})
	s.run(30)
	apartMs := s.memory.TimeMs
	delete(s.tracks, "A")
	neighbour.Was = []string{"A"}
	s.run(5)
	if got := s.memory.Renamed(apartMs); len(got) > 0 {
		t.Errorf("while both were shown: %v", got)
	}
	if got := s.memory.Renamed(apartMs + 1000); got["A"] != "B" {
		t.Errorf("once they had merged: %v", got)
	}
}

// The ship has switched off, and is then hidden for some seconds, in which a dark boat beside it lists its id.
func TestAVesselThatIsShownAgainTakesItsPastBackFromTheNeighbourThatListedIt(t *testing.T) {
	s := newStage(t)
	ship, boat := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0}), s.add("B", 0, plane.Vector{East: 0, North: 15}, plane.Vector{East: 4, North: 0})
	s.run(30)
	s.write("A", "boarded")
	switchOff(ship)
	s.run(30)
	delete(s.tracks, "A")
	boat.Was = []string{"A"}
	s.run(6)
	s.tracks["A"] = ship
	s.run(90)
	s.expectNote("A", Now, "A", "boarded")
	s.expectNote("B", Now, "", "")
	s.expect("ais_off [A]")
}

func TestANoteGoesWithACraftThatComesOutOfAShipsTrackUnderANewID(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{East: 0, North: 30}, plane.Vector{East: 4, North: 0})
	ship := s.add("B", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	s.run(30)
	s.write("A", "no lights")
	delete(s.tracks, "A")
	ship.Was = []string{"A"}
	s.run(6)
	s.expectNote("A", Now, "B", "no lights")
	ship.Was, s.add("C", 0, plane.Vector{East: 150, North: 60}, plane.Vector{East: 4, North: 1}).Was = nil, ship.Was
	s.run(1)
	s.expectNote("A", Now, "C", "no lights")
	s.expectNote("B", Now, "", "")
}

func TestAnIDThatIsShownAgainForASecondStillLeadsToItsHeir(t *testing.T) {
	s := newStage(t)
	ghost, heir := s.add("A", 0, plane.Vector{}, plane.Vector{East: 4, North: 0}), s.add("B", 0, plane.Vector{East: 0, North: 30}, plane.Vector{East: 4, North: 0})
	s.run(30)
	delete(s.tracks, "A")
	heir.Was = []string{"A"}
	s.run(3)
	s.tracks["A"], heir.Was = ghost, nil
	s.run(1)
	delete(s.tracks, "A")
	s.run(3)
	if found, _ := s.twin.Identify("A"); found.ID != "B" {
		t.Errorf("A is %+v", found)
	}
}
