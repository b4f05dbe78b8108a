package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A draft that is renamed without both syncs can be gone after a power cut.
func TestOnlyWholefileGivesADraftItsName(t *testing.T) {
	allowed := []string{
		"internal/cluster/wholefile/wholefile.go", "internal/cluster/disk/system.go",
		"internal/cluster/archive/forks.go", "internal/cluster/archive/shelf/aside.go", "internal/cluster/log/store/aside.go", // these move old files aside
	}
	tree, rename := os.DirFS("../.."), regexp.MustCompile(`\b(os|disk)\.Rename\(`)
	err := fs.WalkDir(tree, "internal/cluster", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || slices.Contains(allowed, path) {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		if rename.Match(text) {
			t.Errorf("%s renames a file: use wholefile.Write or wholefile.Place", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
