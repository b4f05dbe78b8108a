package log

import (
	"net"
	"slices"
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
	delay    atomic.Int64 // the nanoseconds that any byte is on its way
	accepted atomic.Int64 // connections
	carried  atomic.Int64 // bytes
}

func newLink(t testing.TB, target string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := &link{listener: listener}
	t.Cleanup(func() { l.cut.Store(false); _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			l.accepted.Add(1)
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

type parcel struct {
	bytes []byte
	due   time.Time
}

func (l *link) carry(from, to net.Conn) {
	onTheWay := make(chan parcel, 64)
	defer close(onTheWay)
	go deliver(onTheWay, to)
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if left := l.cutAfter.Add(int64(-n)); left <= 0 && left+int64(n) > 0 {
			l.cut.Store(true)
		}
		l.carried.Add(int64(n))
		time.Sleep(time.Duration(int64(n) * l.byteTime.Load()))
		for l.cut.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if onTheWay <- (parcel{slices.Clone(buffer[:n]), time.Now().Add(time.Duration(l.delay.Load()))}); err != nil {
			return
		}
	}
}

func deliver(onTheWay <-chan parcel, to net.Conn) {
	for p := range onTheWay {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.bytes); err != nil {
			_ = to.Close() // which ends the other direction, and so this one
		}
	}
	_ = to.Close()
}

// cutStoreOff leaves the node's beats alone, so that it is still chosen for a new log.
func (p *process) cutStoreOff(cut bool) {
	for _, l := range p.storeLinksWith(p.c.nodes...) {
		l.cut.Store(cut)
	}
}

func (p *process) storeLinksWith(others ...*process) (links []*link) {
	for _, other := range others {
		for i, l := range p.linksWith(other) {
			if i%2 == 1 { // each store's link follows its bus's
				links = append(links, l)
			}
		}
	}
	return links
}
