package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheReadmeMarksTheBugsThatTestsDo(t *testing.T) {
	tree := os.DirFS("../..")
	idsIn := func(pattern string, files ...string) (ids []string) {
		mark := regexp.MustCompile(pattern)
		for _, file := range files {
			text, err := fs.ReadFile(tree, file)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range mark.FindAllSubmatch(text, -1) {
				ids = append(ids, string(match[1]))
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	tests, _ := fs.Glob(tree, "console/tests/*.spec.ts")
	for depth := range 6 {
		found, _ := fs.Glob(tree, strings.Repeat("*/", depth)+"*_test.go")
		tests = append(tests, found...)
	}
	marked := idsIn(`(?:known\.Bug\(t,|test\.fail\(true,|\{bug:) "([A-Z]-\d+)`, tests...)
	listed := idsIn(`([A-Z]-\d+) †`, "README.md", "docs/limits.md")
	if !slices.Equal(marked, listed) {
		t.Errorf("tests are marked for %v, and the README marks %v", marked, listed)
	}
}
