package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble would repeat the compaction at once, and for ever.
func TestAStoreWhoseFolderHasGoneHaltsAtItsNextFile(t *testing.T) {
	dir, outcome := t.TempDir(), make(chan error, 1)
	files := newPatientFS(dir, nil, func(err error) { outcome <- err })
	go func() {
		_, _ = files.Create(filepath.Join(dir, Folder, "000007.sst"), vfs.WriteCategoryUnspecified)
		outcome <- errors.New("the call returned")
	}()
	if err := <-outcome; !errors.Is(err, os.ErrNotExist) {
		t.Error(err)
	}
}
