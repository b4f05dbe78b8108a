package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A node reads only files of its own user, and a restore is often run by root.

type owner struct{ user, group int }

// intendedOwner is that of a data directory, or if that is root or there is none yet, of the nearest folder above.
func intendedOwner(dir string) (o owner) {
	dir, _ = filepath.Abs(dir) // or else it has no folder above
	for path := dir; ; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if err == nil {
			stat := info.Sys().(*syscall.Stat_t)
			o = owner{int(stat.Uid), int(stat.Gid)}
		}
		if err == nil && (o.user != 0 || path != dir) || path == filepath.Dir(path) {
			return o
		}
	}
}

// give makes somebody the owner of a folder and all in it. No link leads it outside.
func (o owner) give(dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return root.Lchown(path, o.user, o.group)
	})
	if err != nil {
		return fmt.Errorf("giving %s to user %d, without which the node cannot read it: %w", dir, o.user, err)
	}
	return nil
}
