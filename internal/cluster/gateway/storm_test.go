package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
)

// toItsEnd counts the bodies that are read whole.
type toItsEnd struct {
	*bytes.Reader
	ended *atomic.Int64
}

func (b toItsEnd) Read(p []byte) (n int, err error) {
	if n, err = b.Reader.Read(p); n > 0 && b.Len() == 0 {
		b.ended.Add(1)
	}
	return n, err
}

func TestABacklogWaitsUnreadAndHoldsUpNoFreshScan(t *testing.T) {
	for name, pack := range map[string]func(*api.Scan) ([]byte, http.Header){
		"JSON": func(s *api.Scan) ([]byte, http.Header) { return s.AppendJSON(nil), http.Header{} },
		"gzip": func(s *api.Scan) ([]byte, http.Header) {
			return gzipped(s.AppendJSON(nil)), http.Header{"Content-Encoding": {"gzip"}}
		},
		"binary": func(s *api.Scan) ([]byte, http.Header) {
			body, _ := s.AppendBinary(nil)
			return body, http.Header{"Content-Type": {protobuf}}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			stuck, scan := make(chan struct{}), crowd("west", 500)
			g := New(&memoryLogs{running: true, before: func(s *api.Scan) error {
				if s.TimeMs < time.Now().UnixMilli() {
					<-stuck
				}
				return nil
			}}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
			var read, answered atomic.Int64
			post := func(body []byte, header http.Header) {
				request, answer := httptest.NewRequest(http.MethodPost, "/v1/scans", io.Reader(toItsEnd{bytes.NewReader(body), &read})), httptest.NewRecorder()
				request.Header = header
				if g.Post(answer, request, "west"); answer.Code == http.StatusOK {
					answered.Add(1)
				}
			}
			const backlog = 100
			for age := range int64(backlog) {
				scan.TimeMs = time.Now().UnixMilli() - 30_000 - 1000*age
				go post(pack(scan))
			}
			if synctest.Wait(); read.Load() > int64(g.limits.ScansAtOnce) {
				t.Errorf("%s: %d bodies of a backlog were read while the log took none", name, read.Load())
			}
			scan.TimeMs = time.Now().UnixMilli()
			if post(pack(scan)); answered.Load() != 1 {
				t.Errorf("%s: a fresh scan got no verdicts", name)
			}
			close(stuck)
			if synctest.Wait(); answered.Load() != 1+backlog {
				t.Errorf("%s: once the log took them, %d scans had verdicts", name, answered.Load())
			}
		})
	}
}

func TestWhileNoVerdictsComeAStormIsHardlyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offered atomic.Int64
		logs := &memoryLogs{running: true, before: func(*api.Scan) error { offered.Add(1); return errors.New("no majority") }}
		g := New(logs, sound.Coast.Bounds, oneForMany, prometheus.NewRegistry())
		if stream(t, g, 100, 12); offered.Load() > 600 {
			t.Errorf("%d scans of 1,200 were read for a log that took none", offered.Load())
		}
	})
}

func TestOneSiteMakesNoStormButManyDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(&memoryLogs{running: true, before: func(*api.Scan) error { return errors.New("no majority") }}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
		repeat := func(sites int) {
			var refusals sync.WaitGroup
			for range 2000 {
				time.Sleep(10 * time.Millisecond)
				for site := range sites {
					request := httptest.NewRequest(http.MethodPost, "/v1/scans", nil)
					refusals.Go(func() { g.brake(httptest.NewRecorder(), request, g.site(string(rune('a'+site))), false, time.Now()) })
				}
			}
			refusals.Wait()
		}
		const sitesHost = "192.0.2.1" // as httptest has it
		if repeat(1); g.InStorm() || g.HandshakeCost(sitesHost) != 0 {
			t.Error("one site has made a storm")
		}
		if repeat(10); !g.InStorm() || g.HandshakeCost(sitesHost) == 0 || g.HandshakeCost("192.0.2.2") != 0 {
			t.Errorf("with ten sites the storm is %v. Their handshakes cost %d, and another host's %d", g.InStorm(), g.HandshakeCost(sitesHost), g.HandshakeCost("192.0.2.2"))
		}
	})
}
