package host

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// askForBBR chooses a socket's congestion control, which a listener passes on. The usual one, CUBIC, takes each lost packet for
// a full link, so a little loss between two centres holds a log below the rate of its reports.
func askForBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") // a kernel without it keeps its own
	})
}
