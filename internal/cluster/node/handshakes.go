package node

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
	handshakesPerSecond = 50
	handshakesAtOnce    = 300 // a failed node's consoles
	turnAwayAfter       = time.Second
	// Each address has one more this often, so that sites cannot shut out a monitor or an administrator.
	newcomerAfter = 10 * time.Second
)

var errTurnedAway = errors.New("this node is too busy for more connections")

// rationHandshakes returns a configuration that answers only so many handshakes a second while the node is busy.
func rationHandshakes(config *tls.Config, busy func() bool) *tls.Config {
	rationed, ration := config.Clone(), rate.NewLimiter(handshakesPerSecond, handshakesAtOnce)
	var lately addresses
	rationed.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !busy() || lately.add(hello.Conn.RemoteAddr()) || ration.Allow() {
			return nil, nil //nolint:nilnil // which means this configuration
		}
		sleep.For(hello.Context(), turnAwayAfter)
		return nil, errTurnedAway
	}
	return rationed
}

// addresses are the hosts that have been seen lately.
type addresses struct {
	mu    sync.Mutex
	hosts map[string]bool
	since time.Time
}

// add reports whether an address is new.
func (a *addresses) add(address net.Addr) bool {
	host, _, _ := net.SplitHostPort(address.String())
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.since) > newcomerAfter {
		a.hosts, a.since = map[string]bool{}, time.Now()
	}
	seen := a.hosts[host]
	a.hosts[host] = true
	return !seen
}
