package architecture

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/known"
)

func TestEveryLinkInTheReleaseArchiveLeadsToAFileInIt(t *testing.T) {
	known.Bug(t, "K-1015")
	tree := os.DirFS("../..")
	script, _ := fs.ReadFile(tree, "make/release")
	command := regexp.MustCompile(`git ls-files -z [^|]*`).Find(script)
	listing, err := exec.CommandContext(t.Context(), "sh", "-c", "cd ../.. && "+string(command)).Output()
	if err != nil || command == nil {
		t.Fatalf("listing the files that make/release packs: %v", err)
	}
	packed := strings.Split(string(listing), "\x00")
	for _, document := range packed {
		if path.Ext(document) != ".md" {
			continue
		}
		text, _ := fs.ReadFile(tree, document)
		for _, link := range localLink.FindAllStringSubmatch(string(text), -1) {
			target := path.Join(path.Dir(document), link[1])
			if !slices.ContainsFunc(packed, func(file string) bool { return target == "." || strings.HasPrefix(file+"/", target+"/") }) {
				t.Errorf("%s links to %s, which the archive lacks", document, target)
			}
		}
	}
}
