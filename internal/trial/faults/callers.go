package faults

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// callers finds the node that opened a connection. Nodes pass each other's addresses on, so a proxy for each pair of them could be got round.
//
// That takes a look at every socket of the machine, and at every open file of the nodes, which have thousands in a stall. One look for
// each connection would make handshakes time out, which brings more connections. So those that wait together share a look.
type callers struct {
	pids func() []int // of the nodes

	mutex   sync.Mutex
	begun   time.Time      // the last look
	sockets []byte         // as in /proc/net/tcp
	owners  map[string]int // nodes, by the names of their open files
}

func (c *callers) of(near net.Conn) (node int, known bool) {
	asked := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.begun.After(asked) {
		c.look()
	}
	ports := fmt.Appendf(nil, ":%04X 0100007F:%04X 01", near.RemoteAddr().(*net.TCPAddr).Port, near.LocalAddr().(*net.TCPAddr).Port)
	_, rest, _ := bytes.Cut(c.sockets, ports)
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	const inodeField = 5
	fields := bytes.Fields(line)
	if len(fields) <= inodeField {
		return 0, false
	}
	node, known = c.owners["socket:["+string(fields[inodeField])+"]"]
	return node, known
}

// look ignores what it cannot read, whose callers then stay unknown.
func (c *callers) look() {
	c.begun, c.owners = time.Now(), map[string]int{}
	c.sockets, _ = os.ReadFile("/proc/net/tcp")
	for node, pid := range c.pids() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, path := range paths {
			name, _ := os.Readlink(path)
			c.owners[name] = node
		}
	}
}
