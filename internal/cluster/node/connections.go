package node

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// A whole operations centre may come from one address.
const (
	defaultConnectionsPerAddress = 16_384
	defaultConnections           = 49_152
)

// connections keeps the server's connections within the limits. Refusing the newest would let anyone
// shut everyone out, by opening connections and doing nothing. So room is made by closing the oldest
// that has never shown a good token, which is the newcomer only if there is no other.
type connections struct {
	limits Limits

	mu        sync.Mutex
	open      map[net.Conn]*connection
	all       pool
	byAddress map[string]*pool // none is empty
}

// pool is the connections that share a limit.
type pool struct {
	count     int
	anonymous list.List // of net.Conn, oldest first
}

type connection struct {
	address string
	places  map[*pool]*list.Element // where it stands among the anonymous; empty once it has shown a token
}

type vouchKey struct{}

func newConnections(limits Limits) *connections {
	return &connections{limits: limits, open: map[net.Conn]*connection{}, byAddress: map[string]*pool{}}
}

// attach makes a server's connections count.
func (c *connections) attach(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c.add(conn)
		return context.WithValue(ctx, vouchKey{}, sync.OnceFunc(func() { c.keep(conn) }))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.remove(conn)
		}
	}
}

// vouchFor notes that a request's connection has shown a good token.
func vouchFor(r *http.Request) {
	if vouch, ok := r.Context().Value(vouchKey{}).(func()); ok {
		vouch()
	}
}

func (c *connections) add(conn net.Conn) {
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	c.mu.Lock()
	defer c.mu.Unlock()
	own := cmp.Or(c.byAddress[address], &pool{})
	c.byAddress[address] = own
	c.open[conn] = &connection{address, map[*pool]*list.Element{own: own.add(conn), &c.all: c.all.add(conn)}}
	c.trim(own, cmp.Or(c.limits.ConnectionsPerAddress, defaultConnectionsPerAddress))
	c.trim(&c.all, cmp.Or(c.limits.Connections, defaultConnections))
}

func (p *pool) add(conn net.Conn) *list.Element {
	p.count++
	return p.anonymous.PushBack(conn)
}

// trim relies on the pool having been within its limit before its newest connection, which is anonymous.
func (c *connections) trim(p *pool, limit int) {
	if p.count <= limit {
		return
	}
	oldest := p.anonymous.Front().Value.(net.Conn)
	c.remove(oldest)
	if secure, ok := oldest.(*tls.Conn); ok {
		oldest = secure.NetConn() // a polite goodbye could wait for a peer that does not read
	}
	_ = oldest.Close()
}

func (c *connections) keep(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known := c.open[conn]; known != nil {
		known.leaveAnonymous()
	}
}

func (c *connections) remove(conn net.Conn) {
	known := c.open[conn]
	if known == nil {
		return // it was closed to make room
	}
	known.leaveAnonymous()
	delete(c.open, conn)
	c.all.count--
	own := c.byAddress[known.address]
	own.count--
	if own.count == 0 {
		delete(c.byAddress, known.address)
	}
}

func (c *connection) leaveAnonymous() {
	for p, place := range c.places {
		p.anonymous.Remove(place)
	}
	c.places = nil
}
