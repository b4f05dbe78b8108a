package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"sync/atomic"
)

// line is a connection that knows whether it has heard anything. When a router restarts, those through it die and nobody
// is told. HTTP/1.1 closes a connection when its request is given up, but HTTP/2 would go on using it for minutes.
type line struct {
	net.Conn
	heard    atomic.Int64 // bytes
	checking atomic.Bool
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

func dialLines(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &line{Conn: conn}, nil
	}
}

// traceLine has a request note its line, if that speaks HTTP/2.
func traceLine(ctx context.Context, into *atomic.Pointer[line]) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secure, ok := got.Conn.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol == "h2" {
			l, _ := secure.NetConn().(*line) // or it is inside a proxy's TLS
			into.Store(l)
		}
	}})
}

func (l *line) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.heard.Add(int64(n))
	return n, err
}

func (l *line) heardSoFar() int64 {
	if l == nil {
		return 0
	}
	return l.heard.Load()
}

// closeIfSilent closes the line if nothing at all comes while its node is asked a question. A node that is
// only busy answers, and one behind a thin link acknowledges what went before, so neither costs a new handshake.
func (l *line) closeIfSilent(ask func() error) {
	if !l.checking.CompareAndSwap(false, true) {
		return
	}
	defer l.checking.Store(false)
	if heard := l.heard.Load(); !errors.Is(ask(), errSilent) || l.heard.Load() != heard {
		return
	}
	if tcp, ok := l.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // or what was given up on would still cross the link, ahead of what matters
	}
	_ = l.Close()
}
