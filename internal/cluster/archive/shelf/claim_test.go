package shelf

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A cluster that an earlier program founded has no id, and keeps none through its upgrades.
func TestAClaimKeepsOnlyWhatItsOwnClusterOrAnEarlierProgramHasMade(t *testing.T) {
	for _, test := range []struct {
		claims []string // the files are made just before the last
		kept   bool
	}{
		{[]string{"one"}, true},
		{[]string{""}, true},
		{[]string{"", ""}, true},
		{[]string{"one", "one"}, true},
		{[]string{"one", "another"}, false},
		{[]string{"one", ""}, false},
		{[]string{"", "one"}, false},
	} {
		s := At(t.TempDir())
		for _, cluster := range test.claims {
			if err := errors.Join(s.PutRoll(0, nil), s.Claim(cluster)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := s.Roll(0); (err == nil) != test.kept {
			t.Errorf("after the claims %q, its roll: %v", test.claims, err)
		}
	}
}

func TestAClaimThatCouldNotBeNotedDoesNotLaterDeleteTheClustersOwnFiles(t *testing.T) {
	s := At(t.TempDir())
	inTheWay := filepath.Join(s.dir, draftsDir) // so nothing can be written, as on a full disk
	if err := errors.Join(s.Claim("one"), s.DiscardDrafts(), os.WriteFile(inTheWay, nil, 0o600)); err != nil || s.Claim("another") == nil {
		t.Fatalf("the claim is noted, or %v", err)
	}
	if err := errors.Join(os.Remove(inTheWay), s.PutRoll(0, nil), s.Claim("another")); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Roll(0); err != nil {
		t.Error(err)
	}
}
