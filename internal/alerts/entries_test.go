package alerts

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/known"
)

func (s *stage) standing() string {
	text, _ := json.Marshal([]any{s.memory.Zones(Now), s.memory.Notes(Now)})
	return string(text)
}

func TestSectorsAgreeInWhateverOrderTheyLogSomeActs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var acts []api.Act
		for k := range 12 {
			act := api.Act{ID: fmt.Sprint(k), EffectMs: startMs, Order: 1 + int64(k/2), Kind: []api.ActKind{api.PutZone, api.RemoveZone, api.PutNote, api.PutNote}[random.IntN(4)]}
			act.Zone, act.Text, act.Tracks = new(square(fmt.Sprint(random.IntN(2)), float64(100+k))), act.ID[:random.IntN(2)], []api.Sighting{{ID: fmt.Sprint(random.IntN(2))}}
			acts = append(acts, act)
		}
		undos := []api.Act{{ID: "u", Kind: api.Undo, EffectMs: startMs, Order: 20, Operation: api.Operation{Undoes: fmt.Sprint(6 + random.IntN(6))}}}
		one, other := newStage(t), newStage(t)
		one.acts = slices.Concat(acts, undos)
		random.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
		other.acts = slices.Concat(acts, undos)
		one.run(1)
		if other.run(1); one.standing() != other.standing() {
			t.Fatalf("one has\n%s\nand the other\n%s", one.standing(), other.standing())
		}
	}
}

// redrawLongAgo redraws a zone, and then has more acts done than the book keeps.
func redrawLongAgo(t *testing.T) (s *stage, old string) {
	s = newStage(t)
	s.do(api.PutZone, api.Operation{Zone: new(square("range", 100))})
	old = s.do(api.PutZone, api.Operation{Zone: new(square("range", 200))})
	for i := range book.MostSpent + 1 {
		s.acts = append(s.acts, api.Act{ID: fmt.Sprint(i), Kind: api.PutZone, EffectMs: s.nowMs, Operation: api.Operation{Zone: new(square("busy", 100))}})
	}
	s.run(1)
	return s, old
}

func TestAnActCanBeUndoneHoweverManyHaveFollowed(t *testing.T) {
	known.Bug(t, "W-479")
	s, old := redrawLongAgo(t)
	book, err := s.memory.Without(old)
	if err != nil {
		t.Fatal(err)
	}
	if zones := book.Zones(Now); !slices.ContainsFunc(zones, func(z api.Zone) bool {
		z.Drawn = nil
		return reflect.DeepEqual(z, square("range", 100))
	}) {
		t.Errorf("the zones would be %+v", zones)
	}
}

func TestAnUndoThatCouldNotBringBackWhatWasThereIsRefused(t *testing.T) {
	s, old := redrawLongAgo(t)
	want := s.standing()
	s.do(api.Undo, api.Operation{Undoes: s.do(api.RemoveZone, api.Operation{Zone: &api.Zone{ID: "range"}})})
	if _, err := s.memory.Without(old); err == nil {
		t.Error("the old act can be undone, though the one before it is gone")
	}
	if s.do(api.Undo, api.Operation{Undoes: old}); s.standing() != want {
		t.Errorf("%s has become %s", want, s.standing())
	}
}

// The first version said neither what a note replaced, nor which vessel was its own.
func TestTheFirstVersionsNotesStandAsTheyDid(t *testing.T) {
	var h Handover
	if err := json.Unmarshal([]byte(`{"book": {"acts": [
		{"id": "1", "kind": "note", "effect_ms": 1000, "text": "draft", "tracks": [{"id": "A"}], "holdings": [{"id": "A", "from_ms": 1000}]},
		{"id": "2", "kind": "note", "effect_ms": 2000, "text": "oops", "undone_ms": 3000, "tracks": [{"id": "A"}], "holdings": [{"id": "A", "from_ms": 2000}]},
		{"id": "3", "kind": "note", "effect_ms": 4000, "text": "one", "tracks": [{"id": "A"}], "holdings": [{"id": "A", "from_ms": 4000}]},
		{"id": "4", "kind": "note", "effect_ms": 5000, "text": "two", "tracks": [{"id": "B"}], "holdings": [{"id": "B", "from_ms": 5000}, {"id": "A", "from_ms": 6000}]}
	]}}`), &h); err != nil {
		t.Fatal(err)
	}
	s := newStage(t)
	s.memory, s.twin = h.Resume(s.nowMs), h.Resume(s.nowMs)
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.run(1)
	s.expectNote("A", Now, "A", "one\ntwo")
	s.add("B", 0, plane.Vector{East: 100, North: 0}, plane.Vector{})
	s.do(api.Undo, api.Operation{Undoes: "3"})
	s.expectNote("A", Now, "A", "draft")
	s.expectNote("B", Now, "B", "two")
}
