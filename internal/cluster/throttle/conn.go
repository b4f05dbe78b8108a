package throttle

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// What is needed here of RFC 9113.
const (
	prefaceBytes, headerBytes = 24, 9
	reservedBit               = 1 << 31 // of a stream's number, which the server ignores

	dataFrame, headersFrame, settingsFrame, windowFrame, continuationFrame = 0, 1, 4, 8, 9
	resetFrame, goAwayFrame                                                = 3, 7
	endStreamFlag                                                          = 1
	ackFlag, endHeadersFlag                                                = 1, 4
	requestsSetting, windowSetting                                         = 3, 4
)

type frameHeader [headerBytes]byte

func (h *frameHeader) length() int    { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) kind() byte     { return h[3] }
func (h *frameHeader) stream() uint32 { return binary.BigEndian.Uint32(h[5:]) &^ reservedBit }

func (h *frameHeader) acknowledgesSettings() bool {
	return h.kind() == settingsFrame && h[4]&ackFlag != 0 && h.length() == 0
}

// mustContinue reports whether no other frame may come next.
func (h *frameHeader) mustContinue() bool {
	return (h.kind() == headersFrame || h.kind() == continuationFrame) && h[4]&endHeadersFlag == 0
}

func (h *frameHeader) endsStream() bool {
	return h.kind() == resetFrame || (h.kind() == headersFrame || h.kind() == dataFrame) && h[4]&endStreamFlag != 0
}

func appendFrame(to []byte, kind byte, stream uint32, payload []byte) []byte {
	to = append(binary.BigEndian.AppendUint32(to, uint32(len(payload))<<8|uint32(kind)), 0)
	return append(binary.BigEndian.AppendUint32(to, stream), payload...)
}

// Conn is a connection that adds settings and windows of its own to what the server writes. The server knows nothing of them.
// It reads from one goroutine at a time, and writes so too.
type Conn struct {
	net.Conn
	handler    http.Handler
	closed     chan struct{}
	markClosed func()

	refusals    atomic.Int64
	narrowUntil atomic.Pointer[time.Time]
	// The added settings narrow and widen by turns. These count those that were sent, and those that the client has acknowledged.
	told, heeded atomic.Int64

	released atomic.Pointer[<-chan struct{}] // nil unless it is parked
	writing  sync.Mutex

	pacing  pacing
	chatter chatter

	in  incoming
	out outgoing
}

type incoming struct {
	header       frameHeader
	unread       []byte // of the header
	left         int    // of the payload
	acknowledged bool   // the server's own settings, which come first
}

type outgoing struct {
	header frameHeader
	filled int    // of the header
	left   int    // of the payload
	word   uint32 // the last four bytes of that

	opened []uint32 // the last streams whose windows were opened
}

// newConn begins narrow, since a site that connects after an outage sends its whole backlog at once.
func newConn(secure *tls.Conn, handler http.Handler) *Conn {
	c := &Conn{Conn: secure, handler: handler, closed: make(chan struct{}), in: incoming{left: prefaceBytes}}
	c.markClosed = sync.OnceFunc(func() { close(c.closed) })
	c.narrowUntil.Store(new(time.Now().Add(narrowFor)))
	return c
}

// isNarrow reports whether the client keeps to the narrow window. Until it has the first settings it may send very little.
func (c *Conn) isNarrow() bool {
	told := c.told.Load()
	return told <= 1 || told%2 == 1 && c.heeded.Load() == told
}

// CountRefusal returns how many times it has been called.
func (c *Conn) CountRefusal() int64 { return c.refusals.Add(1) }

// cut ends the connection at once. A polite goodbye could wait for a peer that does not read.
func (c *Conn) cut() { _ = c.Conn.(*tls.Conn).NetConn().Close() }

// Close is as in net.Conn.
func (c *Conn) Close() error {
	defer c.markClosed()
	if c.isParked() {
		return nil
	}
	return c.Conn.Close()
}

// Read leaves out the acknowledgements of added settings, for which the server would end the connection.
func (c *Conn) Read(p []byte) (n int, err error) {
	if c.isParked() {
		return 0, io.EOF
	}
	in := &c.in
	for len(in.unread) == 0 && in.left == 0 {
		if _, err := io.ReadFull(c.Conn, in.header[:]); err != nil {
			return 0, err
		}
		if in.header.acknowledgesSettings() && in.acknowledged && c.heeded.Load() < c.told.Load() {
			c.heeded.Add(1)
			continue
		}
		if c.chatter.noteRead(&in.header); !c.pacing.admit(&in.header, c.closed) {
			return 0, net.ErrClosed
		}
		in.acknowledged = in.acknowledged || in.header.acknowledgesSettings()
		in.unread, in.left = in.header[:], in.header.length()
	}
	if len(in.unread) > 0 {
		n = copy(p, in.unread)
		in.unread = in.unread[n:]
		return n, nil
	}
	n, err = c.Conn.Read(p[:min(len(p), in.left)])
	in.left -= n
	return n, err
}

// Write adds frames between the server's.
func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.isParked() {
		return 0, net.ErrClosed
	}
	var mixed []byte // p[:copied], with what was added to it
	copied := 0
	for at := 0; at < len(p); {
		n, ended := c.out.pass(p[at:])
		if at += n; !ended {
			continue
		}
		c.chatter.noteSent(&c.out.header)
		c.pacing.noteSent(&c.out.header, c.out.word)
		if added := c.afterFrame(); added != nil {
			mixed, copied = append(append(mixed, p[copied:at]...), added...), at
		}
	}
	if mixed == nil {
		return c.Conn.Write(p)
	}
	if _, err := c.Conn.Write(append(mixed, p[copied:]...)); err != nil {
		return 0, err
	}
	return len(p), nil
}

// pass goes over p until a frame ends, and says how far it went.
func (o *outgoing) pass(p []byte) (n int, ended bool) {
	if o.filled < headerBytes {
		n = copy(o.header[o.filled:], p)
		if o.filled += n; o.filled < headerBytes {
			return n, false
		}
		o.left = o.header.length()
	}
	payload := min(o.left, len(p)-n)
	for _, b := range p[n+max(0, payload-4) : n+payload] {
		o.word = o.word<<8 | uint32(b)
	}
	if o.left -= payload; o.left == 0 {
		o.filled = 0
	}
	return n + payload, o.left == 0
}

// afterFrame returns the frames to add after the one that has just ended.
func (c *Conn) afterFrame() (added []byte) {
	o := &c.out
	if o.header.mustContinue() {
		return nil
	}
	narrow := time.Now().Before(*c.narrowUntil.Load())
	if toldNarrow := c.told.Load()%2 == 1; narrow != toldNarrow {
		c.told.Add(1)
		added = windowSettings(narrow)
	}
	// The server gives some of a stream's window back only once its handler has read well beyond the head.
	if stream := o.header.stream(); narrow && o.header.kind() == windowFrame && stream != 0 && !slices.Contains(o.opened, stream) {
		o.opened = append(o.opened[max(0, len(o.opened)-mostOpened):], stream)
		added = appendFrame(added, windowFrame, stream, binary.BigEndian.AppendUint32(nil, openedBytes))
	}
	return added
}

func windowSettings(narrow bool) []byte {
	window := wideBytes
	if narrow {
		window = narrowBytes
	}
	return appendFrame(nil, settingsFrame, 0, binary.BigEndian.AppendUint32([]byte{0, windowSetting}, uint32(window)))
}
