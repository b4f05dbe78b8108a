package log

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/gate"
)

// Peer is a node and its two addresses, each host:port. A lone node needs neither.
type Peer struct {
	Name string
	// URL is where sites and consoles reach the node. The log only passes it on to the other nodes.
	URL string
	// BusAddress carries everything between nodes except the logs. It stays open while the node
	// stands down, and pictures on it cannot delay a vote.
	BusAddress string
	// LogAddress carries the logs. A node without one holds no log and does not vote.
	LogAddress string
}

// Config describes this node and the cluster that it starts in. Nodes that join later need not be listed.
type Config struct {
	Name    string
	Dir     string
	Peers   []Peer // this node too
	Listen  Peer   // addresses to bind, where they are not those that the others dial
	Regions []string
	// Spares are the logs that Create may add, in this order. The first Created of them are known to be Founded.
	Spares   []string
	Created  int
	Replicas int // of each new log; 3 if zero, and never more than the nodes that hold logs
	// FirstSequence says where a region's log begins if it has to be made, as after a restore; 1 if absent.
	FirstSequence map[string]uint64

	Certificate tls.Certificate // for both ends of a connection; it names this node's host
	Authority   *x509.CertPool  // signs nodes' certificates and nothing else

	Tick      []byte           // a record that does no harm, logged as a barrier
	WallClock func() time.Time // time.Now if nil
	Logger    *slog.Logger     // slog.Default if nil
	// StartAgain, if set, is called when only a new process can get the node voting again.
	StartAgain func(why string)
}

func (c *Config) complete() error {
	c.Replicas, c.Logger = cmp.Or(c.Replicas, 3), cmp.Or(c.Logger, slog.Default())
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	if c.StartAgain == nil {
		c.StartAgain = func(string) {}
	}
	if len(c.Peers) == 0 {
		c.Peers = []Peer{{Name: c.Name}}
	}
	switch {
	case c.Name == "" || c.self().Name == "":
		return fmt.Errorf("node %q is not among its peers: list every node, this one too", c.Name)
	case len(c.voters()) == 0:
		return errors.New("no node holds logs: give some of them a log address")
	case len(c.Peers) > 1 && (c.Authority == nil || len(c.Certificate.Certificate) == 0):
		return errors.New("nodes speak to each other only under mutual TLS: give this one a certificate and the cluster's authority")
	}
	return nil
}

// all lists every log that there can be.
func (c *Config) all() []string { return slices.Concat(c.Regions, c.Spares) }

func (c *Config) self() Peer {
	if i := slices.IndexFunc(c.Peers, func(p Peer) bool { return p.Name == c.Name }); i >= 0 {
		return c.Peers[i]
	}
	return Peer{}
}

func (c *Config) voters() (names []string) {
	for _, p := range c.Peers {
		if p.LogAddress != "" || len(c.Peers) == 1 {
			names = append(names, p.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (c *Config) holdsLogs() bool  { return slices.Contains(c.voters(), c.Name) }
func (c *Config) storeDir() string { return filepath.Join(c.Dir, "store") }
func (c *Config) asideDir() string { return filepath.Join(c.Dir, "set-aside") }

func (c *Config) busBroker() broker.Config {
	return c.broker("coastpic-bus", func(p Peer) string { return p.BusAddress })
}

// storeBroker connects only to stores of the same history, which both ends name in the TLS handshake.
func (c *Config) storeBroker(fences gate.Fences) broker.Config {
	b, history := c.broker("coastpic-log", func(p Peer) string { return p.LogAddress }), fences.History()
	b.StoreDir, b.TLS.NextProtos = c.storeDir(), strings.Fields(history)
	b.TLS.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != history {
			return errors.New("the other node's logs are of another history")
		}
		return nil
	}
	return b
}

func (c *Config) broker(cluster string, addressOf func(Peer) string) broker.Config {
	b := broker.Config{
		Cluster: cluster, Name: c.Name, Logger: c.Logger,
		Address: addressOf(c.self()), Listen: cmp.Or(addressOf(c.Listen), addressOf(c.self())),
		TLS: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.Certificate},
			RootCAs: c.Authority, ClientCAs: c.Authority, ClientAuth: tls.RequireAndVerifyClientCert,
		},
	}
	for _, p := range c.Peers {
		if address := addressOf(p); address != "" {
			b.Routes = append(b.Routes, address)
		}
	}
	return b
}
