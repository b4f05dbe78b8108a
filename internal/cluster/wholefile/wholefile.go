// Package wholefile writes a file so that it appears whole or not at all.
package wholefile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"coastpic/internal/cluster/disk"
)

// Write replaces a file durably, and makes its folder if need be. Only its owner can read it.
func Write(path string, content []byte) error {
	dir, name := filepath.Dir(path), filepath.Base(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	draft, err := disk.CreateTemp(dir, draftPrefix(name)+"*")
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err = draft.Write(content); err == nil {
		err = Place(draft, path)
	}
	if err != nil {
		_ = disk.Remove(draft.Name()) // it may have its new name already
		return fmt.Errorf("writing %s in %s: %w", name, dir, err)
	}
	return nil
}

func draftPrefix(name string) string { return "." + name + "-" }

// IsDraftOf reports whether a name is one that an interrupted Write of another leaves behind.
func IsDraftOf(draft, name string) bool { return strings.HasPrefix(draft, draftPrefix(name)) }

// Place gives a written draft its name, so that both outlast a power cut. The caller closes it.
func Place(draft disk.File, path string) error {
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := disk.Rename(draft.Name(), path); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

// makeDir syncs the name of each folder that it makes.
func makeDir(dir string) error {
	if _, err := disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(dir) == dir {
		return err
	}
	if err := errors.Join(makeDir(filepath.Dir(dir)), disk.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(dir))
}
