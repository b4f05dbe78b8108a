package limits

import (
	"encoding/binary"
	"net"
	"sync"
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

// GatherRecords is a listener to put under TLS, and under nothing else: it is TLS's closing alert that sends the last records.
type GatherRecords struct{ net.Listener }

// Accept wraps the next connection.
func (l GatherRecords) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: conn}, nil
}

type gatheringConn struct {
	net.Conn
	meter    meter // of whole records: TLS passes nothing on of one that is not
	arriving arrivingRecord

	mu    sync.Mutex
	held  []byte // nil, or the start of one of the gatherings
	timer *time.Timer
	err   error // of a write that nobody was waiting for
}

func (c *gatheringConn) Read(p []byte) (int, error) {
	c.meter.beforeRead()
	n, err := c.Conn.Read(p)
	c.meter.add(c.arriving.pass(p[:n]))
	return n, err
}

// arrivingRecord follows the records in what a connection receives.
type arrivingRecord struct {
	header [5]byte // which ends with the length of the rest
	bytes  int     // so far
}

// pass takes the next bytes, and returns the size of the records that they complete.
func (r *arrivingRecord) pass(p []byte) (completed int) {
	for len(p) > 0 {
		copy(r.header[min(r.bytes, len(r.header)):], p)
		size := len(r.header) + int(binary.BigEndian.Uint16(r.header[3:])) // it is beyond p while the header is not whole
		taken := min(len(p), size-r.bytes)
		if p, r.bytes = p[taken:], r.bytes+taken; r.bytes == size {
			completed, r.bytes = completed+size, 0
		}
	}
	return completed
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
