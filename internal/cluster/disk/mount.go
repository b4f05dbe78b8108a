package disk

import (
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileSystem is the machine's own, or a simulated one. It is given whole paths.
type FileSystem interface {
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
	Stat(path string) (fs.FileInfo, error)
	ReadDir(dir string) ([]fs.DirEntry, error)
	MkdirAll(dir string, mode fs.FileMode) error
	Rename(from, to string) error
	Link(from, to string) error
	Remove(path string) error
	RemoveAll(path string) error

	// Space measures the disk on which a file or folder lies.
	Space(path string) (freeBytes, totalBytes int64, err error)
	// IsPrivate reports whether a path names a folder, and not a link to one, in which no other user can write.
	IsPrivate(dir string) bool
	// TryLock reports whether it has locked one of its files against other processes, until that is closed.
	TryLock(File) bool
	// Identify returns zero if it cannot say.
	Identify(File) Identity
	// ForPebble returns the same files in the form that Pebble takes.
	ForPebble() vfs.FS
}

// Identity tells a file from any copy of it, since no program can set the time of a change.
type Identity struct {
	Device, Inode uint64
	ChangedNs     int64
}

var mounts sync.Map // from a folder to its FileSystem

// Mount lets a file system serve a folder and all below it. Mounts must not lie within each other.
func Mount(dir string, files FileSystem) (unmount func()) {
	mounts.Store(dir, files)
	return func() { mounts.Delete(dir) }
}

// At returns the file system that serves a path.
func At(path string) (files FileSystem) {
	for dir, mounted := range mounts.Range {
		if rest, within := strings.CutPrefix(path, dir.(string)); within && (rest == "" || rest[0] == '/') {
			return mounted.(FileSystem)
		}
	}
	return system{}
}
