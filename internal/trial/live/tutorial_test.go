package live_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

func TestTheTutorialRaisesItsAlertAndStops(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	blocks := regexp.MustCompile("```sh\n([^`]*)```").FindAllStringSubmatch(string(readFromTree(t, "docs/tutorial.md")), -1)
	// Each job has a process group of its own, as in a terminal, and none outlives the shell.
	script := "set -em; trap 'for job in $(jobs -p); do kill -KILL -- -$job || true; done' EXIT\n"
	for _, block := range blocks {
		script += block[1]
	}
	dir := t.TempDir()
	if err := os.Symlink(filepath.Dir(rig.Program), filepath.Join(dir, "bin")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script+"wait\n")
	shell.Dir, shell.Env, shell.WaitDelay = dir, append(os.Environ(), "no_proxy=*"), 10*time.Second
	shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGTERM) }
	printed, err := shell.CombinedOutput()
	if err != nil || !strings.Contains(string(printed), "970000001") {
		t.Fatalf("the tutorial ended with %v, and printed:\n%s", err, printed)
	}
}
