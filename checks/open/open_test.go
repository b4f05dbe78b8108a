// Package open runs the scripts that show open bugs on the built program. README.md says how.
package open

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/known"
)

const (
	root        = "../.."
	patience    = 18 * time.Minute
	statusOfOK  = 0
	statusOfBug = 1
)

func TestScripts(t *testing.T) {
	for _, row := range table {
		t.Run(filepath.Base(row.script), func(t *testing.T) {
			known.Bug(t, row.bug)
			status, said := run(t, row.script)
			switch {
			case status == statusOfBug && !strings.Contains(said, "Traceback (most recent"): // Python's own failures have that status too
				t.Errorf("the bug shows:\n%s", said)
			case status != statusOfOK:
				t.Fatalf("the set-up failed, with status %d:\n%s", status, said)
			}
		})
	}
}

// run gives a script a network of its own, with only loopback.
func run(t *testing.T, script string) (status int, said string) {
	const ownNetwork = `test -x "$2" && ip link set lo up && command -v python3 >/dev/null || exit 2; exec python3 -B "$@"`
	if said, err := exec.CommandContext(t.Context(), "unshare", "--net", "true").CombinedOutput(); err != nil {
		t.Skipf("this needs root on Linux: %v %s", err, said)
	}
	program, err := filepath.Abs(filepath.Join(root, "bin/coastpic"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "sh", "-c", ownNetwork, "sh", "checks/open/"+script+".py", program)
	cmd.Dir, cmd.WaitDelay = root, time.Minute
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // it then ends its nodes
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), string(output)
}

func TestEachScriptHasARowAndEachRowAScript(t *testing.T) {
	for _, row := range table {
		if _, err := os.Stat(row.script + ".py"); err != nil {
			t.Errorf("%s: %v", row.bug, err)
		}
	}
	files, _ := filepath.Glob("*/[A-Z]-*.py")
	for _, file := range files {
		if !slices.ContainsFunc(table, func(r row) bool { return r.script+".py" == file }) {
			t.Errorf("%s has no row: if its bug is fixed, delete it", file)
		}
	}
}
