package live_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"
)

// docs/promises.md: "A flooding site or a slow console delays only itself".
func TestAFloodingSiteDoesNotStopConsolesConnecting(t *testing.T) {
	floods(t)
	s := startSecured(t, 1, 0, "limits: {site: {reports_per_second: 100}}") // lowered, so that a small flood is over it
	const consoles = 20                                                     // of one operations centre, which has one address
	connect := func() (connected int) {
		var mu sync.Mutex
		var all sync.WaitGroup
		for range consoles {
			time.Sleep(100 * time.Millisecond)
			all.Go(func() {
				status, _ := s.askWith(s.clientFrom("127.0.2.1"), 0, http.MethodGet, "/v1/regions", s.ConsoleToken, "")
				mu.Lock()
				defer mu.Unlock()
				if status == http.StatusOK {
					connected++
				}
			})
		}
		all.Wait()
		return connected
	}
	if connected := connect(); connected < consoles {
		t.Fatalf("with no flood, %d of %d consoles connected", connected, consoles)
	}

	// The site sends scans faster than its limit and keeps opening connections, as a client with a backlog does.
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	body := string(scanAt("west", time.Now().UnixMilli()-60_000).AppendJSON(nil))
	kept := s.clientFrom("127.0.1.1")
	for range 240 {
		flooding.Go(func() {
			for ctx.Err() == nil {
				s.askWith(kept, 0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], body)
			}
		})
	}
	flooding.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(4 * time.Millisecond) {
			flooding.Go(func() {
				if conn, err := s.dialFrom("127.0.1.1", 0, "http/1.1"); err == nil {
					_ = conn.Close()
				}
			})
		}
	})
	time.Sleep(12 * time.Second)
	if connected := connect(); connected < consoles {
		t.Errorf("while one site flooded the node, %d of %d consoles could connect", connected, consoles)
	}
}
