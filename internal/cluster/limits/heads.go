package limits

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
)

// Over HTTP/1, a head of many short lines takes sixteen times its size in memory, and no handler can charge one that never ends.
// So a connection is charged for what it has received, a handshake included, whenever it must wait for more of a head.
const (
	headGrowth = 40 // with the garbage of parsing it
	// ordinaryHeadBytes are part of what any connection is charged.
	ordinaryHeadBytes = 2 << 10
	// readAheadBytes is about the most of a head that can be read together with the request before it.
	readAheadBytes = 40 << 10
)

// head is the one that a connection is receiving.
type head struct {
	coming atomic.Bool
	bytes  atomic.Int64 // since the last request ended, less what were a body's
	// aheadBytes may have come before that. The lock of the connections guards it.
	aheadBytes int
}

// meter tells a connection of its socket's reads. That is set before the first, or not at all.
type meter struct{ conn *connection }

func (m meter) beforeRead() {
	if m.conn != nil {
		m.conn.chargeHead()
	}
}

func (m meter) add(bytes int) {
	if m.conn != nil {
		m.conn.head.bytes.Add(int64(bytes))
	}
}

func (conn *connection) meterHeads() {
	switch socket := conn.Conn.(type) {
	case *plainConn:
		socket.meter.conn = conn
	case *tls.Conn:
		if gathering, ok := socket.NetConn().(*gatheringConn); ok {
			gathering.meter.conn = conn
		}
	}
}

// MeterPlain is a listener for a server without TLS.
type MeterPlain struct{ net.Listener }

// Accept wraps the next connection.
func (l MeterPlain) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &plainConn{TCPConn: tcp}, nil
	}
	return conn, err
}

type plainConn struct {
	*net.TCPConn // whose half-close lets a refusal reach a client that is still sending
	meter        meter
}

func (c *plainConn) Read(p []byte) (int, error) {
	c.meter.beforeRead()
	n, err := c.TCPConn.Read(p)
	c.meter.add(n)
	return n, err
}

// expectHead comes before each request over HTTP/1.
func (conn *connection) expectHead() {
	h := &conn.head
	h.aheadBytes = max(h.aheadBytes, min(int(h.bytes.Swap(0)), readAheadBytes))
	h.coming.Store(true)
	conn.holdUnhandled(0)
}

// endHead comes when a handler has the request, or the connection turns out to speak HTTP/2.
func (conn *connection) endHead(bodyBytes int64) {
	if conn.head.coming.Swap(false) {
		conn.head.bytes.Add(-max(0, bodyBytes))
		conn.holdUnhandled(0)
	}
}

// unsizedBody is one over HTTP/1 whose head states no length, so that its bytes are known only as they are read.
type unsizedBody struct {
	io.ReadCloser
	head *head
}

func (b unsizedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.head.bytes.Add(int64(-n))
	return n, err
}

func (conn *connection) chargeHead() {
	if h := &conn.head; h.coming.Load() {
		conn.owner.update(func() {
			if h.coming.Load() {
				conn.holdUnhandled(headGrowth * max(0, h.aheadBytes+int(h.bytes.Load())-ordinaryHeadBytes))
			}
		})
	}
}

// speaksHTTP2 waits for a handshake that is under way.
func speaksHTTP2(conn net.Conn) bool {
	secure, ok := conn.(*tls.Conn)
	return ok && secure.ConnectionState().NegotiatedProtocol == "h2"
}

// HeaderBytes bounds the head of a request.
const HeaderBytes = 64 << 10
