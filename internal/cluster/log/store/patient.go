package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot survive a refused write. So it never sees one: on a full disk a write waits for room, as it would for a slow
// disk, and after any other failure it never returns.
type patientFS struct {
	vfs.FS
	expendable string // a folder to delete when there is no room
	closed     <-chan struct{}
	failed     func(error)

	waiting   atomic.Int32
	stuck     chan struct{} // closed once some call is never to return
	stuckOnce sync.Once
}

func newPatientFS(expendable string, closed <-chan struct{}, failed func(error)) *patientFS {
	return &patientFS{FS: vfs.Default, expendable: expendable, closed: closed, failed: failed, stuck: make(chan struct{})}
}

// halt reports a failure, unless it is nil, and never returns.
func (p *patientFS) halt(failure error) {
	p.stuckOnce.Do(func() { close(p.stuck) })
	if failure != nil {
		p.failed(failure)
	}
	select {}
}

// patiently repeats a call for as long as the disk is full.
func (p *patientFS) patiently(call func() error) error {
	err := call()
	if !full(err) {
		return err
	}
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for ; full(err); err = call() {
		_ = os.RemoveAll(p.expendable) // the call says whether that has helped
		select {
		case <-p.closed:
			p.halt(nil)
		case <-time.After(100 * time.Millisecond):
		}
	}
	return err
}

func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (p *patientFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := p.patiently(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(old, name); err != nil {
		return nil, err
	}
	return p.open(func() (vfs.File, error) { return p.OpenReadWrite(name, category) })
}

func (p *patientFS) OpenDir(name string) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p *patientFS) Rename(old, name string) error {
	return p.patiently(func() error { return p.FS.Rename(old, name) })
}

func (p *patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return p.patiently(func() error { return p.FS.MkdirAll(dir, mode) })
}

// Lock is needless, as the store has locked its directory.
func (p *patientFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type patientFile struct {
	vfs.File
	fs *patientFS
}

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
		f.fs.halt(fmt.Errorf("its disk refused a write: %w", err))
	}
}
