package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestASweepsFiguresServeAsTheBaselineOfTheSameCoastsOnly(t *testing.T) {
	sweep := func(args ...string) (string, error) {
		var out strings.Builder
		cmd := newScoreSweepCommand()
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs(append(strings.Fields("--quick --honest 2 --faulty 0 --most 20"), args...))
		err := cmd.ExecuteContext(t.Context())
		return strings.Join(strings.Fields(out.String()), " "), err
	}
	figures := filepath.Join(t.TempDir(), "sweep.json")
	for _, flag := range []string{"--out", "--baseline"} {
		if said, err := sweep(flag, figures); err != nil || !strings.Contains(said, " honest 2 ") {
			t.Fatalf("with %s, the error is %v, and it says: %s", flag, err, said)
		}
	}
	said, err := sweep("--baseline", figures, "--from", "500")
	if err == nil || !strings.Contains(err.Error(), "the same flags") || !strings.Contains(said, " honest 2 ") {
		t.Errorf("with a baseline of other coasts, the error is %v, and it says: %s", err, said)
	}
}
