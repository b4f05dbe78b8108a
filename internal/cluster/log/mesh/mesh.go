// Package mesh carries frames between nodes under mutual TLS: in order, at most once, and without ever making a sender wait.
//
// Every node dials every address that it knows, and a connection carries frames both ways. So a node needs no address
// of its own, and one that joins is reached before the others have learned its address.
package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/host"
	"coastpic/internal/sleep"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	redialPause      = 100 * time.Millisecond
)

// Config has functions that are called from many goroutines.
type Config struct {
	Name   string
	Listen string    // host:port, or empty
	Host   host.Host // this machine if nil
	TLS    *tls.Config
	Logger *slog.Logger
	// Receive may keep the frame only during the call.
	Receive func(from string, frame []byte)
	// Broken says that a connection has ended, so that frames in either direction may have been lost.
	Broken func(peer string)
}

// Mesh is safe for concurrent use.
type Mesh struct {
	config  Config
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	stretch atomic.Int64 // of its timeouts

	mu        sync.Mutex
	addresses map[string]string
	links     map[string][]*link // by peer, oldest first
}

// Start listens, and dials nobody yet.
func Start(config Config) (*Mesh, error) {
	config.Host = cmp.Or(config.Host, host.Machine())
	m := &Mesh{config: config, addresses: map[string]string{}, links: map[string][]*link{}}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.StretchTimeouts(1)
	if config.Listen == "" {
		return m, nil
	}
	listener, err := config.Host.Listen(config.Listen)
	if err != nil {
		m.stop()
		return nil, fmt.Errorf("listen on %s: %w; stop what uses that address, or configure another", config.Listen, err)
	}
	m.running.Go(func() {
		<-m.ctx.Done()
		_ = listener.Close()
	})
	m.running.Go(func() { m.accept(listener) })
	return m, nil
}

// Close returns once no more calls will be made.
func (m *Mesh) Close() {
	m.stop()
	m.running.Wait()
}

// Dial keeps a connection to a peer, at the address that it was last given. It must not follow Close.
func (m *Mesh) Dial(peer, address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.addresses[peer] == "" {
		m.running.Go(func() { m.keepDialing(peer) })
	}
	m.addresses[peer] = address
}

// Send returns false if the frame is lost already.
func (m *Mesh) Send(peer string, frame Frame) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	links := m.links[peer]
	return len(links) > 0 && links[len(links)-1].send(frame) // an older one may lead to a process that is gone
}

// StretchTimeouts multiplies the usual time for which a peer may be silent.
func (m *Mesh) StretchTimeouts(factor int) { m.stretch.Store(int64(factor)) }

// Recheck ends the connections that the TLS settings' VerifyConnection would now refuse.
func (m *Mesh) Recheck() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, links := range m.links {
		for _, l := range links {
			if verify := m.config.TLS.VerifyConnection; verify != nil && verify(l.handshake) != nil {
				_ = l.socket.Close()
			}
		}
	}
}

func (m *Mesh) accept(listener net.Listener) {
	for m.ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			m.running.Go(func() { m.serve(conn, func(c net.Conn) *tls.Conn { return tls.Server(c, m.config.TLS) }) })
		} else {
			sleep.For(m.ctx, redialPause)
		}
	}
}

func (m *Mesh) keepDialing(peer string) {
	for ok := true; ok; ok = sleep.For(m.ctx, redialPause) {
		m.mu.Lock()
		address := m.addresses[peer]
		m.mu.Unlock()
		config := m.config.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // a bad address fails below
		if conn, err := m.config.Host.Dial(m.ctx, address, dialTimeout*time.Duration(m.stretch.Load())); err == nil {
			m.serve(conn, func(c net.Conn) *tls.Conn { return tls.Client(c, config) })
		}
	}
}

// serve returns when the connection has ended.
func (m *Mesh) serve(conn net.Conn, secure func(net.Conn) *tls.Conn) {
	defer conn.Close()
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()
	l := newLink(conn, secure, &m.stretch)
	peer, err := l.greet(m.config.Name)
	if err != nil {
		m.config.Logger.Debug("a connection for the logs was not made", "with", conn.RemoteAddr(), "error", err)
		return
	}
	m.mu.Lock()
	m.links[peer] = append(m.links[peer], l)
	m.mu.Unlock()
	l.run(func(frame []byte) { m.config.Receive(peer, frame) })
	m.mu.Lock()
	m.links[peer] = slices.DeleteFunc(m.links[peer], func(other *link) bool { return other == l })
	m.mu.Unlock()
	m.config.Broken(peer)
}
