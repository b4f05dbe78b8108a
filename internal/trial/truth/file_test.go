package truth

import (
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"testing"
)

func TestAFileGivesBackWhatWasWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "truth.jsonl.gz")
	run := Run{Scenario: "bay", Seed: 1<<64 - 1, Sites: []Site{{ID: "a", Faults: []Fault{{Kind: RangeOffset, Size: -40}}}}}
	second := &Second{
		TimeMs:  1000,
		Vessels: []Vessel{{ID: 3, Lat: 1.0 / 3, Strata: Dark | Moored}},
		Scans:   []Scan{{Site: "a", TimeMs: 420, Origins: []Origin{{Label: "1", Vessel: Clutter, Relayed: true}}}},
	}
	w, err := Create(path, run)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(w.Write(second), w.Close()); err != nil {
		t.Fatal(err)
	}
	r, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if got, err := r.Next(); !reflect.DeepEqual(r.Run, run) || !reflect.DeepEqual(got, second) {
		t.Errorf("read %+v and %+v: %v", r.Run, got, err)
	}
	if _, err := r.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("after the last second: %v", err)
	}
}
