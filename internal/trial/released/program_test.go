package released_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"coastpic/internal/trial/rig"
)

// From format 4 a node keeps a copy of its program, which is too large for a fixture. So it is built again, from these commits.
var commitOfFormat = map[int]string{4: "18c5b366", 5: "20d1e383", 6: "f74c4fe4", 7: "4f62cb78", 8: "a0219bc3", 9: "ce7b650d"}

var building sync.Mutex

// restorePrograms puts the release's program back into a fixture's folders.
func restorePrograms(t *testing.T, dir string, format int) {
	labels, _ := filepath.Glob(filepath.Join(dir, "cluster", "*", "data", "programs", "*", "rules.json"))
	if len(labels) == 0 {
		return
	}
	program, err := os.ReadFile(buildRelease(t, commitOfFormat[format]))
	check(t, err)
	for _, label := range labels {
		text, err := os.ReadFile(label)
		check(t, err)
		text = regexp.MustCompile(`"sha256":"\w+"`).ReplaceAll(text, fmt.Appendf(nil, `"sha256":"%x"`, sha256.Sum256(program)))
		check(t, os.WriteFile(label, text, 0o600))
		check(t, os.WriteFile(filepath.Join(filepath.Dir(label), "coastpic"), program, 0o700))
	}
}

func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("it needs a clone that has commit %s", commit)
	}
	building.Lock()
	defer building.Unlock()
	source := filepath.Join(filepath.Dir(rig.Program), commit)
	path := filepath.Join(source, "coastpic")
	if _, err := os.Stat(path); err != nil {
		check(t, os.MkdirAll(source, 0o700))
		run(t, "git", "-C", "../../..", "archive", "-o", source+".tar", commit)
		run(t, "tar", "-xf", source+".tar", "-C", source)
		run(t, "go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", path, "./cmd/coastpic")
	}
	return path
}
