package gateway

import (
	"bytes"
	"context"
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
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/throttle"
)

// A site repeats its backlog on a timer, at a node that has all the backlog that it can take.
func TestAParkedSiteCostsNothingAndHasItsTurnLater(t *testing.T) {
	const backlog = 100
	var full atomic.Bool
	var received, attempts atomic.Int64
	g := New(&memoryLogs{running: true, before: func(*api.Scan) error {
		if full.Load() {
			return errors.New("the node is busy")
		}
		return nil
	}}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	home, _ := g.logs.Home("west")
	g.backlogOf(home).scans.Add(mostBacklog)
	full.Store(true)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		received.Add(1)
		g.storm.note()
		g.Post(w, r, "west")
	}))
	web.EnableHTTP2 = true
	throttle.Install(web.Config)
	web.StartTLS()
	defer web.Close()

	var site sync.WaitGroup
	for age := range int64(backlog) {
		scan := crowd("west", 5)
		scan.TimeMs = time.Now().UnixMilli() - 30_000 - 1000*age
		site.Go(func() {
			for patience := 200 * time.Millisecond; !postWithin(t, web, scan, patience); attempts.Add(1) {
				if !full.Load() {
					patience = time.Minute
				}
			}
		})
	}
	// A busy machine may take some rounds to park it.
	for quiet, until := false, time.Now().Add(2*time.Minute); !quiet && !t.Failed(); {
		before := received.Load()
		for enough := attempts.Load() + 5*backlog; attempts.Load() < enough; {
			time.Sleep(10 * time.Millisecond)
		}
		if quiet = received.Load() == before; !quiet && time.Now().After(until) {
			t.Error("the site's repeats keep coming")
		}
	}
	if !g.InStorm() {
		t.Error("the storm has ended while a site is parked")
	}
	full.Store(false)
	g.backlogOf(home).scans.Add(-mostBacklog)
	site.Wait()
}

func postWithin(t *testing.T, web *httptest.Server, scan *api.Scan, patience time.Duration) (answered bool) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, web.URL, bytes.NewReader(scan.AppendJSON(nil)))
	answer, err := web.Client().Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	_, err = io.Copy(io.Discard, answer.Body)
	return err == nil && answer.StatusCode == http.StatusOK
}

// The burst is what a site sends when its link has been down for 35 s.
func TestABurstOfLateScansDoesNotWaitForLateStepsButAFloodDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := freshGateway()
		g.Cores = deadline.NewQueue(2)
		sendLate := func(scans int) time.Duration {
			began, scan := time.Now(), crowd("west", 500)
			scan.TimeMs -= 30_000
			for range scans {
				_ = g.Cores.Spread(t.Context(), deadline.In(-time.Second), func() {})
				send(t, g, "west", scan.AppendJSON(nil))
			}
			return time.Since(began)
		}
		if took := sendLate(25); took >= time.Second {
			t.Errorf("a burst took %v", took)
		}
		if took := sendLate(100); took < 10*time.Second {
			t.Errorf("a flood took only %v", took)
		}
	})
}
