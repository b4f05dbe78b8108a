package feed

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

// A serial bridge's usual buffer holds over twenty of these batches, and it would pass each on as if it were new.
func TestBatchesDoNotPileUpInAReadersOwnBuffer(t *testing.T) { checkPile(t, 8) }

// A third would be over 5 s old by the time that such a bridge had passed it on.
func TestAtMostTwoBatchesWaitInAReadersOwnBuffer(t *testing.T) {
	checkPile(t, 2)
}

func checkPile(t *testing.T, most float64) {
	const batchBytes = 5000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	batches, m := newLatest[batch](), newMetrics().meter("")
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { serveStreams(t.Context(), listener, anybody, batches, m) })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	began := time.Now()
	for set := 0; set < 30 || testutil.ToFloat64(m.bytes) == 0; set++ {
		batches.set(batch{bytes: make([]byte, batchBytes)})
		time.Sleep(50 * time.Millisecond)
	}
	if sent, waits := testutil.ToFloat64(m.bytes)/batchBytes, 1+time.Since(began)/writeTimeout; sent > most*float64(waits) {
		t.Errorf("%v batches are sent to a reader that has taken none", sent)
	}
}
