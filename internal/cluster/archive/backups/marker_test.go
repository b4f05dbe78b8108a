package backups

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// H-1000
func TestAProgramRefusesTheDataOfALaterFormat(t *testing.T) {
	dir := t.TempDir()
	if err := writeMarker(dir, map[string]uint64{"s1": 7}); err != nil {
		t.Fatal(err)
	}
	if err := MarkFormat(dir); err != nil {
		t.Fatal(err)
	}
	if firsts, err := FirstSequences(dir); err != nil || len(firsts) != 1 || firsts["s1"] != 7 {
		t.Errorf("its own format gives %v and %v", firsts, err)
	}
	text, _ := os.ReadFile(filepath.Join(dir, markerFile))
	if json.Unmarshal(text, new(map[string]uint64)) == nil {
		t.Errorf("release 0.9.0 would take %s", text)
	}
	if err := writeMarker(dir, map[string]format{formatKey: {Number: Format + 1}}); err != nil {
		t.Fatal(err)
	}
	if _, err := FirstSequences(dir); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("a later format gives %v", err)
	}
}
