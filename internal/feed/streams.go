package feed

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const (
	mostReaders = 256
	// A reader that cannot take one second's tracks in this time would only ever draw the past, and is dropped.
	writeTimeout = 10 * time.Second
	// What waits in the kernel cannot be skipped, and it would hold megabytes if it were left to choose.
	sendBufferBytes = 64 << 10
)

// serveStreams sends the newest batch to each reader that connects, until its context ends.
func serveStreams(ctx context.Context, listener net.Listener, batches *latest[[]byte], m meter) {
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
				stream(ctx, conn.(*net.TCPConn), batches, m)
				<-places
			})
		default:
			m.failures.Inc()
			conn.Close()
		}
	}
}

func stream(ctx context.Context, conn *net.TCPConn, batches *latest[[]byte], m meter) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	coming := batches.follow(ctx)
	m.readers.Inc()
	defer m.readers.Dec()
	_ = conn.SetWriteBuffer(sendBufferBytes) // if the connection is broken, the write says so
	// Plotters and TAK clients send their own positions, and would stall if nobody took them.
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	for batch := range coming {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		written, err := conn.Write(batch)
		if m.bytes.Add(float64(written)); err != nil {
			return
		}
	}
}
