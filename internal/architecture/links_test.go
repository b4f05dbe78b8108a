package architecture

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	// localLink finds a link's file and heading. It passes over links to other sites, which have a colon.
	localLink      = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	heading        = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnAnchor  = regexp.MustCompile(`[^\pL\pN_ -]`)
	documentPlaces = []string{"*.md", "*/*.md", "api/*/*.md", "journal/*/*.md", "internal/*/*.md", "internal/*/*/*.md"}
)

func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	tree := os.DirFS("../..")
	for _, place := range documentPlaces {
		documents, _ := fs.Glob(tree, place)
		if len(documents) == 0 {
			t.Errorf("nothing matches %s", place)
		}
		for _, document := range documents {
			text, _ := fs.ReadFile(tree, document)
			for _, link := range localLink.FindAllStringSubmatch(string(text), -1) {
				target := document
				if link[1] != "" {
					target = path.Join(path.Dir(document), link[1])
				}
				if !exists(tree, target, link[2]) {
					t.Errorf("%s links to %s, which is not there", document, link[0][1:])
				}
			}
		}
	}
}

func exists(tree fs.FS, file, anchor string) bool {
	if _, err := fs.Stat(tree, file); err != nil || anchor == "" {
		return err == nil
	}
	text, _ := fs.ReadFile(tree, file)
	for _, match := range heading.FindAllStringSubmatch(string(text), -1) {
		if strings.ReplaceAll(notInAnAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}
