package virtual

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const syncTakes = time.Millisecond

// file is an open file or folder.
type file struct {
	mounted
	path          string
	flag          int
	inode         *inode
	offset        int64
	locks, closed bool
}

func (f *file) Name() string { return f.path }

func (f *file) Stat() (fs.FileInfo, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.inode.info(filepath.Base(f.path)), nil
}

func (f *file) Read(into []byte) (int, error) {
	count, err := f.ReadAt(into, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(into []byte, offset int64) (count int, err error) {
	err = f.look("read", f.path, func() error {
		switch {
		case f.closed:
			return fs.ErrClosed
		case f.inode.entries != nil:
			return syscall.EISDIR
		case offset < 0:
			return syscall.EINVAL
		case rand.Float64() < f.failing().FailedReads:
			return syscall.EIO
		}
		count = copy(into, f.inode.data[min(int(offset), len(f.inode.data)):])
		return nil
	})
	if err == nil && count < len(into) {
		return count, io.EOF
	}
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	if f.flag&os.O_APPEND != 0 {
		_, _ = f.Seek(0, io.SeekEnd) // it cannot fail
	}
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.takeTime()
	err := f.change("write", f.path, func() error { return f.write(max(len(f.inode.data), int(offset)+len(data)), int(offset), data) })
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	return f.change("truncate", f.path, func() error { return f.write(int(size), int(size), nil) })
}

func (f *file) write(size, offset int, data []byte) error {
	switch {
	case f.closed:
		return fs.ErrClosed
	case f.flag&(os.O_WRONLY|os.O_RDWR) == 0:
		return syscall.EBADF
	case f.failing().Full && size > len(f.inode.data):
		return syscall.ENOSPC
	}
	f.inode.change(size, offset, data)
	return nil
}

func (f *file) Seek(offset int64, whence int) (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: int64(len(f.inode.data))}[whence]
	return f.offset, nil
}

// takeTime charges for a sync of the logs at the seal that follows it, and at the probe of the disk's pace. No sync can
// take the time itself: many are made under mutexes, and a wait for one of those stops the simulated clock.
func (f *file) takeTime() {
	if isSteady(f.path) && !isWriteAhead(f.path) {
		f.mutex.Lock()
		takes := syncTakes + f.fault.SlowerBy
		f.mutex.Unlock()
		time.Sleep(takes)
	}
}

func (f *file) Sync() error {
	return f.change("sync", f.path, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		f.sync(f.inode)
		return nil
	})
}

func (f *file) Close() error {
	return f.look("close", f.path, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		f.closed, f.inode.locked = true, f.inode.locked && !f.locks
		return nil
	})
}
