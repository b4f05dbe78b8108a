package watch

import (
	"net"

	"golang.org/x/sys/unix"
)

const unsentBytes = 32 << 10

// ShortQueues makes writes to a listener's connections wait once a little is unsent. The kernel would
// otherwise queue megabytes for a slow reader, which is minutes of pictures that it should have skipped.
func ShortQueues(l net.Listener) net.Listener { return shortQueues{l} }

type shortQueues struct{ net.Listener }

func (l shortQueues) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		// Where the option cannot be set, a slow reader only skips later.
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(socket uintptr) {
				_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
			})
		}
	}
	return conn, err
}
