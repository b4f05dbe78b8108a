// Package broker runs the bus, a NATS server inside the process. It listens for other nodes only, under
// mutual TLS; its one client is the process itself.
package broker

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

const (
	cluster         = "coastpic-bus"
	maxPayloadBytes = 64 << 20
	maxPendingBytes = 256 << 20
)

// Config says where a broker listens and whom it dials.
type Config struct {
	Name    string   // unique in the cluster
	Listen  string   // host:port to bind
	Address string   // host:port at which the others dial it
	Routes  []string // every member's Address, its own too. Without any, it opens no port
	TLS     *tls.Config
	Logger  *slog.Logger
	// Provided, unless it is nil, is a server that the host runs. The broker then only connects to it.
	Provided nats.InProcessConnProvider
}

// Broker is a running server and the connection to it.
type Broker struct {
	Conn   *nats.Conn
	server *server.Server // nil if it is provided

	config     Config
	handshakes *handshakes
	stretch    int // of its timeouts
}

// Start returns once the broker listens. It does not wait for its peers.
func Start(c Config) (*Broker, error) {
	b, err := start(c)
	if err != nil && len(c.Routes) == 1 {
		c.Logger.Warn("this node runs alone, and no gateway can join it", "because", err)
		c.Routes = nil
		return start(c)
	}
	return b, err
}

func start(c Config) (*Broker, error) {
	handshakes := &handshakes{}
	logger := &logger{to: c.Logger.With("broker", cluster)}
	if c.Provided != nil {
		conn, err := connect(c.Provided, logger)
		if err != nil {
			return nil, err
		}
		return &Broker{Conn: conn, handshakes: handshakes}, nil
	}
	c.TLS = staggered(handshakes.watch(c.TLS), c.Name)
	options, err := c.options()
	if err != nil {
		return nil, err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return nil, fmt.Errorf("configure the bus: %w", err)
	}
	s.SetLogger(logger, false, false)
	s.Start()
	if err := logger.failure(); err != nil {
		s.Shutdown()
		return nil, fmt.Errorf("start the bus: %w", err)
	}
	if options.Cluster.Port != 0 {
		// The server's own call waits for a client port, which we never open.
		open := make(chan struct{})
		close(open)
		s.StartRouting(open)
	}
	if err := logger.failure(); err != nil {
		s.Shutdown()
		return nil, fmt.Errorf("listen on %s: %w; stop what uses that address, or configure another", c.Listen, err)
	}
	conn, err := connect(s, logger)
	if err != nil {
		s.Shutdown()
		return nil, err
	}
	return &Broker{Conn: conn, server: s, config: c, handshakes: handshakes, stretch: 1}, nil
}

func connect(to nats.InProcessConnProvider, logger *logger) (*nats.Conn, error) {
	conn, err := nats.Connect("", nats.InProcessServer(to), nats.Timeout(time.Minute), nats.MaxReconnects(-1),
		nats.ReconnectWait(250*time.Millisecond), nats.ErrorHandler(logger.clientError))
	if err != nil {
		return nil, fmt.Errorf("connect to the bus: %w", err)
	}
	return conn, nil
}

// Stop returns once the broker has let go of its port.
func (b *Broker) Stop() {
	b.Conn.Close()
	if b.server != nil {
		b.server.Shutdown()
		b.server.WaitForShutdown()
	}
}

// StretchTimeouts multiplies the usual time for which a peer may be silent. It must not be called at once with Recheck.
func (b *Broker) StretchTimeouts(factor int) error {
	if factor == b.stretch || b.server == nil {
		return nil
	}
	b.stretch = factor
	if err := b.reload(nil); err != nil {
		return fmt.Errorf("changing the bus's timeouts: %w", err)
	}
	return nil
}

func (b *Broker) reload(pins server.PinnedCertSet) error {
	options, _ := b.config.options() // it did not fail at the start
	options.Cluster.TLSPinnedCerts = pins
	options.Cluster.TLSTimeout *= float64(b.stretch)
	options.Cluster.MaxPingsOut *= b.stretch
	return b.server.ReloadOptions(options)
}

func (c Config) options() (*server.Options, error) {
	options := &server.Options{
		ServerName: c.Name,
		DontListen: true, NoSigs: true,
		MaxPayload: maxPayloadBytes, MaxPending: maxPendingBytes,
		NoFastProducerStall:   true, // a frozen peer must not slow what is sent to the others
		ReconnectErrorReports: 3600,
	}
	if len(c.Routes) == 0 {
		return options, nil
	}
	host, portText, err := net.SplitHostPort(c.Listen)
	port, _ := strconv.Atoi(portText)
	if err != nil || port <= 0 {
		return nil, fmt.Errorf("address %q of node %s: write it as host:port", c.Listen, c.Name)
	}
	options.Cluster = server.ClusterOpts{
		Name: cluster, Host: host, Port: port, Advertise: c.Address,
		TLSConfig: c.TLS, TLSTimeout: 5, PoolSize: 1,
		PingInterval: 500 * time.Millisecond, MaxPingsOut: 3,
		Compression: server.CompressionOpts{Mode: server.CompressionOff},
	}
	// A reload sorts the routes in place while other goroutines read them, so it must find nothing to move.
	for _, address := range slices.Sorted(slices.Values(c.Routes)) {
		options.Routes = append(options.Routes, &url.URL{Scheme: "nats-route", Host: address})
	}
	return options, nil
}
