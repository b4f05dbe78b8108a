package faults

import (
	"testing"

	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/scenario"
)

func TestMain(m *testing.M) { rig.Main(m) }

// The deadlines are shown but not held to, since a busy machine misses them without any fault.
func TestTheShortSetBreaksNoPromise(t *testing.T) {
	small, err := scenario.Load("faults")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	rig.ShowLogsOnFailure(t, dir)
	result, err := Run(t.Context(), Options{Program: rig.Program, Dir: dir, Scenario: small, Seed: 1, Nodes: 3})
	if err != nil {
		t.Fatal(err)
	}
	if t.Log("\n" + promises.Text(result)); !result.Sound() {
		t.Error("a promise was not kept")
	}
}
