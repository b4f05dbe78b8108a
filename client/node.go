package client

import (
	"context"
	"iter"
	"sync"
	"time"
)

// node is what a client knows of one of its URLs.
type node struct {
	url    string
	number int64
	// The paths to it: over the connection in use, over a new one, over the spare ones, and over the one for calls.
	pooled, fresh, spare, reserve path
	bases                         bases

	mu                sync.Mutex
	workedAt          time.Time // when it last took a connection, or answered well
	scannedAt, warmAt time.Time
	stay              context.Context // ends when it is found dead
	endStay           context.CancelFunc
}

func (n *node) path(fresh bool) *path {
	if fresh {
		return &n.fresh
	}
	return &n.pooled
}

func (n *node) noteWork() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.workedAt = time.Now()
}

func (n *node) lastWork() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.workedAt
}

// isWarming notes a scan, and reports whether scans have only just begun to go apart to a node whose shared connection is open.
func (n *node) isWarming(roundTrip time.Duration) bool {
	connected := min(time.Since(n.pooled.lastEcho().setOut), time.Since(n.fresh.lastEcho().setOut), time.Since(n.lastWork())) < keepEvery
	n.mu.Lock()
	defer n.mu.Unlock()
	if connected && time.Since(n.scannedAt) > keepEvery {
		n.warmAt = time.Now().Add(3 * roundTrip)
	}
	n.scannedAt = time.Now()
	return n.scannedAt.Before(n.warmAt)
}

// whenDead calls leave if some request finds the node dead, so that the others need not each find that out.
func (n *node) whenDead(leave func()) (stop func() bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stay == nil || n.stay.Err() != nil {
		n.stay, n.endStay = context.WithCancel(context.Background())
	}
	return context.AfterFunc(n.stay, leave)
}

func (n *node) noteDead() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stay != nil {
		n.endStay()
	}
}

func (c *Client) node(index int64) *node { return c.nodes[index%int64(len(c.nodes))] }

// after yields the nodes in the order in which they follow one, and that one last.
func (c *Client) after(n *node) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for steps := range int64(len(c.nodes)) {
			if !yield(c.node(n.number + (steps+1)*c.step)) {
				return
			}
		}
	}
}

// servesOthers reports whether a node is answering scans that go apart. One scan's trouble is then no reason to leave all their connections.
// A refusal is, as long as the scan could still count at another node.
func (c *Client) servesOthers(n *node, refused bool) bool {
	roundTrip := c.link.roundTrip()
	return c.link.goesApart() && (!refused || 2*roundTrip > tooSlow) && time.Since(n.lastWork()) < standbyEvery+roundTrip/4
}

// move leaves a silent node for one that has answered a probe. If only a new connection did, as when a router
// has restarted, that one replaces all the others, and move reports so.
func (c *Client) move(from, to *node, e echo) (replaced bool) {
	replaced = c.adopt(e.via)
	if replaced && c.window.patience() == 0 { // or the probe has been in a queue
		c.link.measured(e.roundTrip)
	}
	c.turn(from, to)
	from.noteDead()
	return replaced
}

// turn makes a node the one in use, unless the client has left the other already.
func (c *Client) turn(from, to *node) {
	if index, nodes := c.current.Load(), int64(len(c.nodes)); c.node(index) == from {
		c.current.CompareAndSwap(index, index-from.number+nodes+to.number) // a new index, even for the same node
	}
}
