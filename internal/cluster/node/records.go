package node

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// TLS makes a system call, and so a packet, for each record of 16 KB, and a picture in JSON is hundreds of those.
// A full record is all but always followed by another at once, so it waits for that.
const (
	fullRecordBytes = 16 << 10
	gatheredBytes   = 8 * (fullRecordBytes + 256)
	// nextRecordWithin is all that is lost when an answer happens to end with a full one.
	nextRecordWithin = 2 * time.Millisecond
)

// A reader that stalls keeps its gathering. Once too many are in use, records go one by one.
var gatheringsInUse = make(chan struct{}, 192)

func mayGather() bool {
	select {
	case gatheringsInUse <- struct{}{}:
		return true
	default:
		return false
	}
}

var gatherings = sync.Pool{New: func() any { return new([gatheredBytes]byte) }}

// gatherRecords is a listener to put under TLS, and under nothing else: it is TLS's closing alert that sends the last records.
type gatherRecords struct{ net.Listener }

func (l gatherRecords) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: conn}, nil
}

type gatheringConn struct {
	net.Conn
	// These are set before the first read, or not at all.
	received   *atomic.Int64
	beforeRead func()

	mu    sync.Mutex
	held  []byte // nil, or the start of one of the gatherings
	timer *time.Timer
	err   error // of a write that nobody was waiting for
}

func (c *gatheringConn) Read(p []byte) (int, error) {
	if c.received == nil {
		return c.Conn.Read(p)
	}
	c.beforeRead()
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func (c *gatheringConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held)+len(record) > gatheredBytes {
		c.flush()
	}
	full := len(record) > fullRecordBytes && len(record) <= gatheredBytes
	switch {
	case c.err != nil:
	case c.held == nil && (!full || !mayGather()):
		return c.Conn.Write(record)
	case c.held == nil:
		c.held = append(gatherings.Get().(*[gatheredBytes]byte)[:0], record...)
		c.timer = time.AfterFunc(nextRecordWithin, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.flush()
		})
	default:
		if c.held = append(c.held, record...); !full {
			c.flush()
		}
	}
	if c.err != nil {
		return 0, c.err
	}
	return len(record), nil
}

func (c *gatheringConn) flush() {
	if c.held == nil {
		return
	}
	c.timer.Stop()
	_, c.err = c.Conn.Write(c.held)
	gatherings.Put((*[gatheredBytes]byte)(c.held[:gatheredBytes]))
	c.held = nil
	<-gatheringsInUse
}
