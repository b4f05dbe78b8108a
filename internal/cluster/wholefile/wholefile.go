// Package wholefile writes a file so that it appears whole or not at all.
package wholefile

import (
	"errors"
	"fmt"
	"path/filepath"

	"coastpic/internal/cluster/disk"
)

// Write replaces a file durably, and makes its folder if need be. Only its owner can read it.
func Write(path string, content []byte) error {
	dir, name := filepath.Dir(path), filepath.Base(path)
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	draft, err := disk.CreateTemp(dir, "."+name+"-*")
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = disk.Rename(draft.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("writing %s in %s: %w", name, dir, errors.Join(err, disk.Remove(draft.Name())))
	}
	return disk.SyncDir(dir)
}
