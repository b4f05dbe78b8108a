package released_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"coastpic/internal/trial/rig"
)

// H-1000
func TestTheReleaseBeforeRefusesAnUpgradedDiskAndChangesNothing(t *testing.T) {
	t.Parallel()
	dir, story := t.TempDir(), new(told)
	run(t, "tar", "-xzf", "testdata/format-9-stopped.tar.gz", "-C", dir)
	text, err := os.ReadFile(filepath.Join(dir, "told.json"))
	check(t, err)
	check(t, json.Unmarshal(text, story))
	restorePrograms(t, dir, story.Format)
	c, nowMs := reopen(t, dir, story)
	story.checkPresent(t, c, nowMs, true)
	c.Signal(syscall.SIGTERM, 0, 1, 2)
	c.AwaitGone(0, 1, 2)

	files := func() string { return string(run(t, "find", c.Nodes[0].DataDir, "-printf", "%p %s %T@\n")) }
	before, older := files(), buildRelease(t, commitOfFormat[story.Format])
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	said, _ := exec.CommandContext(ctx, older, "node", "--config", filepath.Join(c.Dir, "n1", "node.yaml")).CombinedOutput()
	if ctx.Err() != nil || !strings.Contains(string(said), "restored.json") || files() != before {
		t.Errorf("it says %s", said)
	}
}
