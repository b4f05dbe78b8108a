package host

import (
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/trial/apart"
)

func TestBothEndsOfANodesConnectionUseBBRWhateverTheMachinePrefers(t *testing.T) {
	apart.Test(t, "grep -qw bbr /proc/sys/net/ipv4/tcp_allowed_congestion_control && echo reno >/proc/sys/net/ipv4/tcp_congestion_control", checkBothEndsUseBBR)
}

func checkBothEndsUseBBR(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := Machine().Listen("127.0.0.1:0")
	check(err)
	defer listener.Close()
	dialled, err := Machine().Dial(t.Context(), listener.Addr().String(), time.Minute)
	check(err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	check(err)
	defer accepted.Close()
	for end, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		socket, err := conn.(*net.TCPConn).SyscallConn()
		check(err)
		check(socket.Control(func(fd uintptr) {
			if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); !strings.HasPrefix(name, "bbr") {
				t.Errorf("the %s end uses %q: %v", end, name, err)
			}
		}))
	}
}
