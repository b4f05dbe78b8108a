// Package throttle lets a handler hold back what a client sends over HTTP/2.
//
// Such a client sends each request's body at once, up to a window of megabytes, whether or not anybody will read it. A site that
// repeats a backlog can so use up a node's cores on bodies that are thrown away. A small window for all would ruin long links,
// and Go's server has one window, which is fixed. So a connection here can be narrowed for a while. Its client may then send only
// the head of each body, until a handler reads on. If even the heads are too many, it can be parked. journal/bugs/P-2-repeats.md has the figures.
package throttle

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	// HeadBytes is how much of a body a handler may read without calling for the rest.
	HeadBytes = 1 << 10

	// Go's server gives a window back in parts of 4 KiB, so a smaller one would never open again.
	narrowBytes = 5 << 10
	// Both are above the connection's window, which is what bounds its memory.
	openedBytes, wideBytes = 2 << 20, 4 << 20
	mostRequests           = 250
	// mostOpened is how many of the streams that have had that window are remembered.
	mostOpened = 96

	narrowFor = 5 * time.Second
)

type connKey struct{}

// Install has a server with TLS serve HTTP/2 on connections that can be narrowed. Call it once the server is configured.
//
// The standard library lets nothing stand between its TLS and its HTTP/2. So a second server speaks HTTP/2 in the clear, inside the first's TLS.
func Install(outer *http.Server) { InstallPaced(outer, nil) }

// InstallPaced is Install for a handler that calls Charged for each request. Whenever what a connection holds
// beside its handlers' requests changes, charge is told how much that is.
func InstallPaced(outer *http.Server, charge func(conn net.Conn, bytes int)) {
	inner := newInnerServer(outer)
	outer.RegisterOnShutdown(func() { _ = inner.Shutdown(context.Background()) }) // it ends when the outer has closed its connections
	outer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, secure *tls.Conn, handler http.Handler) {
			c := newConn(secure, handler)
			c.chatter.heard, _ = c.baseContext().Value(chatterKey{}).(Chatter)
			if charge != nil {
				c.pacing.charge, c.pacing.unhandled = func(bytes int) { charge(secure, bytes) }, map[uint32]bool{}
			}
			if outer.ReadHeaderTimeout > 0 {
				_ = c.SetReadDeadline(time.Now().Add(outer.ReadHeaderTimeout)) // for the client's preface
			}
			arrival := &arrival{conn: c}
			if _ = inner.Serve(arrival); arrival.taken {
				<-c.closed
				c.awaitRelease()
			}
		},
	}
}

func newInnerServer(outer *http.Server) *http.Server {
	config := *cmp.Or(outer.HTTP2, &http.HTTP2Config{})
	config.MaxReceiveBufferPerStream, config.MaxConcurrentStreams = wideBytes, cmp.Or(config.MaxConcurrentStreams, mostRequests)
	inner := &http.Server{
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { Of(r).handler.ServeHTTP(w, r) }),
		Protocols: new(http.Protocols), HTTP2: &config,
		ReadTimeout: outer.ReadTimeout, WriteTimeout: outer.WriteTimeout, IdleTimeout: outer.IdleTimeout,
		MaxHeaderBytes: outer.MaxHeaderBytes, ErrorLog: outer.ErrorLog, DisableGeneralOptionsHandler: outer.DisableGeneralOptionsHandler,
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			return context.WithValue(c.(*Conn).baseContext(), connKey{}, c)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if outer.ConnState != nil && (state == http.StateActive || state == http.StateIdle) { // the outer server tells of the rest
				outer.ConnState(c.(*Conn).Conn, state)
			}
		},
	}
	inner.Protocols.SetUnencryptedHTTP2(true)
	return inner
}

// baseContext is the outer server's for the connection.
func (c *Conn) baseContext() context.Context {
	return c.handler.(interface{ BaseContext() context.Context }).BaseContext()
}

// arrival is a listener with one connection.
type arrival struct {
	conn  *Conn
	taken bool
}

func (a *arrival) Accept() (net.Conn, error) {
	if a.taken {
		return nil, net.ErrClosed
	}
	a.taken = true
	return a.conn, nil
}

func (a *arrival) Close() error   { return nil }
func (a *arrival) Addr() net.Addr { return a.conn.LocalAddr() }

// Of returns a request's connection, or nil if that cannot be narrowed.
func Of(r *http.Request) *Conn {
	c, _ := r.Context().Value(connKey{}).(*Conn)
	return c
}

// Narrow narrows a request's connection for the next few seconds, if it can be.
func Narrow(r *http.Request) {
	if c := Of(r); c != nil {
		c.narrowUntil.Store(new(time.Now().Add(narrowFor)))
	}
}

// CanWait reports whether a request's body may lie unread. On a wide connection it would fill the window that all requests share.
func CanWait(r *http.Request) bool {
	c := Of(r)
	return r.ProtoMajor == 1 || c != nil && c.isNarrow()
}
