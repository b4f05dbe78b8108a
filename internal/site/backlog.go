package site

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// backlog is what may have waited for the agent: in a pipe or a port that another program holds open, or at a server.
type backlog struct {
	since    time.Time
	beginsBy time.Time // if no frame has come by then, none has waited. Zero if some are known to have.
}

// unreadSince returns when a pipe or device was made or last read, if something is waiting in it. One whose writer has
// finished is no sensor, but a file that was piped in.
func unreadSince(file *os.File) (since *time.Time) {
	raw, err := file.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(fd uintptr) { // a closed file has nothing waiting
		var status unix.Stat_t
		if unix.Fstat(int(fd), &status) != nil || status.Mode&unix.S_IFMT == unix.S_IFREG {
			return
		}
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for _, err = unix.Poll(polled, 0); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
		if polled[0].Revents == unix.POLLIN {
			read := time.Unix(status.Atim.Unix())
			since = &read
		}
	})
	return since
}

// isIdlePipe reports whether a named pipe has no reader, and nothing left from its last. A writer may be waiting for the agent
// to open it, and be so quick that its first lines seem to have been there.
func isIdlePipe(path string) bool {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFIFO || status.Mtim.Nano() > status.Atim.Nano() {
		return false
	}
	probe, err := os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0)
	if err == nil {
		probe.Close()
	}
	return errors.Is(err, unix.ENXIO)
}
