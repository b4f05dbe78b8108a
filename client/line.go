package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// line is a connection that counts what has crossed it, so that a slow one can be told from a dead one.
type line struct {
	net.Conn
	heard, written atomic.Int64 // bytes
	shared         atomic.Bool  // by many requests, over HTTP/2
	checking       atomic.Bool
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// dialledKey is a context's key for where to note a request's new line, which a trace shows only once TLS has begun on it.
type dialledKey struct{}

func dialLines(dial dialer, over *link) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		over.noteHandshake(time.Since(began))
		over.noteSmall(time.Since(began))
		l := &line{Conn: conn}
		if dialled, asked := ctx.Value(dialledKey{}).(*atomic.Pointer[line]); asked {
			dialled.Store(l)
		}
		return l, nil
	}
}

// lineOf returns the line under a connection, or nil if that is inside a proxy's TLS.
func lineOf(conn net.Conn) *line {
	secure, isSecure := conn.(*tls.Conn)
	if isSecure {
		conn = secure.NetConn()
	}
	l, _ := conn.(*line)
	if l != nil && isSecure {
		l.shared.Store(secure.ConnectionState().NegotiatedProtocol == "h2")
	}
	return l
}

func (l *line) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.heard.Add(int64(n))
	return n, err
}

func (l *line) Write(p []byte) (int, error) {
	n, err := l.Conn.Write(p)
	l.written.Add(int64(n))
	return n, err
}

// Close discards what has not crossed, unless that is no more than TLS's farewell.
func (l *line) Close() error {
	const farewellBytes = 100
	if l.transit().unacknowledgedBytes > farewellBytes {
		l.forfeit()
	}
	return l.Conn.Close()
}

// transit is what the system says of a line. It is all zero where the system says nothing.
type transit struct {
	unacknowledgedBytes, unsentBytes int64
	roundTrip                        time.Duration // of late, with any queue
	// These count packets that arrived beyond a lost one too, so they move while TCP repairs the loss.
	packetsIn, packetsOut int64
}

func (l *line) transit() (t transit) {
	if tcp, ok := l.Conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(socket uintptr) { t = askSocket(socket) }) // a closed one holds nothing
		}
	}
	return t
}

// forfeit has the line discard what is unsent when it is closed, or what was given up on would still cross the link, ahead of what matters.
func (l *line) forfeit() {
	if tcp, ok := l.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
}

func (l *line) drop() {
	l.forfeit()
	_ = l.Close()
}
