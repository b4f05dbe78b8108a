package feed

import (
	"net"

	"golang.org/x/sys/unix"
)

// offeredBytes is the other end's receive window less what it has yet to acknowledge, or 0 if the system does not say.
func offeredBytes(conn *net.TCPConn) (bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if the connection is closed, the next write says so
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				onTheWay, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
				bytes = max(0, int(info.Snd_wnd)-onTheWay)
			}
		})
	}
	return bytes
}
