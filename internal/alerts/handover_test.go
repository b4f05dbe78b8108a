package alerts

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

func TestAHandoverKeepsOpenAlertsNotesAndLostVessels(t *testing.T) {
	s := newStage(t, square("range", 400))
	dragging := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
	dragging.Status = api.Some[uint8](plane.StatusAtAnchor)
	silent := s.add("B", 235_000_002, plane.Vector{East: 0, North: 2000}, plane.Vector{East: 2, North: 0})
	s.add("C", 235_000_003, plane.Vector{East: 0, North: 4000}, plane.Vector{East: 4, North: 0})
	s.run(60)
	s.write("B", "suspect")
	switchOff(silent)
	delete(s.tracks, "C")
	dragging.Vn = 1
	s.run(200)
	dragging.Vn = 0
	s.do(api.Acknowledge, api.Operation{Alert: s.memory.Raised[0].ID})
	before := s.expect("zone [A]", "ais_off [B]", "lost [C]", "anchor [A]")

	var read Handover
	text, err := json.Marshal(s.memory.Handover(func(_, _ float64) bool { return true }))
	if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil {
		t.Fatal(err)
	}
	s.memory, s.twin = read.Resume(s.nowMs), read.Resume(s.nowMs)
	s.run(120)
	if difference := cmp.Diff(before, s.memory.Alerts(Now)); difference != "" {
		t.Error(difference)
	}
	s.expectNote("B", Now, "B", "suspect")
	if found := s.memory.SearchLost("235000003"); len(found) != 1 {
		t.Errorf("found %v", found)
	}
}

// New rules give a vessel near a border another id, and list the former one. A handover has no record of a dark vessel.
func TestAnAlertAndANoteFollowADarkVesselThatNewRulesRename(t *testing.T) {
	s := newStage(t, square("range", 400))
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.run(20)
	s.write("A", "suspect")
	handover := s.memory.Handover(func(_, _ float64) bool { return true })
	s.memory, s.twin = handover.Resume(s.nowMs), handover.Resume(s.nowMs)
	s.inherited = func(id string) bool { return id == "A" }
	s.rename("A", "B")
	s.run(60)
	s.expect("zone [A]")
	s.expectNote("B", Now, "B", "suspect")
	s.expectNote("A", Now, "B", "suspect")
}

func TestAHandoverKeepsTheFormerIDsOfAVesselWithoutANote(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.run(20)
	s.rename("A", "B")
	s.run(100)
	handover := s.memory.Handover(func(_, _ float64) bool { return true })
	s.memory, s.twin, s.tracks["B"].Was = handover.Resume(s.nowMs), handover.Resume(s.nowMs), nil
	s.run(5)
	if found, _ := s.memory.Identify("A"); found.ID != "B" {
		t.Errorf("A leads to %q", found.ID)
	}
}
