package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/known"
	"coastpic/internal/trial/apart"
)

// withoutBBR is a network whose sockets keep the kernel's own congestion control.
type withoutBBR struct{}

func (withoutBBR) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (withoutBBR) Dial(ctx context.Context, address string, within time.Duration) (net.Conn, error) {
	return (&net.Dialer{Timeout: within}).DialContext(ctx, "tcp", address)
}

func TestALossyLinkCarriesTheFullCoastsLogWithoutBBR(t *testing.T) {
	if os.Getenv("COASTPIC_LOSSY_LINK") == "" { // it times real packets
		t.Skip("set COASTPIC_LOSSY_LINK=1")
	}
	carryLogWithoutBBR(t, 30*time.Millisecond, 0.001)
}

func TestALongLinkThatLosesOnePacketInAHundredCarriesTheLogWithoutBBR(t *testing.T) {
	known.Bug(t, "K-27")
	carryLogWithoutBBR(t, 150*time.Millisecond, 0.01)
}

func carryLogWithoutBBR(t *testing.T, oneWay time.Duration, lostShare float64) {
	const setUp = "echo reno >/proc/sys/net/ipv4/tcp_congestion_control && ip tuntap add far mode tun && " +
		"ip address add 192.0.2.1 peer 192.0.2.2 dev far && ip link set far txqueuelen 10000 up"
	apart.Test(t, setUp, func(t *testing.T) {
		mirrorPackets(t, "far", oneWay, lostShare)
		const fullCoastBytesPerS = 8 << 20
		if late := shareLate(t, "7000", fullCoastBytesPerS); late > 0 {
			t.Errorf("%.0f%% of the log took over 2 s to reach the other centre", 100*late)
		}
	})
}

// shareLate sends frames to 192.0.2.2 for 10 s.
func shareLate(t *testing.T, port string, bytesPerS int) float64 {
	const framesPerS, frames, within = 100, 1000, 2 * time.Second
	var timely atomic.Int64
	receive := func(_ string, frame []byte) {
		if time.Since(time.UnixMilli(int64(binary.BigEndian.Uint64(frame)))) < within {
			timely.Add(1)
		}
	}
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	start := func(name string, nodes map[string]Addresses) *Transport {
		node := New(Config{
			Name: name, Nodes: nodes, Network: withoutBBR{}, Logger: slog.New(slog.DiscardHandler), Receive: receive,
			TLS: &tls.Config{Certificates: certified.TLS.Certificates, InsecureSkipVerify: true},
			gauge: func(conn net.Conn) gauge {
				raw, _ := conn.(*net.TCPConn).SyscallConn()
				return gaugeOf(raw, false)
			},
		})
		t.Cleanup(node.Close)
		check(t, node.Start())
		return node
	}
	start("far", map[string]Addresses{"far": {Log: ":" + port}})
	near := start("near", map[string]Addresses{"far": {Log: "192.0.2.2:" + port}})
	for !near.Send("far", Records, Frame{Append: slices.Clip[[]byte]}) {
		time.Sleep(shortestPause)
	}
	ticks := time.Tick(time.Second / framesPerS)
	for range frames {
		body := make([]byte, bytesPerS/framesPerS)
		binary.BigEndian.PutUint64(body, uint64((<-ticks).UnixMilli()))
		near.Send("far", Records, Frame{len(body), func(b []byte) []byte { return append(b, body...) }})
	}
	time.Sleep(within)
	return 1 - float64(timely.Load())/frames
}

// mirrorPackets returns a tunnel's IPv4 packets with their addresses swapped, which changes no checksum. So its peer is this machine, far away.
func mirrorPackets(t *testing.T, device string, delay time.Duration, loss float64) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	check(t, err)
	request, err := unix.NewIfreq(device)
	check(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tunnel, onTheWay := os.NewFile(uintptr(fd), device), make(chan func(), 1<<16)
	t.Cleanup(func() { check(t, tunnel.Close()) })
	go func() {
		for deliver := range onTheWay {
			deliver()
		}
	}()
	go func() {
		defer close(onTheWay)
		const source, destination, end = 12, 16, 20
		buffer := make([]byte, 1<<16)
		for n, err := tunnel.Read(buffer); err == nil; n, err = tunnel.Read(buffer) {
			if buffer[0]>>4 != 4 || rand.Float64() < loss {
				continue
			}
			packet, due := slices.Concat(buffer[:source], buffer[destination:end], buffer[source:destination], buffer[end:n]), time.Now().Add(delay)
			onTheWay <- func() {
				time.Sleep(time.Until(due))
				_, _ = tunnel.Write(packet) // or else it is lost too
			}
		}
	}()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
