package throttle

import (
	"encoding/binary"
	"math"
	"time"
)

// Park takes the connection from the server, which ends its requests without a word to the client. The connection is
// then kept open, and unread, until released is closed. Park reports false if it is parked already.
//
// A client that repeats its requests on a timer cannot be slowed: if it is refused, closed or allowed only a few, it opens
// more connections. But this one is told that it may open any number of requests, so they all go where they cost nothing.
func (c *Conn) Park(released <-chan struct{}) bool {
	if !c.released.CompareAndSwap(nil, &released) {
		return false
	}
	_ = c.SetReadDeadline(time.Now()) // which ends a read that is under way
	return true
}

func (c *Conn) isParked() bool { return c.released.Load() != nil }

// awaitRelease follows the server's last use of a connection. One that was left in the middle of a frame cannot be kept.
func (c *Conn) awaitRelease() {
	if !c.isParked() {
		return
	}
	defer c.cut()
	_ = c.SetWriteDeadline(time.Now().Add(time.Second)) // for a client that does not read
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.out.filled > 0 || c.out.header.mustContinue() {
		return
	}
	settings := binary.BigEndian.AppendUint32([]byte{0, requestsSetting}, math.MaxInt32)
	settings = binary.BigEndian.AppendUint32(append(settings, 0, windowSetting), 0) // bodies would fill the kernel's buffers
	if _, err := c.Conn.Write(appendFrame(nil, settingsFrame, 0, settings)); err == nil {
		<-*c.released.Load()
	}
}
