package faults

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// condition is the state of the link from one node to another. Its zero value is a sound link.
type condition struct {
	cut   bool // bytes wait, as TCP makes them, and nobody is told
	delay time.Duration
	loss  float64 // the share of segments that must be sent again
}

const resendAfter = 200 * time.Millisecond // Linux's shortest

// network carries all traffic between nodes through proxies, which need no privileges. Sites and
// consoles do not use it, so they can still ask a node that is cut off, and be told something stale.
type network struct {
	pids      func() []int // of the nodes
	listeners []net.Listener

	mutex sync.Mutex
	links map[[2]int]condition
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
	n.links[[2]int{from, to}] = c
}

func (n *network) condition(from, to int) condition {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links[[2]int{from, to}]
}

func (n *network) connect(near net.Conn, to int, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	if from, known := n.caller(near); known {
		go n.carry(far, near, to, from)
		n.carry(near, far, from, to)
	}
}

// caller finds the node that opened a connection. Nodes pass each other's addresses on, so a proxy
// for each pair of them could be got round.
func (n *network) caller(near net.Conn) (node int, known bool) {
	ports := fmt.Appendf(nil, ":%04X 0100007F:%04X 01", near.RemoteAddr().(*net.TCPAddr).Port, near.LocalAddr().(*net.TCPAddr).Port)
	_, rest, _ := bytes.Cut(sockets.list(), ports)
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	const inodeField = 5
	fields := bytes.Fields(line)
	if len(fields) <= inodeField {
		return 0, false
	}
	for node, pid := range n.pids() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, path := range paths {
			if target, _ := os.Readlink(path); target == "socket:["+string(fields[inodeField])+"]" {
				return node, true
			}
		}
	}
	return 0, false
}

// sockets is the machine's list of TCP sockets. Reading it takes so long that a read for each connection
// can make handshakes time out, which brings more connections. So those that wait together share a read.
var sockets socketList

type socketList struct {
	mutex sync.Mutex
	begun time.Time
	text  []byte
}

// list returns a list that is no older than the call.
func (s *socketList) list() []byte {
	asked := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.begun.After(asked) {
		s.begun = time.Now()
		s.text, _ = os.ReadFile("/proc/net/tcp") // an unknown caller is turned away, and calls again
	}
	return s.text
}

// carry passes bytes one way, in order, until either end fails.
func (n *network) carry(source, sink net.Conn, from, to int) {
	type segment struct {
		bytes []byte
		due   time.Time
	}
	underWay := make(chan segment, 256)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			link := n.condition(from, to)
			if rand.Float64() < link.loss {
				link.delay += resendAfter
			}
			underWay <- segment{bytes.Clone(buffer[:count]), time.Now().Add(link.delay)}
			if err != nil {
				return
			}
		}
	}()
	for next := range underWay {
		for time.Sleep(time.Until(next.due)); n.condition(from, to).cut; {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := sink.Write(next.bytes); err != nil {
			_ = source.Close() // which ends the reader, and so this loop
		}
	}
	_ = sink.Close()
}
