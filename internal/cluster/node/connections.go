package node

import (
	"cmp"
	"net"
	"net/http"
	"sync"
)

// A whole operations centre may come from one address.
const (
	defaultConnectionsPerAddress = 16_384
	defaultConnections           = 49_152
)

// connections closes those that would pass the limits, so that no address can take every socket.
type connections struct {
	limits Limits

	mu        sync.Mutex
	byAddress map[string]int
	total     int
}

// track is an http.Server's ConnState. A closed connection still passes through StateClosed.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		return
	}
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	if state != http.StateNew {
		c.add(address, -1)
	} else if !c.add(address, 1) {
		_ = conn.Close()
	}
}

// add counts connections, and reports whether they are within the limits.
func (c *connections) add(address string, n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total += n
	if c.byAddress[address] += n; c.byAddress[address] == 0 {
		delete(c.byAddress, address)
	}
	return c.byAddress[address] <= cmp.Or(c.limits.ConnectionsPerAddress, defaultConnectionsPerAddress) &&
		c.total <= cmp.Or(c.limits.Connections, defaultConnections)
}
