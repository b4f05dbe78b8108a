package setup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheAuthoritysCertificateIsReadableByOtherUsers(t *testing.T) {
	dir := t.TempDir()
	for name, want := range map[string]os.FileMode{"ca.pem": 0o644, "ca.key": 0o600} {
		if err := (files{name: []byte("text")}).write(dir); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		} else if info.Mode() != want {
			t.Errorf("%s has mode %v, want %v", name, info.Mode(), want)
		}
	}
}
