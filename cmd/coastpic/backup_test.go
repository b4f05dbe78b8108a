package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coastpic/internal/cluster/archive"
)

func TestABackupThatEndsLongBeforeItsNodeLastRanFails(t *testing.T) {
	dir := t.TempDir()
	store := filepath.Join(dir, "log", "store")
	if err := errors.Join(os.MkdirAll(store, 0o750), os.WriteFile(filepath.Join(store, "000002.log"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for age, fails := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
		if err := checkFresh(archive.Copied{ReachesMs: time.Now().Add(-age).UnixMilli()}, []string{dir}); (err != nil) != fails {
			t.Errorf("a backup that is %s old gives %v", age, err)
		}
	}
}
