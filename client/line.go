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

func dialLines(dial dialer, connected func(l *line, took time.Duration)) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		l := &line{Conn: conn}
		connected(l, time.Since(began))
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

// delivered is how many bytes the other end has acknowledged. Where the system does not say, it is those written.
func (l *line) delivered() int64 {
	bytes := l.written.Load()
	if tcp, ok := l.Conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(socket uintptr) { bytes -= unacknowledgedBytes(socket) }) // a closed one holds none
		}
	}
	return bytes
}

// drop closes the line at once, or what was given up on would still cross the link, ahead of what matters.
func (l *line) drop() {
	if tcp, ok := l.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = l.Close()
}
