package migrate

import (
	"bytes"
	"encoding/gob"
	"testing"
)

func TestACheckpointsFormerIDsGoIntoTheRegister(t *testing.T) {
	type vessel struct {
		ID  string
		Was []string
	}
	type lost struct{ Vessel vessel }
	type entry struct {
		Line []string
		MMSI uint32
	}
	var saved struct {
		Watch struct {
			Vessels []vessel
			Lost    []*lost
			Book    struct{ Entries []entry }
		}
	}
	saved.Watch.Vessels, saved.Watch.Lost = []vessel{{"C", []string{"A", "B", "D"}}, {ID: "D"}}, []*lost{{vessel{"F", []string{"E"}}}}
	saved.Watch.Book.Entries = []entry{{Line: []string{"B", "C"}}}
	var checkpoint bytes.Buffer
	if err := gob.NewEncoder(&checkpoint).Encode(saved); err != nil {
		t.Fatal(err)
	}
	watch, err := Folder{}.Watch(checkpoint.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	meant := ""
	for _, id := range "ABCDEF" {
		found, _ := watch.Identify(string(id))
		meant += found.ID
	}
	if meant != "CCCDFF" || watch.Entries[0].Vessel != "B" {
		t.Errorf("ABCDEF mean %s, and the note is of %q", meant, watch.Entries[0].Vessel)
	}
}
