package feed

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mostReaders = 256
	// A reader that cannot take one second's tracks in this time would be sent stale ones, and is dropped.
	writeTimeout = 4 * time.Second
	// The kernel would hold megabytes for each reader if it were left to choose.
	sendBufferBytes = 64 << 10
)

// A greeting lets a reader in, or fails. It returns what then listens to the reader, until its connection ends.
type greeting func(reader net.Conn) (listen func(), err error)

// anybody is for formats without a login. Plotters and TAK clients send their own positions, and would stall if nobody took them.
func anybody(reader net.Conn) (func(), error) {
	return func() { _, _ = io.Copy(io.Discard, reader) }, nil
}

// serveStreams sends the newest batch to each reader that connects, until its context ends.
func serveStreams(ctx context.Context, listener net.Listener, greet greeting, batches *latest[batch], m meter) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var readers sync.WaitGroup
	defer readers.Wait()
	places := make(chan struct{}, mostReaders)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(100 * time.Millisecond) // out of files, which may pass
			continue
		}
		select {
		case places <- struct{}{}:
			readers.Go(func() {
				stream(ctx, conn, greet, batches, m)
				<-places
			})
		default:
			m.failures.Inc()
			conn.Close()
		}
	}
}

// admit returns the socket beneath a reader's connection, once the reader has shown any certificate that is asked of it.
func admit(ctx context.Context, reader net.Conn) (*net.TCPConn, error) {
	secured, isTLS := reader.(*tls.Conn)
	if !isTLS {
		return reader.(*net.TCPConn), nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return secured.NetConn().(*net.TCPConn), secured.HandshakeContext(ctx)
}

func stream(ctx context.Context, reader net.Conn, greet greeting, batches *latest[batch], m meter) {
	conn, err := admit(ctx, reader)
	if err != nil {
		m.failures.Inc()
		conn.Close()
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	listen, err := greet(reader)
	if err != nil {
		m.failures.Inc()
		return
	}
	coming := batches.follow(ctx)
	m.readers.Inc()
	defer m.readers.Dec()
	_ = conn.SetWriteBuffer(sendBufferBytes) // if the connection is broken, the write says so
	go listen()
	// A reader tells of room in its buffer only when it is asked.
	_ = conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 30})
	room := readersRoom{offeredBytes: func() int { return offeredBytes(conn) }}
	turn := 0
	for newest := range coming {
		bytes := newest.after(turn)
		turn = newest.turn
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		written, err := reader.Write(bytes)
		if m.bytes.Add(float64(written)); err != nil || awaitSent(conn) != nil || !room.awaitRead(ctx, len(bytes)) {
			return
		}
	}
}

// awaitSent waits until all that was written has left the kernel, or the write's deadline has passed.
// Only then is the next batch chosen, so that none grows old behind another.
func awaitSent(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Write(func(fd uintptr) (done bool) {
		// With this, a socket is ready for writing only when it holds nothing unsent.
		if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1) != nil {
			return true
		}
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
}
