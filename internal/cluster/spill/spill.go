// Package spill keeps on disk what a node that is behind has no memory for. The files have no names, so a crash leaves nothing
// behind, and the collector closes each once nothing refers to it. All that they hold can be made again from the log.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/sleep"
)

const (
	// WorthBytes is the least that is worth a file. A small sector never needs one.
	WorthBytes = 16 << 20

	fileBytes = 64 << 20
	// The log and history need the disk more.
	leastFreeBytes = 2 << 30

	readTries, readAgainAfter = 50, 200 * time.Millisecond
)

var errDamaged = errors.New("it has changed on the disk")

// Folder is safe on any goroutine.
type Folder struct {
	dir    string
	giveUp func(error) // it does not return

	mu   sleep.Mutex
	file disk.File // nil if the next bytes need a new one
	size int64
}

// In returns a folder that ends the process if something cannot be read back. A step that went on without its reports would
// give a wrong picture, while a node that starts again reads them from its log, or from its peers'.
func In(dir string, logger *slog.Logger) *Folder {
	return &Folder{dir: dir, giveUp: func(err error) {
		logger.Error("the node cannot read back what it has just written, and ends: mend or replace its disk", "folder", dir, "error", err)
		os.Exit(1)
	}}
}

// Put is a parked.Store.
func (f *Folder) Put(data []byte) (fetch func(into []byte), err error) {
	file, at, err := f.reserve(int64(len(data)))
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(data, at); err != nil {
		return nil, err
	}
	sum := crc32.ChecksumIEEE(data)
	return func(into []byte) { f.read(file, at, sum, into) }, nil
}

func (f *Folder) reserve(bytes int64) (file disk.File, at int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		if f.file, err = f.create(); err != nil {
			return nil, 0, err
		}
	}
	file, at = f.file, f.size
	if f.size += bytes; f.size >= fileBytes {
		f.file, f.size = nil, 0
	}
	return file, at, nil
}

func (f *Folder) create() (disk.File, error) {
	if freeBytes, _, err := disk.At(f.dir).Space(f.dir); err == nil && freeBytes < leastFreeBytes {
		return nil, fmt.Errorf("the disk of %s has under %d GiB free", f.dir, leastFreeBytes>>30)
	}
	file, err := disk.CreateTemp(f.dir, "spill-")
	if err != nil {
		return nil, err
	}
	if err := disk.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *Folder) read(file disk.File, at int64, sum uint32, into []byte) {
	for try := 1; ; try++ {
		_, err := file.ReadAt(into, at)
		if err == nil && crc32.ChecksumIEEE(into) != sum {
			err = errDamaged
		}
		if err == nil {
			return
		}
		if try == readTries {
			f.giveUp(err)
		}
		time.Sleep(readAgainAfter)
	}
}
