package virtual

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"coastpic/internal/cluster/disk"
)

const diskBytes = 1 << 40

// mounted is a disk under a folder's path.
type mounted struct {
	*Disk
	dir    string
	spared bool // by the disk's fault
}

// Mount lets package disk reach the files, under a folder.
func (d *Disk) Mount(dir string) (unmount func()) { return disk.Mount(dir, mounted{Disk: d, dir: dir}) }

// isSteady tells the files that the logs write all the time: Pebble's write-ahead log, the seals, and the probe of the disk's pace.
func isSteady(path string) bool {
	name := filepath.Base(path)
	return isWriteAhead(name) || strings.HasPrefix(name, "seal.") || strings.HasPrefix(name, "pace")
}

func (m mounted) failing() DiskFault {
	if m.spared {
		return DiskFault{}
	}
	return m.fault
}

// look runs a call that changes nothing.
func (m mounted) look(operation, path string, call func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := call(); err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

// change runs any other call, unless the disk fails it.
func (m mounted) change(operation, path string, call func() error) error {
	return m.look(operation, path, func() error {
		if trap := m.trap; trap != nil && m.trapsLogs == isSteady(path) {
			if m.untilTrap--; m.untilTrap < 0 {
				m.trap = nil
				m.mutex.Unlock()
				trap()
				m.mutex.Lock()
			}
		}
		if rand.Float64() < m.failing().FailedWrites {
			return syscall.EIO
		}
		return call()
	})
}

// locate fails only if the path's folder is missing.
func (m mounted) locate(path string) (entry, error) {
	rest, within := strings.CutPrefix(filepath.Clean(path), m.dir)
	if !within {
		return entry{}, syscall.ENOENT
	}
	e := entry{inode: m.root}
	for name := range strings.SplitSeq(rest, "/") {
		switch {
		case name == "":
		case e.inode == nil:
			return e, syscall.ENOENT
		case e.inode.entries == nil:
			return e, syscall.ENOTDIR
		default:
			e = entry{e.inode, name, e.inode.entries[name]}
		}
	}
	return e, nil
}

func (m mounted) find(path string) (entry, error) {
	e, err := m.locate(path)
	if err == nil && e.inode == nil {
		return e, syscall.ENOENT
	}
	return e, err
}

// create returns what is there already, if anything is, with fs.ErrExist.
func (m mounted) create(path string, folder bool) (*inode, error) {
	e, err := m.locate(path)
	switch {
	case err != nil:
		return nil, err
	case e.inode != nil:
		return e.inode, syscall.EEXIST
	case m.failing().Full:
		return nil, syscall.ENOSPC
	}
	e.inode = newInode(folder)
	m.rename(e.inode, e)
	return e.inode, nil
}

func (m mounted) OpenFile(path string, flag int, _ fs.FileMode) (disk.File, error) {
	f := &file{mounted: m, path: path, flag: flag}
	var err error
	if flag&os.O_CREATE == 0 {
		err = m.look("open", path, func() error {
			e, err := m.find(path)
			f.inode = e.inode
			return err
		})
	} else {
		err = m.change("open", path, func() (err error) {
			if f.inode, err = m.create(path, false); f.inode != nil && flag&os.O_EXCL == 0 {
				return nil
			}
			return err
		})
	}
	if err == nil && flag != os.O_RDONLY && f.inode.entries != nil {
		err = &fs.PathError{Op: "open", Path: path, Err: syscall.EISDIR}
	} else if err == nil && flag&os.O_TRUNC != 0 {
		err = f.Truncate(0)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (m mounted) Stat(path string) (found fs.FileInfo, err error) {
	err = m.look("stat", path, func() error {
		e, err := m.find(path)
		if err == nil {
			found = e.inode.info(e.name)
		}
		return err
	})
	return found, err
}

func (m mounted) ReadDir(dir string) (entries []fs.DirEntry, err error) {
	err = m.look("open", dir, func() error {
		e, err := m.find(dir)
		if err != nil {
			return err
		} else if e.inode.entries == nil {
			return syscall.ENOTDIR
		}
		for _, name := range slices.Sorted(maps.Keys(e.inode.entries)) {
			entries = append(entries, fs.FileInfoToDirEntry(e.inode.entries[name].info(name)))
		}
		return nil
	})
	return entries, err
}

func (m mounted) MkdirAll(dir string, mode fs.FileMode) error {
	if m.IsPrivate(dir) {
		return nil
	}
	if err := m.MkdirAll(filepath.Dir(dir), mode); err != nil {
		return err
	}
	return m.change("mkdir", dir, func() error {
		if made, err := m.create(dir, true); made == nil || made.entries == nil {
			return err
		}
		return nil
	})
}

func (m mounted) Rename(from, to string) error {
	return m.name("rename", from, to, func(source, target entry) error {
		if target.inode != nil && (target.inode.entries != nil || source.inode.entries != nil) {
			return syscall.EEXIST
		} else if strings.HasPrefix(to, from+"/") {
			return syscall.EINVAL
		}
		m.rename(nil, entry{source.dir, source.name, nil}, entry{target.dir, target.name, source.inode})
		return nil
	})
}

func (m mounted) Link(from, to string) error {
	return m.name("link", from, to, func(source, target entry) error {
		if target.inode != nil {
			return syscall.EEXIST
		}
		m.rename(nil, entry{target.dir, target.name, source.inode})
		return nil
	})
}

// name gives a file that exists another name.
func (m mounted) name(operation, from, to string, call func(source, target entry) error) error {
	return m.change(operation, from, func() error {
		source, sourceErr := m.locate(from)
		target, targetErr := m.locate(to)
		if err := cmp.Or(sourceErr, targetErr); err != nil {
			return err
		} else if source.inode == nil {
			return syscall.ENOENT
		}
		return call(source, target)
	})
}

func (m mounted) Remove(path string) error {
	return m.change("remove", path, func() error {
		e, err := m.find(path)
		if err != nil {
			return err
		} else if len(e.inode.entries) > 0 || e.dir == nil {
			return syscall.ENOTEMPTY
		}
		m.removeAll(e)
		return nil
	})
}

func (m mounted) RemoveAll(path string) error {
	return m.change("remove", path, func() error {
		if e, err := m.find(path); err == nil {
			m.removeAll(e)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// removeAll takes one name at a time, so that a power cut can leave a part.
func (m mounted) removeAll(e entry) {
	for name, below := range e.inode.entries {
		m.removeAll(entry{e.inode, name, below})
	}
	m.rename(nil, entry{e.dir, e.name, nil})
}

func (m mounted) Space(string) (freeBytes, totalBytes int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.failing().Full {
		return 0, diskBytes, nil
	}
	return cmp.Or(m.failing().FreeBytes, diskBytes), diskBytes, nil
}

// IsPrivate holds for every folder, as the disk has one user.
func (m mounted) IsPrivate(dir string) bool {
	found, err := m.Stat(dir)
	return err == nil && found.IsDir()
}

func (m mounted) TryLock(opened disk.File) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	f := opened.(*file)
	f.locks, f.inode.locked = f.locks || !f.inode.locked, true
	return f.locks
}

// Identify counts changes in place of timing them, since many fall in one simulated instant.
func (m mounted) Identify(opened disk.File) disk.Identity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	n := opened.(*file).inode
	return disk.Identity{Inode: n.number, ChangedNs: n.changes}
}
