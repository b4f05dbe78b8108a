package shelf

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"coastpic/internal/cluster/disk"
)

const asideDir = "set-aside"

// SetAside moves a stretch to where nothing reads, copies or deletes it, and returns that place. It may be the only copy.
func (s *Shelf) SetAside(startMs int64) (dir string, err error) {
	s = s.keeper(startMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	return s.setAside(startMs)
}

// setAside moves the seal last, so that after a crash it is done again, into the same place.
func (s *Shelf) setAside(startMs int64) (dir string, err error) {
	var aside *Shelf
	for number := 1; err == nil; number++ {
		aside = At(filepath.Join(s.dir, asideDir, strconv.Itoa(number)))
		_, err = disk.Stat(aside.Path(startMs, SealFile))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, path := range append(s.pathsOnDisk(startMs), s.Path(startMs, SealFile)) {
		to := aside.dir + strings.TrimPrefix(path, filepath.Clean(s.dir))
		if err := disk.MkdirAll(filepath.Dir(to), 0o750); err != nil {
			return "", err
		}
		if err := disk.Rename(path, to); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return aside.dir, disk.SyncDir(filepath.Dir(aside.Path(startMs, SealFile)))
}
