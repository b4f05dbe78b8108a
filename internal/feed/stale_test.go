package feed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
)

// A gateway from TCP to a plotter's serial port, at NMEA's 38,400 baud, takes 3,840 bytes a second. A hundred vessels make 5,000.
// docs/feeds.md promises that it "skips to the newest second", and that nothing over 5 s old is sent as live.
// Here a second passes each time that the reader has had its share. The reader's own buffer is as small as Linux allows,
// so what is old has waited in the feed.
func TestAReaderThatIsALittleSlowIsSentNothingStale(t *testing.T) {
	known.Bug(t, "E-13")
	const batchBytes, readBytes, seconds = 5000, 3840, 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	batches := newLatest[[]byte]()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() { serveStreams(ctx, listener, batches, newMetrics().meter("")) })
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400) // as on Ethernet
		})
	}}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	lines, oldest := bufio.NewReaderSize(conn, 64), 0
	batchOf := func(second int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%49d\n", second), batchBytes/50) }
	for try := 0; lines.Buffered() == 0; try++ { // until the feed has noticed its reader
		if try == 60 {
			t.Fatal("the reader is sent nothing")
		}
		batches.set(batchOf(0))
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = lines.Peek(1)
	}
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	for newest := 1; newest <= seconds; newest++ {
		batches.set(batchOf(newest))
		time.Sleep(20 * time.Millisecond)
		var of int
		for range readBytes / 50 {
			if _, err := fmt.Fscanln(lines, &of); err != nil {
				return // to drop the reader is fair too
			}
		}
		oldest = max(oldest, newest-of)
	}
	if oldest > staleAfterMs/1000+2 { // two more may be in the reader's own buffer
		t.Errorf("the reader is never dropped, and is sent positions that are %d s old", oldest)
	}
}

// "A region's tracks stop once its picture is 5 s old by the feed's clock."
func TestTheMapLayerServesNoPictureThatIsOverFiveSecondsOld(t *testing.T) {
	known.Bug(t, "E-13")
	synctest.Test(t, func(t *testing.T) {
		pictures, scenes := make(chan *api.Picture), newLatest[*scene]()
		go newStage([]string{"r01"}, nil).run(t.Context(), pictures, nil, scenes.set)
		layer, last := &mapLayer{scenes: scenes, meter: newMetrics().meter("")}, time.Now()
		time.Sleep(400 * time.Millisecond) // a usual delay
		pictures <- &api.Picture{Region: "r01", TimeMs: last.UnixMilli(), Tracks: []api.Track{{ID: "A"}}}
		var oldest time.Duration
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			answer := httptest.NewRecorder()
			if layer.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil)); answer.Code == http.StatusOK {
				oldest = time.Since(last)
			}
		}
		if oldest > staleAfterMs*time.Millisecond {
			t.Errorf("a picture that was %v old was served as current", oldest)
		}
	})
}
