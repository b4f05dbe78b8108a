package faults

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// proxiedEcho returns a network whose node 0 is this process, and the address of its node 1, which says back what it is told.
func proxiedEcho(t *testing.T, beforeLook func()) (*network, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(conn, conn); conn.Close() }()
		}
	}()
	n := &network{callers: callers{pids: func() []int { beforeLook(); return []int{os.Getpid()} }}, links: map[[2]int]condition{}}
	address, err := n.proxy(1, listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.close(); listener.Close() })
	return n, address
}

// greet connects, and sends a byte.
func greet(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = conn.Write([]byte{1})
	return conn
}

func hear(conn net.Conn, within time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestOnASoundNetworkNoHandshakeWaitsUntilItsCallerIsKnown(t *testing.T) {
	n, address := proxiedEcho(t, func() { <-t.Context().Done() })
	n.set(0, 1, condition{Cut: true})
	n.set(0, 1, condition{})
	if err := hear(greet(t, address), time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestANewConnectionCarriesNothingOverACutLink(t *testing.T) {
	for _, link := range [][2]int{{0, 1}, {1, 0}} {
		n, address := proxiedEcho(t, func() { time.Sleep(50 * time.Millisecond) })
		n.set(link[0], link[1], condition{Cut: true})
		if hear(greet(t, address), 300*time.Millisecond) == nil {
			t.Errorf("a byte crossed the cut link %v", link)
		}
	}
}

func TestALinkThatHealsKeepsItsRoundTrip(t *testing.T) {
	_, echo := proxiedEcho(t, func() {})
	far := &network{callers: callers{pids: func() []int { return []int{os.Getpid()} }}, roundTrip: 200 * time.Millisecond, links: map[[2]int]condition{}}
	address, err := far.proxy(1, echo)
	if err != nil {
		t.Fatal(err)
	}
	defer far.close()
	far.set(0, 1, condition{Cut: true})
	far.set(0, 1, condition{})
	sent := time.Now()
	for hear(greet(t, address), time.Minute) != nil { // the kernel's list can leave a socket out, which is then closed
		sent = time.Now()
	}
	if took := time.Since(sent); took < far.roundTrip {
		t.Errorf("the answer came after %v", took)
	}
}

func TestConnectionsThatComeTogetherShareTheSearchForTheirCallers(t *testing.T) {
	const connections = 90
	var looks atomic.Int64
	n, address := proxiedEcho(t, func() { looks.Add(1); time.Sleep(time.Second) })
	n.set(2, 1, condition{Cut: true})
	var conns []net.Conn
	for range connections {
		conns = append(conns, greet(t, address))
	}
	for _, conn := range conns {
		_ = hear(conn, time.Minute) // the kernel's list can leave a socket out, which is then closed
	}
	if looks.Load() > connections/3 {
		t.Errorf("%d connections took %d looks at the nodes' files", connections, looks.Load())
	}
}
