package node

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"coastpic/internal/cluster/share"
)

// Over HTTP/1, a head of many short lines takes sixteen times its size in memory, and no handler can charge one that never ends.
// So what a connection receives before its request begins is charged to its address, beyond the size of an ordinary head.

// headsBytes leaves room for a whole coast's sites, each of whose heads may share a record of 16 KiB with its body.
const headsBytes = 6 << 20

// head is the one that a connection is receiving. It is changed only under the lock of the connections.
type head struct {
	coming atomic.Bool
	bytes  int
	claim  *share.Claim[*connection] // nil while it is of an ordinary size
}

func (h *head) reset(coming bool) {
	if h.claim != nil {
		h.claim.Release()
	}
	h.bytes, h.claim = 0, nil
	h.coming.Store(coming)
}

func (conn *connection) meterHeads() {
	if secure, ok := conn.Conn.(*tls.Conn); ok {
		if socket, ok := secure.NetConn().(*gatheringConn); ok {
			socket.noteRead = conn.chargeHead
		}
	}
}

func (conn *connection) chargeHead(bytes int) {
	c, h := conn.owner, &conn.head
	if !h.coming.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.bytes += bytes; h.bytes <= ordinaryHeadBytes || !h.coming.Load() {
		return
	}
	if h.claim == nil {
		h.claim = c.heads.Claim(conn.address, conn, 0)
	}
	h.claim.Resize(h.bytes - ordinaryHeadBytes)
	for c.heads.Total() > headsBytes {
		oldest, _ := c.heads.Greatest()
		c.close(oldest)
	}
}

// speaksHTTP2 waits for a handshake that is under way.
func speaksHTTP2(conn net.Conn) bool {
	secure, ok := conn.(*tls.Conn)
	return ok && secure.ConnectionState().NegotiatedProtocol == "h2"
}
