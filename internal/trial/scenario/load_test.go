package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func write(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "mine.yaml")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "SELF", path)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFieldsAreLaidOverAndListsAreReplaced(t *testing.T) {
	s, err := Load(write(t, "extends: wrong-all\nfleet: {vessels: 7}\nfaults: [{kind: frozen, count: 1}]") + "+dark")
	if err != nil {
		t.Fatal(err)
	}
	if s.Name != "mine+dark" || s.Fleet.Vessels != 7 || s.Fleet.DarkShare != 1 || s.Fleet.HarbourShare == 0 || s.Radars.Count == 0 {
		t.Errorf("got %+v", s)
	}
	if len(s.Faults) != 1 || s.Faults[0].Size != (Span{}) {
		t.Errorf("the faults are %+v", s.Faults)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"fleet: {vesels: 7}":                      "vesels",
		"extends: SELF":                           "extends itself",
		"extends: nowhere":                        "one of anchored",
		"extends: solent":                         "--ais",
		"duration_s: 5":                           "no sites",
		"extends: bay\nrelays: {loops: 20}":       "relay loops",
		"extends: bay\nfaults: [{kind: rust}]":    "rust",
		"extends: bay\nhabits: [{labels: roman}]": "roman",
	} {
		s, err := Load(write(t, text))
		if err == nil {
			err = s.Check()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want a mention of %q", text, err, want)
		}
	}
}
