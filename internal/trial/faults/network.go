package faults

import (
	"bytes"
	"net"
	"sync"
	"time"

	"coastpic/internal/trial/virtual"
)

// condition is the state of the link from one node to another.
type condition = virtual.Link

// network carries all traffic between nodes through proxies, which need no privileges. Sites and
// consoles do not use it, so they can still ask a node that is cut off, and be told something stale.
type network struct {
	callers   callers
	listeners []net.Listener
	roundTrip time.Duration // of a sound link

	mutex sync.Mutex
	links map[[2]int]condition // none is sound
}

// proxy returns an address that leads to a node's.
func (n *network) proxy(to int, address string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go n.connect(near, to, address)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) close() {
	for _, listener := range n.listeners {
		_ = listener.Close() // nothing is left to do about it
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.links)
}

func (n *network) set(from, to int, c condition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[[2]int{from, to}] = c; c == (condition{}) {
		delete(n.links, [2]int{from, to})
	}
}

// condition asks which link is meant only while some link is faulty.
func (n *network) condition(link func() [2]int) condition {
	n.mutex.Lock()
	sound := len(n.links) == 0
	n.mutex.Unlock()
	if sound {
		return condition{}
	}
	ends := link()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links[ends]
}

// connect carries bytes while it finds out whose they are, so that on a sound network no handshake waits for that.
func (n *network) connect(near net.Conn, to int, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	from := sync.OnceValue(func() int {
		node, known := n.callers.of(near)
		if !known {
			_, _ = near.Close(), far.Close() // it calls again
		}
		return node
	})
	go from()
	go n.carry(far, near, func() [2]int { return [2]int{to, from()} })
	n.carry(near, far, func() [2]int { return [2]int{from(), to} })
}

// carry passes bytes one way, in order, until either end fails.
func (n *network) carry(source, sink net.Conn, ends func() [2]int) {
	type segment struct {
		bytes []byte
		due   time.Time
	}
	underWay := make(chan segment, 256)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			underWay <- segment{bytes.Clone(buffer[:count]), time.Now().Add(n.roundTrip/2 + n.condition(ends).Takes())}
			if err != nil {
				return
			}
		}
	}()
	for next := range underWay {
		for time.Sleep(time.Until(next.due)); n.condition(ends).Cut; {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := sink.Write(next.bytes); err != nil {
			_ = source.Close() // which ends the reader, and so this loop
		}
	}
	_ = sink.Close()
}
