package store

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"coastpic/internal/cluster/disk"
)

// Pebble cannot survive a refused write, and takes a refused read for damage. So it sees neither: in a shortage a call
// waits, as it would for a slow disk, and after any other failure it never returns.
type patientFS struct {
	vfs.FS
	landmark string // a file that is missing only if the whole folder is
	closed   <-chan struct{}
	failed   func(error)

	waiting   atomic.Int32
	waitsFor  atomic.Pointer[error] // the last shortage
	stuck     chan struct{}         // closed once some call is never to return
	stuckOnce sync.Once
}

func newPatientFS(landmark string, closed <-chan struct{}, failed func(error)) *patientFS {
	return &patientFS{FS: disk.At(landmark).ForPebble(), landmark: landmark, closed: closed, failed: failed, stuck: make(chan struct{})}
}

// halt reports a failure, unless it is nil, and never returns.
func (p *patientFS) halt(failure error) {
	p.stuckOnce.Do(func() { close(p.stuck) })
	if failure != nil {
		p.failed(failure)
	}
	select {}
}

// patiently repeats a call for as long as the machine is short of space, files or memory.
func (p *patientFS) patiently(call func() error) error {
	err := call()
	if !shortage(err) {
		return err
	}
	p.waitsFor.Store(new(err))
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for ; shortage(err); err = call() {
		p.pause()
	}
	return err
}

func (p *patientFS) pause() {
	select {
	case <-p.closed:
		p.halt(nil)
	case <-time.After(20 * time.Millisecond): // others compete for each file that is closed
	}
}

// awayLimit is how long a folder that has vanished may take to come back. A new process would begin an empty one.
const awayLimit = 30 * time.Second

func (p *patientFS) away() bool {
	_, err := disk.Stat(p.landmark)
	return errors.Is(err, os.ErrNotExist)
}

// do returns only errors that tell how the files are. It describes any other as a failure, and halts.
func (p *patientFS) do(describe func(error) error, call func() error) error {
	err := p.patiently(call)
	if errors.Is(err, os.ErrNotExist) {
		for began := time.Now(); p.away(); p.pause() {
			if time.Since(began) > awayLimit {
				p.halt(describe(err))
			}
		}
		err = p.patiently(call)
	}
	if !ofTheFiles(err) {
		p.halt(describe(err))
	}
	return err
}

func fetch[T any](p *patientFS, describe func(error) error, call func() (T, error)) (value T, err error) {
	err = p.do(describe, func() (err error) {
		value, err = call()
		return err
	})
	return value, err
}

func (p *patientFS) open(describe func(error) error, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := fetch(p, describe, open)
	if err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

func (p *patientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(failedRead, func() (vfs.File, error) { return p.FS.Open(name, options...) })
}

func (p *patientFS) OpenDir(name string) (vfs.File, error) {
	return p.open(failedRead, func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p *patientFS) List(dir string) ([]string, error) {
	return fetch(p, failedRead, func() ([]string, error) { return p.FS.List(dir) })
}

func (p *patientFS) Stat(name string) (vfs.FileInfo, error) {
	return fetch(p, failedRead, func() (vfs.FileInfo, error) { return p.FS.Stat(name) })
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.open(failedWrite, func() (vfs.File, error) { return p.FS.Create(name, category) })
	if err != nil { // the folder has been set aside, or deleted
		p.halt(failedWrite(err))
	}
	return file, nil
}

func (p *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(failedWrite, func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(old, name); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(name, category)
}

func (p *patientFS) Rename(old, name string) error {
	return p.do(failedWrite, func() error { return p.FS.Rename(old, name) })
}

func (p *patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return p.do(failedWrite, func() error { return p.FS.MkdirAll(dir, mode) })
}

// Pebble copies a file that it cannot link, and carries on past one that it cannot remove.

func (p *patientFS) Link(old, name string) error {
	return p.patiently(func() error { return p.FS.Link(old, name) })
}

func (p *patientFS) Remove(name string) error {
	return p.patiently(func() error { return p.FS.Remove(name) })
}

// Lock is needless, as the store has locked its directory.
func (p *patientFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f patientFile) Read(data []byte) (int, error) {
	return fetch(f.fs, failedRead, func() (int, error) { return f.File.Read(data) })
}

func (f patientFile) ReadAt(data []byte, offset int64) (int, error) {
	return fetch(f.fs, failedRead, func() (int, error) { return f.File.ReadAt(data, offset) })
}

func (f patientFile) Stat() (vfs.FileInfo, error) { return fetch(f.fs, failedRead, f.File.Stat) }

func (f patientFile) Write(data []byte) (written int, _ error) {
	f.check(f.fs.patiently(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	}))
	return written, nil
}

// Preallocate is only a hint.
func (f patientFile) Preallocate(offset, length int64) error {
	_ = f.File.Preallocate(offset, length)
	return nil
}

// A sync is never tried again: the system may have dropped what it could not write, and would then report success.

func (f patientFile) Sync() error     { f.check(f.File.Sync()); return nil }
func (f patientFile) SyncData() error { f.check(f.File.SyncData()); return nil }

func (f patientFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	f.check(err)
	return whole, nil
}

func (f patientFile) check(err error) {
	if err != nil {
		f.fs.halt(failedWrite(err))
	}
}
