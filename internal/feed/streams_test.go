package feed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

// The writer sets each batch only once the quick reader has the last, so the test would hang if the stalled one held anybody up.
func TestAStalledReaderSlowsNobodyAndSkipsToTheNewest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	batches, m := newLatest[batch](), newMetrics().meter("")
	var server sync.WaitGroup
	server.Go(func() { serveStreams(ctx, listener, anybody, batches, m) })
	defer server.Wait()
	defer stop()
	connect := func() func() int {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		lines := bufio.NewReader(conn)
		return func() (batch int) {
			line, err := lines.ReadBytes('\n')
			if _, wrong := fmt.Sscan(string(line[:min(8, len(line))]), &batch); err != nil || wrong != nil {
				t.Fatal(err, wrong)
			}
			return batch
		}
	}
	stalled, quick := connect(), connect()
	for testutil.ToFloat64(m.readers) < 2 {
		time.Sleep(time.Millisecond)
	}
	const last = 20
	for i := 1; i <= last; i++ {
		batches.set(batch{bytes: fmt.Appendf(nil, "%d%s\n", i, bytes.Repeat([]byte{' '}, 512<<10))})
		if got := quick(); got != i {
			t.Fatalf("the quick reader got batch %d for %d", got, i)
		}
	}
	for behind := 0; stalled() != last; behind++ {
		if behind == 2 {
			t.Fatal("the stalled reader is sent old batches")
		}
	}
}
