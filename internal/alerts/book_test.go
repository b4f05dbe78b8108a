package alerts

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/plane"
)

func (s *stage) write(id, text string) string {
	return s.do(api.PutNote, api.Operation{Text: text, Tracks: []api.Sighting{{ID: id}}})
}

func (s *stage) expectNote(id string, atMs int64, track, text string) {
	s.Helper()
	for _, m := range []*Memory{s.memory, s.twin} {
		if note, _ := m.NoteOn(id, atMs); note.Track != track || note.Text != text {
			s.Fatalf("the note on %s is %q on %q, want %q on %q", id, note.Text, note.Track, text, track)
		}
	}
}

func TestANoteFollowsItsVessel(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	s.run(20)
	s.write("A", "boarded")
	writtenMs := s.nowMs
	s.rename("A", "B")
	s.run(1)
	s.expectNote("A", Now, "B", "boarded")
	s.expectNote("B", writtenMs, "A", "boarded")
	s.expectNote("B", writtenMs-1000, "", "")
	delete(s.tracks, "B")
	s.run(5)
	s.expectNote("A", Now, "B", "boarded")
	s.add("C", 235_000_001, plane.Vector{East: 90_000, North: 0}, plane.Vector{})
	s.run(1)
	s.expectNote("C", Now, "C", "boarded")
}

func TestANoteGoesByTheReportsThatTheOperatorSaw(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.add("B", 0, plane.Vector{East: 900, North: 0}, plane.Vector{})
	s.do(api.PutNote, api.Operation{Text: "this one", Tracks: []api.Sighting{{ID: "A", Reports: []api.ReportID{{Site: "radar-1", Label: "B"}}}}})
	s.expectNote("B", Now, "B", "this one")
	s.expectNote("A", Now, "", "")
}

func TestAMergeKeepsBothNotesUntilOneIsWrittenOverThem(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.add("B", 0, plane.Vector{East: 20, North: 0}, plane.Vector{})
	s.write("A", "draft")
	s.write("A", "one")
	s.write("B", "two")
	s.rename("B", "A")
	s.run(1)
	s.expectNote("B", Now, "A", "one\ntwo")
	last := s.write("A", "")
	s.expectNote("A", Now, "", "")
	s.do(api.Undo, api.Operation{Undoes: last})
	s.expectNote("A", Now, "A", "one\ntwo")
}

func TestANoteThatIsWrittenAsTwoTracksJoinLeavesTheOthersNote(t *testing.T) {
	for noted, edited := range map[string]string{"A": "B", "B": "A"} {
		s := newStage(t)
		s.add("A", 0, plane.Vector{}, plane.Vector{})
		s.add("B", 0, plane.Vector{East: 20, North: 0}, plane.Vector{})
		s.write(noted, "armed")
		draft := s.write(edited, "draft")
		seen := api.Sighting{ID: edited, SeenMs: s.nowMs}
		s.write(edited, "a rival's edit")
		s.rename("B", "A")
		s.run(1)
		s.do(api.PutNote, api.Operation{Text: "edit", Tracks: []api.Sighting{seen}, Replaces: []string{draft}})
		s.expectNote("A", Now, "A", "armed\nedit")
	}
}

func TestTheBookSaysHowThingsStood(t *testing.T) {
	s := newStage(t, square("old", 10))
	s.add("A", 235_000_001, plane.Vector{East: 100, North: 0}, plane.Vector{})
	standing := map[int64]string{}
	mark := func(want string) { standing[s.nowMs] = want }
	s.run(1)
	mark("[old] []")
	drawn := s.do(api.PutZone, api.Operation{Zone: new(square("new", 1000))})
	mark("[new old] [open]")
	acknowledged := s.do(api.Acknowledge, api.Operation{Alert: s.memory.Raised[0].ID})
	mark("[new old] [open jo]")
	s.do(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "old"}})
	s.do(api.Undo, api.Operation{Undoes: acknowledged})
	mark("[new] [open]")
	s.do(api.Undo, api.Operation{Undoes: drawn})
	s.run(20)
	mark("[] [ended]")
	for atMs, want := range standing {
		var zones, states []string
		for _, zone := range s.twin.Zones(atMs) {
			zones = append(zones, zone.ID)
		}
		for _, a := range s.twin.Alerts(atMs) {
			if states = append(states, map[bool]string{true: "open", false: "ended"}[a.EndedMs == 0]); a.Acknowledged != nil {
				states = append(states, a.Acknowledged.By)
			}
		}
		if got := fmt.Sprint(zones, states); got != want {
			t.Errorf("after %d ms: %s, want %s", atMs-startMs, got, want)
		}
	}
}

func TestTheBookDropsOnlyWhatNothingRestsOn(t *testing.T) {
	s := newStage(t)
	s.add("A", 970_000_001, plane.Vector{}, plane.Vector{})
	s.write("A", "kept")
	s.do(api.PutZone, api.Operation{Zone: new(square("kept", 10))})
	s.do(api.Acknowledge, api.Operation{Alert: s.memory.Raised[0].ID})
	for i := range book.MostSpent + 10 {
		s.acts = append(s.acts, api.Act{ID: fmt.Sprint(i), Kind: api.Undo, EffectMs: s.nowMs, Operation: api.Operation{Undoes: "none"}})
	}
	s.run(1)
	s.expectNote("A", Now, "A", "kept")
	m := s.memory
	if len(m.Entries) != book.MostSpent+3 || len(m.Zones(Now)) != 1 || m.Alerts(Now)[0].Acknowledged == nil || m.DroppedMs == 0 {
		t.Errorf("%d acts, zones %v, alerts %v, dropped to %d", len(m.Entries), m.Zones(Now), m.Alerts(Now), m.DroppedMs)
	}

	flood := make([]api.Alert, book.MostEnded+10)
	for i := range flood {
		flood[i] = api.Alert{ID: fmt.Sprint(i), Kind: api.AlertCollision}
	}
	b := m.WithAlerts(flood)
	for i := range flood {
		flood[i].EndedMs = s.nowMs + int64(i)
	}
	if b = b.WithAlerts(flood); len(b.Raised) != len(m.Raised)+book.MostEnded || b.DroppedMs != s.nowMs+9 {
		t.Errorf("%d alerts, dropped to %d", len(b.Raised), b.DroppedMs-s.nowMs)
	}
}

// Two ships' tracks swap ids while a note is on its way. One that came in time would have followed the MMSI.
func TestALateNoteFindsItsShipThoughAnotherHasTakenItsID(t *testing.T) {
	for _, lateS := range []int{30, 300} {
		s := newStage(t)
		ship, other := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0}), s.add("B", 235_000_002, plane.Vector{East: 0, North: 300}, plane.Vector{East: 4, North: 0})
		s.run(20)
		seen := api.Sighting{ID: "A", MMSI: ship.MMSI, SeenMs: s.nowMs, Reports: []api.ReportID{{Site: "ais", Label: "A", TimeMs: s.nowMs}}}
		s.run(5)
		ship.ID, other.ID, s.tracks["A"], s.tracks["B"] = "B", "A", other, ship
		s.run(lateS)
		s.acts = []api.Act{{ID: "late", Kind: api.PutNote, Order: seen.SeenMs, EffectMs: s.nowMs + 1000, Operation: api.Operation{Text: "armed", Tracks: []api.Sighting{seen}}}}
		for range 3 {
			s.run(1)
			s.expectNote("B", Now, "B", "armed")
		}
	}
}
