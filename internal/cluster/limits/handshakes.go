package limits

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/sleep"
)

// A client with a backlog opens a connection for each scan, and another each time that it gives up on one.
// Until its handshake is answered it can send nothing, so that is the one place where it can be slowed for free.
const (
	handshakesPerSecond = 300  // an eighth of two cores. Over HTTP/2 each one ends a site's calls, so fewer would cost more
	handshakesAtOnce    = 1000 // a whole coast's sites and consoles
	turnAwayAfter       = time.Second
	// Each address has one more this often, so that sites cannot shut out a monitor or an administrator.
	newcomerAfter = 10 * time.Second
)

var errTurnedAway = errors.New("this node is too busy for more connections")

// RationHandshakes returns a configuration that answers only so many handshakes a second from the hosts that keep the node busy.
func RationHandshakes(config *tls.Config, costOf func(host string) int) *tls.Config {
	rationed, ration := config.Clone(), rate.NewLimiter(handshakesPerSecond, handshakesAtOnce)
	var lately addresses
	rationed.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		conn, _ := hello.Context().Value(connectionKey{}).(*connection)
		cost := costOf(host)
		if cost == 0 && conn != nil && conn.isInCrowd() {
			cost = 1
		}
		if cost == 0 {
			conn.awaitHandshake()
		}
		if cost == 0 || lately.add(host) || ration.AllowN(time.Now(), cost) {
			conn.rank(place.Keep)
			return nil, nil //nolint:nilnil // which means this configuration
		}
		conn.rank(place.Offer) // or those that wait to be turned away would crowd out those that were answered
		sleep.For(hello.Context(), turnAwayAfter)
		return nil, errTurnedAway
	}
	return rationed
}

// isInCrowd reports whether strangers' connections are about to be closed to make room, with this one's address among the foremost.
// Were every handshake answered then, each would be closed before its client could use it, and no request would ever come.
func (conn *connection) isInCrowd() bool {
	const leastCrowd = 4
	c := conn.owner
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.byAddress[conn.address]
	if own == nil || c.all.strangers.Total() < mostStrangers/4 {
		return false
	}
	_, most := c.all.strangers.Greatest()
	return own.strangers.Total() >= max(leastCrowd, most/2)
}

// place is a claim on connections, or on memory.
type place interface {
	Keep()
	Offer()
}

// rank makes a connection, if there is one, the first or the last that its address loses.
func (conn *connection) rank(move func(place)) {
	if conn == nil {
		return
	}
	conn.owner.mu.Lock()
	defer conn.owner.mu.Unlock()
	for _, claim := range conn.claims {
		move(claim)
	}
	if conn.own.claim != nil {
		move(conn.own.claim)
	}
}

// addresses are the hosts that have been seen lately.
type addresses struct {
	mu    sync.Mutex
	hosts map[string]bool
	since time.Time
}

// add reports whether an address is new.
func (a *addresses) add(host string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.since) > newcomerAfter {
		a.hosts, a.since = map[string]bool{}, time.Now()
	}
	seen := a.hosts[host]
	a.hosts[host] = true
	return !seen
}
