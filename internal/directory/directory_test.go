package directory

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
)

func zone(id, name string) *api.Act {
	return &api.Act{ID: id, Kind: api.PutZone, Operation: api.Operation{Zone: &api.Zone{ID: name}}}
}

func note(id, text string, replaces ...string) *api.Act {
	return &api.Act{ID: id, Kind: api.PutNote, Operation: api.Operation{Text: text, Tracks: []api.Sighting{{ID: "T"}}, Replaces: replaces}}
}

func undo(id, of string) *api.Act {
	return &api.Act{ID: id, Kind: api.Undo, Operation: api.Operation{Undoes: of}}
}

func (s State) withActs(stampMs int64, acts ...*api.Act) State {
	for _, act := range acts {
		s = s.With(stampMs, Record{Act: act})
	}
	return s
}

func idsOf(entries []*Entry) string {
	var ids []string
	for _, e := range entries {
		ids = append(ids, e.Act.ID)
	}
	return strings.Join(ids, " ")
}

func textOf(s State) string {
	text, _ := json.Marshal(s)
	return string(text)
}

func TestTheFirstFactStandsUntilOneOfAHigherRank(t *testing.T) {
	revoked := &Fact{Kind: Credential, Key: "a", Rank: Revoked}
	s := Of(TextFact(Home, "van", "s1"), revoked, TextFact(Home, "van", "s2"), &Fact{Kind: Credential, Key: "a"})
	if s.Fact(Home, "van").Text() != "s1" || !s.Has(revoked) || Of(&Fact{Kind: Credential, Key: "a"}, revoked).Fact(Credential, "a") != revoked {
		t.Error(textOf(s))
	}
}

func TestARecordWhoseConditionFailsChangesNothing(t *testing.T) {
	revoked := &Fact{Kind: Credential, Key: "a", Rank: Revoked}
	s := Of(revoked, &Fact{Kind: Credential, Key: "b"}).withActs(100, zone("first", "range"))
	for name, test := range map[string]struct {
		Record
		made bool
	}{
		"its caller is revoked":      {Record{Unless: []*Fact{revoked}}, false},
		"its caller is good":         {Record{Unless: []*Fact{{Kind: Credential, Key: "b", Rank: Revoked}}}, true},
		"the zone has changed since": {Record{SeenOrder: new(int64(99))}, false},
		"the zone is as it was seen": {Record{SeenOrder: new(int64(100))}, true},
	} {
		test.Act, test.Facts = zone("second", "range"), []*Fact{TextFact(Home, "van", "s1")}
		if after := s.With(200, test.Record); (after.Entry("second") != nil) != test.made || (after.Fact(Home, "van") != nil) != test.made {
			t.Errorf("%s: %s", name, textOf(after))
		}
	}
}

func TestEntriesAreNumberedInOrderThoughTheClockStepsBackAndARepeatIsNone(t *testing.T) {
	s := State{}.withActs(100, zone("a", "z")).withActs(90, zone("b", "z"), zone("a", "other"))
	if idsOf(s.Entries) != "a b" || s.Newest() != 101 || s.Before(101) != 100 || s.Before(100) != 0 || idsOf(s.After(100)) != "b" {
		t.Error(textOf(s))
	}
}

func TestAnActThatWasGivenUpReturnsInItsOrderAndAfterWhatSectorsHaveCopied(t *testing.T) {
	shared := State{}.withActs(100, zone("shared", "z"))
	kept, logged := shared.withActs(200, zone("given-up", "z")), shared.withActs(300, zone("later", "z"))
	for _, record := range slices.Concat(kept.Recovery(), kept.Recovery()) {
		logged = logged.With(400, record)
	}
	if idsOf(logged.After(300)) != "given-up" || len(logged.Entries) != 3 || logged.Entry("given-up").Act.Order != 200 {
		t.Error(textOf(logged))
	}
}

func manyActs(s State, count int) State {
	for k := range count {
		s = s.withActs(1000, note(fmt.Sprint("n", k), strings.Repeat("x", 100)))
	}
	return s
}

func TestARestoreGivesTheSameStateAndItsMarksLast(t *testing.T) {
	backup := manyActs(Of(&Fact{Kind: Imported, Key: "s1"}, TextFact(Shape, "", "square")), 2000)
	backup.DroppedOrder = 1500
	var restored State
	for _, record := range backup.Recovery() {
		if restored.Fact(Imported, "s1") != nil {
			t.Fatal("a mark came before what it speaks for")
		}
		restored = restored.With(9000, record)
	}
	if len(backup.Recovery()) < 2 || textOf(restored) != textOf(backup) || !backup.Beyond(restored).Empty() {
		t.Errorf("%d records give %d entries of %d", len(backup.Recovery()), len(restored.Entries), len(backup.Entries))
	}
}

func TestCompactDropsOnlyWhatNoLongerMattersAndNoOldCopyBringsThatBack(t *testing.T) {
	old := Of(&Fact{Kind: Credential, Key: "sign-in", ForgetMs: 50}, &Fact{Kind: Credential, Key: "token"}).withActs(100,
		zone("redrawn", "a"), zone("drawn", "a"), zone("back", "b"), zone("undone", "b"), undo("undo", "undone"),
		note("old", "x"), note("mistake", "y", "old"), note("written", "z", "mistake"), undo("late-undo", "mistake"),
		note("removed", "x"), note("removal", "", "removed"), &api.Act{ID: "quarantine", Kind: api.Quarantine})
	all := manyActs(old, keptEntries)
	if got := all.Compact(60, 0); len(got.Entries) != len(all.Entries) || len(got.Facts) != 1 {
		t.Errorf("while a sector has copied nothing, it keeps %d entries and %d facts", len(got.Entries), len(got.Facts))
	}
	compact := all.Compact(60, all.Newest())
	for _, s := range []State{compact, Join(compact, old), Join(old, compact)} {
		if got := idsOf(s.Entries[:len(s.Entries)-keptEntries]); got != "drawn back written quarantine" {
			t.Error(got)
		}
	}
}

func TestAMachineThatStartsAtASnapshotHasTheStateOfOneThatReadsAll(t *testing.T) {
	all, late, sequence := Machine{State: manyActs(Of(TextFact(Home, "van", "s1")), 2000)}, Machine{}, uint64(7)
	apply := func(records []Record, machines ...*Machine) {
		for _, record := range records {
			sequence++
			for _, m := range machines {
				m.Apply(sequence, 5000, record)
			}
		}
	}
	for place, id := range []string{"before", "between"} {
		apply(slices.Insert(all.Snapshot(sequence), place, Record{Act: zone(id, "z")}), &all)
		if all.Entry(id) == nil {
			t.Errorf("a snapshot has undone the act that came %s its parts", id)
		}
	}
	apply(append(all.Snapshot(sequence), Record{Act: zone("after", "z")}), &all, &late)
	if len(all.Entries) != 2003 || textOf(all.State) != textOf(late.State) {
		t.Errorf("they have %d and %d entries", len(all.Entries), len(late.Entries))
	}
}
