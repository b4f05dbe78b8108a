package jotter

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheNextProcessReadsTheLastTwoPages(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "notes")
	j := At[int](path)
	must(t, j.Turn(), j.Add(1), j.Turn(), j.Add(2), j.Turn(), j.Turn(), j.Add(3))
	if notes := At[int](path).Notes(); !slices.Equal(notes, []int{2, 3}) {
		t.Errorf("the notes are %v", notes)
	}
	if must(t, j.Clear()); j.Notes() != nil {
		t.Errorf("after it is cleared, the notes are %v", j.Notes())
	}
}

func TestATornOrDamagedNoteTakesNoOtherWithIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	j := At[int](path)
	must(t, j.Add(11), j.Add(22), j.Add(33))
	page, err := os.ReadFile(path)
	must(t, err)
	page[len(page)/3-1]++
	must(t, os.WriteFile(path, page[:len(page)-1], 0o600), At[int](path).Add(44))
	if notes := j.Notes(); !slices.Equal(notes, []int{22, 44}) {
		t.Errorf("the notes are %v", notes)
	}
}
