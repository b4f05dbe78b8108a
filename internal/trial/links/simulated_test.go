// Package links_test runs the client over simulated links that are long, thin or broken.
// It is apart from that package's tests since Go's race detector crashes on so many simulated timers.
package links_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/client"
)

// network is a site's link to three nodes, with as much of TCP as decides delays: handshakes, slow start, a shared queue, and repair in order.
type network struct {
	roundTrip time.Duration
	kbit      int // 0 for any rate
	loss      float64
	// queue is how much the link holds before it drops packets, or 0 for any amount. With one, a closed connection sends no more.
	queue time.Duration
	// drops says whether a packet to or from a node vanishes, given the times since the start of its connection and of itself.
	drops func(node string, born, at time.Duration) bool

	start    time.Time
	arrivals chan net.Conn
	ended    <-chan struct{}
	mu       sync.Mutex
	random   *rand.Rand
	freeAt   [2]time.Time
}

// simulate runs a client on a simulated clock. Only one test at a time may use it, since clients dial as the default transport does.
func (n *network) simulate(t *testing.T, config client.Config, node http.HandlerFunc, use func(context.Context, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		n.start, n.arrivals, n.ended, n.random = time.Now(), make(chan net.Conn), ctx.Done(), rand.New(rand.NewPCG(1, 2))
		public, key, _ := ed25519.GenerateKey(nil)
		certificate, _ := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), &x509.Certificate{}, &x509.Certificate{}, public, key)
		server := &http.Server{
			Handler: node, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute,
			TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}},
		}
		go func() { _ = server.ServeTLS(n, "", "") }()
		usual := http.DefaultTransport
		http.DefaultTransport = &http.Transport{DialContext: n.dial, ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		config.URLs, config.Token = []string{"https://n1", "https://n2", "https://n3"}, "secret"
		c, err := client.New(config)
		if http.DefaultTransport = usual; err != nil {
			t.Fatal(err)
		}
		use(ctx, c)
		end()
		time.Sleep(2 * time.Minute) // for the probes to end
	})
}

// change alters the link while it is in use.
func (n *network) change(roundTrip time.Duration, kbit int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.roundTrip, n.kbit = roundTrip, kbit
}

func (*network) Close() error   { return nil }
func (*network) Addr() net.Addr { return &net.TCPAddr{} }

func (n *network) Accept() (net.Conn, error) {
	select {
	case conn := <-n.arrivals:
		return conn, nil
	case <-n.ended:
		return nil, net.ErrClosed
	}
}

func (n *network) sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
		return true
	case <-ctx.Done():
	case <-n.ended:
	}
	return false
}

// cross returns when a packet that is sent now arrives, and whether it had to be sent again.
func (n *network) cross(node string, born time.Time, direction, bytes int) (arrives time.Time, lost bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := time.Now()
	vanishes := func() bool { return n.drops != nil && n.drops(node, born.Sub(n.start), at.Sub(n.start)) }
	if n.kbit > 0 && !vanishes() {
		at = at.Add(max(0, time.Until(n.freeAt[direction])) + time.Duration(8*(bytes+52))*time.Millisecond/time.Duration(n.kbit))
		n.freeAt[direction] = at
	}
	for wait := n.roundTrip + 200*time.Millisecond; wait < time.Hour && (vanishes() || n.random.Float64() < n.loss); wait *= 2 {
		at, lost = at.Add(wait), true
	}
	return at.Add(n.roundTrip / 2), lost
}

// awaitRoom offers a packet to a full queue again and again, as TCP backs off.
func (n *network) awaitRoom(open context.Context, direction int) bool {
	for wait := n.roundTrip + n.queue; n.queue > 0; wait *= 2 {
		n.mu.Lock()
		full := time.Until(n.freeAt[direction]) > n.queue
		n.mu.Unlock()
		if !full || !n.sleepUntil(open, time.Now().Add(wait)) {
			return !full && open.Err() == nil
		}
	}
	return true
}

func (n *network) dial(ctx context.Context, _, address string) (net.Conn, error) {
	node, born := address[:2], time.Now()
	if !n.awaitRoom(ctx, 0) {
		return nil, net.ErrClosed
	}
	if arrives, _ := n.cross(node, born, 0, 0); !n.sleepUntil(ctx, arrives.Add(n.roundTrip/2)) {
		return nil, net.ErrClosed
	}
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	go n.carry(node, born, 0, nearInside, farInside)
	go n.carry(node, born, 1, farInside, nearInside)
	go func() { <-n.ended; nearInside.Close(); farInside.Close() }()
	select {
	case n.arrivals <- far:
	case <-n.ended:
	}
	return near, nil
}

func (n *network) carry(node string, born time.Time, direction int, from, to net.Conn) {
	type packet struct {
		bytes   []byte
		arrives time.Time
	}
	unsent, sent := make(chan []byte, 4000), make(chan packet, 1000)
	open, closed := context.WithCancel(context.Background())
	go func() {
		defer closed()
		defer close(unsent)
		for {
			bytes := make([]byte, 1448)
			size, err := from.Read(bytes)
			if err != nil {
				return
			}
			unsent <- bytes[:size]
		}
	}()
	go func() {
		defer to.Close()
		for p := range sent {
			if n.sleepUntil(context.Background(), p.arrives) {
				_, _ = to.Write(p.bytes)
			}
		}
	}()
	defer close(sent)
	var flying []packet
	var narrowedAt time.Time
	window, flyingBytes, growth := 14_480.0, 0, 1.0
	for bytes := range unsent {
		for len(flying) > 0 && float64(flyingBytes+len(bytes)) > window {
			n.sleepUntil(context.Background(), flying[0].arrives.Add(n.roundTrip/2))
			window, flyingBytes, flying = window+growth*float64(len(flying[0].bytes)), flyingBytes-len(flying[0].bytes), flying[1:]
		}
		if !n.awaitRoom(open, direction) {
			return
		}
		arrives, lost := n.cross(node, born, direction, len(bytes))
		if lost && time.Since(narrowedAt) > n.roundTrip {
			window, growth, narrowedAt = max(3000, 0.7*window), 0.2, time.Now()
		}
		flying, flyingBytes = append(flying, packet{bytes, arrives}), flyingBytes+len(bytes)
		sent <- packet{bytes, arrives}
	}
}
