package alerts

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
)

func TestALostVesselStaysFindable(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	ship.Particulars = &api.Particulars{Name: "Grey Heron"}
	s.add("SPRAY", 0, plane.Vector{East: 5000, North: 0}, plane.Vector{})
	s.run(5)
	s.rename("A", "B")
	s.run(5)
	lastMs := s.nowMs
	clear(s.tracks)
	s.run(200)
	for _, query := range []string{"", "heron", "235000001", "A", "b"} {
		found := s.twin.SearchLost(query)
		if len(found) != 1 || found[0].ID != "B" || found[0].SeenMs != lastMs || found[0].State != ship.State {
			t.Errorf("%q finds %+v", query, found)
		}
	}
	if identity, _ := s.twin.Identify("A"); identity.Lost == nil {
		t.Errorf("A is %+v", identity)
	}
	if found := s.twin.SearchLost("egret"); len(found) > 0 {
		t.Errorf("found %+v", found)
	}
}

func TestAVesselWhoseTrackRunsIntoAnothersUnmeasuredIsLost(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		s := newStage(t)
		s.add("A", 0, plane.Vector{}, plane.Vector{})
		s.add("B", 0, plane.Vector{East: 30, North: 0}, plane.Vector{})
		s.run(30)
		second := s.next()
		second.TimeMs, second.Tracks = second.TimeMs+8000, second.Tracks[:1]
		second.Events = []identity.Event{{Kind: identity.Joined, ID: "B", Other: "A", Ruled: byHand}}
		memory, _ := s.memory.Advance(second)
		if found, _ := memory.Identify("B"); (found.ID == "A") != byHand || (found.Lost == nil) != byHand {
			t.Errorf("merged by hand: %t. B is %+v", byHand, found)
		}
	}
}

func TestAVesselThatIsKnownAgainOnlyByItsMotionIsUnconfirmed(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{East: 5, North: 0})
	s.run(29)
	s.do(api.PutNote, api.Operation{Text: "no lights", Tracks: []api.Sighting{{ID: "A"}}})
	if found, _ := s.twin.Identify("A"); found.Unconfirmed {
		t.Errorf("before the gap, A is %+v", found)
	}
	clear(s.tracks)
	s.run(60)
	s.add("B", 0, plane.Vector{East: 450, North: 0}, plane.Vector{East: 5, North: 0}).MaybeWas = []string{"A"}
	s.run(20)
	found, _ := s.twin.Identify("A")
	if note, _ := s.twin.NoteOn("B", Now); found.ID != "B" || !found.Unconfirmed || !note.Unconfirmed {
		t.Errorf("A is %+v, and B has the note %+v", found, note)
	}
}

func TestANoteThatIsConfirmedLaterWasStillUnconfirmedBefore(t *testing.T) {
	s := newStage(t)
	s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 5, North: 0})
	s.run(29)
	s.do(api.PutNote, api.Operation{Text: "boarded", Tracks: []api.Sighting{{ID: "A"}}})
	clear(s.tracks)
	s.run(60)
	s.add("B", 0, plane.Vector{East: 450, North: 0}, plane.Vector{East: 5, North: 0}).MaybeWas = []string{"A"}
	s.run(20)
	darkMs := s.twin.TimeMs
	s.add("B", 235000001, plane.Vector{East: 550, North: 0}, plane.Vector{East: 5, North: 0})
	s.run(5)
	for atMs, unconfirmed := range map[int64]bool{darkMs - 40_000: false, darkMs: true, Now: false} {
		if notes := s.twin.Notes(atMs); len(notes) != 1 || notes[0].Unconfirmed != unconfirmed {
			t.Errorf("at %d the notes are %+v", atMs, notes)
		}
	}
}

func TestIDsThatTheTrackerHasNoRoomForRaiseAnAlert(t *testing.T) {
	s := newStage(t)
	second := s.next()
	second.Forgotten = 7
	s.memory, _ = s.memory.Advance(second)
	s.expect("lost []")
}

func TestAWholeCoastThatIsLostIsRememberedOrAnAlertSaysThatItIsNot(t *testing.T) {
	for _, count := range []int{12_000, 42_000} {
		s := newStage(t)
		for k := range count {
			s.add(fmt.Sprint("V", k), 235_000_001+uint32(k), plane.Vector{East: float64(k % 200 * 900), North: float64(k / 200 * 900)}, plane.Vector{})
		}
		for range 2 {
			s.memory, _ = s.memory.Advance(s.next())
			clear(s.tracks)
		}
		kept, said := len(s.memory.SearchLost("")) == count, len(s.memory.Alerts(Now)) > 0
		if kept != (count == 12_000) || kept == said {
			t.Errorf("of %d vessels, %d are remembered, and the alerts are %+v", count, len(s.memory.Lost), s.memory.Alerts(Now))
		}
	}
}
