package load

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"time"

	"coastpic/api/compact"
	"coastpic/client"
)

// P-1006
func TestAConsoleChangesNodeOnceForEachBreakInItsStream(t *testing.T) {
	r := &run{fromMs: 11_000, untilMs: 15_000}
	c := newConsole(r, view{})
	c.fail(11_000) // it has had no node yet
	for version := range int64(2) {
		c.receive(compact.Header{Version: version + 1}, 0, 12_000)
		for range 100 {
			c.fail(13_000)
		}
	}
	if r.result.Reconnects != 2 {
		t.Errorf("two breaks count as %d changes", r.result.Reconnects)
	}
}

// P-1006
func TestOnlyTheOldestOfTheLateFinalsIsAskedForAndNoConsoleCountsThat(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var mutex sync.Mutex
	asked, questions := map[string]bool{}, 0
	late := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		asked[path.Base(request.URL.Path)] = true
		if questions++; questions == 4 {
			stop()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer late.Close()
	// The finals of three seconds have been cut, and the first is soon given up.
	fromMs := time.Now().Unix()*1000 - settleMs + 2000
	r := &run{Options: Options{Cluster: &client.Cluster{Nodes: []client.Node{{URL: late.URL}}, ConsoleToken: "token"}}, fromMs: fromMs, untilMs: fromMs + 60_000}
	connection, err := r.connectReader(0, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	r.fetchFinals(ctx, connection, client.Region{ID: "a"})
	r.tasks.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	// A second is given up before the next is asked for, however slow this machine is.
	if len(asked) > 1+r.result.Final.Missed || r.result.Reconnects != 0 || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("it asked for %v, missed %d, and counted %d changes of node", asked, r.result.Final.Missed, r.result.Reconnects)
	}
}
