package host

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestANodeStartsAgainAsItselfThoughANewProgramIsInPlace(t *testing.T) {
	const stage = "COASTPIC_TEST_STAGE"
	switch os.Getenv(stage) {
	case "":
		program := filepath.Join(t.TempDir(), "coastpic")
		for _, command := range [][]string{{"cp", os.Args[0], program}, {"env", stage + "=first", program, "-test.run=^" + t.Name() + "$"}} {
			if said, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
		}
	case "first":
		t.Setenv(stage, "again")
		t.Fatal(errors.Join(os.Remove(os.Args[0]), os.WriteFile(os.Args[0], []byte("#!/bin/sh\nexit 7\n"), 0o700), Machine().StartAgain()))
	}
}
