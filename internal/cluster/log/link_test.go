package log

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// link is a TCP proxy. When cut it goes silent, as a broken network does, and closes nothing.
type link struct {
	listener net.Listener
	cut      atomic.Bool
	cutAfter atomic.Int64 // bytes, if positive
	byteTime atomic.Int64 // the nanoseconds that each byte takes
	carried  atomic.Int64 // bytes
}

func newLink(t testing.TB, target string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := &link{listener: listener}
	t.Cleanup(func() { l.cut.Store(false); _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				_ = near.Close()
				continue
			}
			go l.carry(near, far)
			go l.carry(far, near)
		}
	}()
	return l
}

func (l *link) address() string { return l.listener.Addr().String() }

func (l *link) carry(from, to net.Conn) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 64<<10)
	for {
		n, readErr := from.Read(buffer)
		if left := l.cutAfter.Add(int64(-n)); left <= 0 && left+int64(n) > 0 {
			l.cut.Store(true)
		}
		l.carried.Add(int64(n))
		time.Sleep(time.Duration(int64(n) * l.byteTime.Load()))
		for l.cut.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
