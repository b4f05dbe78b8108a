package host

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBothEndsOfANodesConnectionUseBBRWhateverTheMachinePrefers(t *testing.T) {
	const inside = "COASTPIC_TEST_HAS_ITS_OWN_NETWORK"
	if os.Getenv(inside) == "" {
		const network = `grep -qw bbr /proc/sys/net/ipv4/tcp_allowed_congestion_control && unshare -rn sh -c ` +
			`'ip link set lo up && echo reno >/proc/sys/net/ipv4/tcp_congestion_control && exec "$@"' - "$@"`
		if output, err := exec.Command("sh", "-c", network, "-", "true").CombinedOutput(); err != nil {
			t.Skipf("the test needs BBR, and a network of its own: %v: %s", err, output)
		}
		if output, err := exec.Command("sh", "-c", network, "-", "env", inside+"=yes", os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Errorf("%s", output)
		}
		return
	}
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
