package mesh

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxFrameBytes = 32 << 20
	// maxQueuedBytes bounds what waits for a peer that does not read.
	maxQueuedBytes = 64 << 20
	bufferBytes    = 256 << 10

	// TCP is slow to find a path dead, and slower still to find it mended. So an idle link carries empty frames,
	// and a silent one is replaced.
	idleAfter   = 250 * time.Millisecond
	silentAfter = 2 * time.Second
)

// Frame is encoded only when its turn comes, on its link's goroutine.
type Frame struct {
	Bytes  int // roughly
	Append func([]byte) []byte
}

// link is one connection. Each frame on it follows its length.
type link struct {
	socket *socket
	secure *tls.Conn
	buffer []byte // the reader's

	handshake tls.ConnectionState // once it has greeted

	mu     sync.Mutex
	queue  []Frame
	bytes  int           // of the queue
	queued chan struct{} // has a token if the queue may not be empty
}

func newLink(conn net.Conn, secure func(net.Conn) *tls.Conn, stretch *atomic.Int64) *link {
	s := &socket{Conn: conn, patience: handshakeTimeout, stretch: stretch}
	s.reader = bufio.NewReaderSize(readerFunc(s.readInTime), bufferBytes/4)
	return &link{socket: s, secure: secure(s), queued: make(chan struct{}, 1)}
}

// greet exchanges names.
func (l *link) greet(name string) (peer string, err error) {
	if _, err := l.secure.Write(appendFrame(nil, func(b []byte) []byte { return append(b, name...) })); err != nil {
		return "", err
	}
	frame, err := l.read()
	l.socket.patience, l.handshake = silentAfter, l.secure.ConnectionState()
	return string(frame), err
}

func (l *link) send(frame Frame) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes > maxQueuedBytes {
		return false
	}
	l.queue, l.bytes = append(l.queue, frame), l.bytes+frame.Bytes
	select {
	case l.queued <- struct{}{}:
	default:
	}
	return true
}

// run returns when the connection fails.
func (l *link) run(receive func([]byte)) {
	var writer sync.WaitGroup
	ended := make(chan struct{})
	writer.Go(func() {
		l.keepWriting(ended)
		_ = l.socket.Close()
	})
	for frame, err := l.read(); err == nil; frame, err = l.read() {
		if len(frame) > 0 {
			receive(frame)
		}
	}
	close(ended)
	_ = l.socket.Close()
	writer.Wait()
}

func (l *link) read() ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(l.secure, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameBytes {
		return nil, errors.New("the frame is too large")
	}
	l.buffer = slices.Grow(l.buffer[:0], size)[:size]
	_, err := io.ReadFull(l.secure, l.buffer)
	return l.buffer, err
}

func (l *link) keepWriting(ended <-chan struct{}) {
	idle := time.NewTicker(idleAfter)
	defer idle.Stop()
	var buffer []byte
	for {
		select {
		case <-ended:
			return
		case <-idle.C:
			buffer = append(buffer, 0, 0, 0, 0)
		case <-l.queued:
		}
		l.mu.Lock()
		queue := l.queue
		l.queue, l.bytes = nil, 0
		l.mu.Unlock()
		for len(queue)+len(buffer) > 0 {
			for ; len(queue) > 0 && len(buffer) < bufferBytes; queue = queue[1:] {
				buffer = appendFrame(buffer, queue[0].Append)
			}
			if l.socket.together(func() error { _, err := l.secure.Write(buffer); return err }) != nil {
				return
			}
			buffer = buffer[:0]
		}
	}
}

func appendFrame(buffer []byte, appendBody func([]byte) []byte) []byte {
	at := len(buffer)
	buffer = appendBody(append(buffer, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(buffer[at:], uint32(len(buffer)-at-4))
	return buffer
}
