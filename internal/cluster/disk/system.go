package disk

import (
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// system is the machine's own disks.
type system struct{}

func (system) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err // and not a File that holds nil
	}
	return file, nil
}

func (system) Stat(path string) (fs.FileInfo, error)       { return os.Stat(path) }
func (system) ReadDir(dir string) ([]fs.DirEntry, error)   { return os.ReadDir(dir) }
func (system) MkdirAll(dir string, mode fs.FileMode) error { return os.MkdirAll(dir, mode) }
func (system) Rename(from, to string) error                { return os.Rename(from, to) }
func (system) Link(from, to string) error                  { return os.Link(from, to) }
func (system) Remove(path string) error                    { return os.Remove(path) }
func (system) RemoveAll(path string) error                 { return os.RemoveAll(path) }
func (system) ForPebble() vfs.FS                           { return vfs.Default }

func (system) Space(path string) (freeBytes, totalBytes int64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(path, &stat)
	blockBytes := uint64(stat.Bsize)
	return int64(stat.Bavail * blockBytes), int64(stat.Blocks * blockBytes), err
}

func (system) IsPrivate(dir string) bool {
	var stat unix.Stat_t
	return unix.Lstat(dir, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR && int(stat.Uid) == os.Getuid() && stat.Mode&0o022 == 0
}

func (system) TryLock(file File) bool {
	return unix.Flock(descriptor(file), unix.LOCK_EX|unix.LOCK_NB) == nil
}

func (system) Identify(file File) Identity {
	var stat unix.Stat_t
	if unix.Fstat(descriptor(file), &stat) != nil {
		return Identity{}
	}
	device := uint64(stat.Dev) //nolint:unconvert // it is narrower on some systems
	return Identity{device, stat.Ino, stat.Ctim.Nano()}
}

func descriptor(file File) int { return int(file.(*os.File).Fd()) }
