package virtual

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"coastpic/internal/sleep"
)

const (
	synAgainAfter = time.Second
	backlog       = 4096
)

// socket is whatever the end of its process closes. The network's mutex is held.
type socket interface{ release() }

// conn is one end of a TCP connection.
type conn struct {
	*inbox
	owner   *process
	address *net.TCPAddr
	peer    *conn
}

func (p *process) newConn(address *net.TCPAddr) *conn {
	c := &conn{inbox: p.machine.newInbox(), owner: p, address: address}
	p.sockets[c] = true
	return c
}

func (c *conn) Write(data []byte) (int, error) {
	c.machine.network.mutex.Lock()
	defer c.machine.network.mutex.Unlock()
	if c.ended != nil {
		return 0, &net.OpError{Op: "write", Net: "tcp", Addr: c.peer.address, Err: syscall.EPIPE}
	}
	if len(data) > 0 {
		c.peer.send(c.machine, bytes.Clone(data))
	}
	return len(data), nil
}

func (c *conn) release() {
	c.end(net.ErrClosed)
	c.peer.send(c.machine, nil)
}

func (c *conn) Close() error         { return c.owner.close(c) }
func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

type listener struct {
	owner   *process
	address *net.TCPAddr
	waiting chan *conn
}

func (p *process) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := p.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p.dead || n.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	l := &listener{p, net.TCPAddrFromAddrPort(parsed), make(chan *conn, backlog)}
	n.listeners[address], p.sockets[l] = l, true
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) release() {
	delete(l.owner.machine.network.listeners, l.address.String())
	close(l.waiting)
	for c := range l.waiting {
		c.release()
	}
}

func (l *listener) Close() error   { return l.owner.close(l) }
func (l *listener) Addr() net.Addr { return l.address }

func (p *process) Dial(ctx context.Context, address string, within time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for {
		wait, answers := p.reach(address)
		if !sleep.For(ctx, wait) {
			return nil, &net.OpError{Op: "dial " + address, Err: ctx.Err()}
		} else if answers {
			return p.connect(address)
		}
	}
}

// reach returns the round trip to an address, or else the time until the next try.
func (p *process) reach(address string) (wait time.Duration, answers bool) {
	n := p.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	ip, _, _ := net.SplitHostPort(address)
	for _, m := range n.machines {
		if m.ip.String() == ip && n.joins(p.machine, m) {
			return n.delay(p.machine, m) + n.delay(m, p.machine), true
		}
	}
	return synAgainAfter, false
}

func (p *process) connect(address string) (net.Conn, error) {
	n := p.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address]
	if p.dead || l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial " + address, Err: syscall.ECONNREFUSED}
	}
	const firstPort, ports = 10_000, 50_000
	n.lastPort++
	near, far := p.newConn(&net.TCPAddr{IP: p.machine.ip, Port: firstPort + n.lastPort%ports}), l.owner.newConn(l.address)
	near.peer, far.peer = far, near
	l.waiting <- far
	return near, nil
}
