package virtual

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"coastpic/internal/cluster/disk"
)

// pebbleFS is a mounted disk in the form that Pebble takes.
type pebbleFS struct{ mounted }

// ForPebble lets the disk's fault strike only writes to the write-ahead log. The store waits inside a call that fails, and
// Pebble makes the other calls under its mutex as it opens, which would stop the simulated clock.
func (m mounted) ForPebble() vfs.FS {
	m.spared = true
	return pebbleFS{m}
}

func isWriteAhead(path string) bool { return filepath.Ext(path) == ".log" }

func (p pebbleFS) open(path string, flag int) (vfs.File, error) {
	opened, err := p.OpenFile(path, flag, 0)
	if err != nil {
		return nil, err
	}
	opened.(*file).spared = flag == os.O_RDONLY || !isWriteAhead(path)
	return pebbleFile{opened}, nil
}

// Create makes a new inode, since the old one may have another name too.
func (p pebbleFS) Create(path string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return p.open(path, os.O_RDWR|os.O_CREATE)
}

func (p pebbleFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open(path, os.O_RDONLY)
}

func (p pebbleFS) OpenReadWrite(path string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open(path, os.O_RDWR|os.O_CREATE)
}

func (p pebbleFS) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(from, to); err != nil {
		return nil, err
	}
	return p.open(to, os.O_RDWR)
}

func (p pebbleFS) List(dir string) (names []string, _ error) {
	entries, err := p.ReadDir(dir)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

func (p pebbleFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	free, total, err := p.Space(path)
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(total), UsedBytes: uint64(total - free)}, err
}

func (p pebbleFS) Stat(path string) (vfs.FileInfo, error) { return forPebble(p.mounted.Stat(path)) }
func (p pebbleFS) OpenDir(path string) (vfs.File, error)  { return p.Open(path) }
func (pebbleFS) Lock(string) (io.Closer, error)           { return nil, errors.ErrUnsupported } // the store locks its folder instead
func (pebbleFS) PathBase(path string) string              { return filepath.Base(path) }
func (pebbleFS) PathJoin(parts ...string) string          { return filepath.Join(parts...) }
func (pebbleFS) PathDir(path string) string               { return filepath.Dir(path) }
func (pebbleFS) Unwrap() vfs.FS                           { return nil }

type pebbleFile struct{ disk.File }

func (f pebbleFile) Stat() (vfs.FileInfo, error) { return forPebble(f.File.Stat()) }
func (f pebbleFile) SyncData() error             { return f.Sync() }
func (pebbleFile) SyncTo(int64) (bool, error)    { return false, nil } // which promises nothing
func (pebbleFile) Preallocate(_, _ int64) error  { return nil }
func (pebbleFile) Prefetch(_, _ int64) error     { return nil }
func (pebbleFile) Fd() uintptr                   { return vfs.InvalidFd }

func forPebble(found fs.FileInfo, err error) (vfs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return found.(info), nil
}
