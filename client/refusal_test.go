package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
)

// The binary form, cut where an entry ends, still decodes. The reports that it no longer lists would look saved.
func TestARefusalThatIsCutShortIsNoAnswer(t *testing.T) {
	sent := &api.Scan{Site: "a", TimeMs: 1000, Tracks: []api.Report{{Label: "7"}, {Label: "8"}}}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		firstHalf := api.Acknowledgement{Counts: api.Counts{Retry: 2}, Refused: []api.Refusal{{Label: "7", Verdict: api.Retry}}}
		body, _ := firstHalf.AppendBinary(nil)
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write(body)
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer node.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c, err := client.New(client.Config{
		URLs: []string{node.URL}, Token: "secret",
		OnUnanswered: func(*api.Scan) { stop() },
		OnRetry: func(_ *api.Scan, ack *api.Acknowledgement) {
			t.Errorf("was told of an answer that counts %d retries and lists %d", ack.Counts.Retry, len(ack.Refused))
			stop()
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	_, _ = c.Post(ctx, sent)
}

func TestOnlyANodesOwnAnswerAcknowledgesACall(t *testing.T) {
	for body, asJSON := range map[string]bool{"": false, "{}": true, "null": true, `{"status":"ok"}`: true} {
		var reached atomic.Bool
		c := connect(t, asJSON, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(body)) },
			func(w http.ResponseWriter, r *http.Request) { reached.Store(true); accepting(w, r) })
		if _, err := c.Post(t.Context(), &api.Scan{Site: "a", TimeMs: 1000, Calls: []api.Call{{Kind: api.DSCCall}}}); err != nil || !reached.Load() {
			t.Errorf("after a proxy's %q the call reached no node: %v", body, err)
		}
	}
}

func TestAProxysNotFoundEndsNoRead(t *testing.T) {
	node := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"regions":[{"id":"r01"}]}`)) }
	if regions, err := connect(t, false, http.NotFound, node).Regions(t.Context()); err != nil || len(regions) != 1 {
		t.Errorf("got %v, %v", regions, err)
	}
}

func TestACallWaitsNeitherOnTheConnectionNorForTheTurnOfAScan(t *testing.T) {
	var scans, calls atomic.Int64
	var scansLine atomic.Value
	held := make(chan struct{})
	config := behind(t, true, new(atomic.Int64), func(w http.ResponseWriter, r *http.Request) {
		switch isScan := r.ContentLength > 1000; {
		case isScan && scans.Add(1) == 1, !isScan && calls.Add(1) <= 2:
			w.WriteHeader(http.StatusServiceUnavailable)
		case isScan:
			scansLine.Store(r.RemoteAddr)
			close(held)
			frozen(w, r)
		case scansLine.Load() == r.RemoteAddr:
			w.WriteHeader(http.StatusConflict)
		default:
			accepting(w, r)
		}
	})
	config.OnFailure, config.Patience = nil, time.Hour
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() {
		_, _ = c.Post(ctx, &api.Scan{Site: "a", Tracks: []api.Report{{Label: strings.Repeat("7", 20_000)}}})
	}()
	<-held
	if _, err := c.Post(ctx, &api.Scan{Site: "a", TimeMs: 1000, Calls: []api.Call{{Kind: api.DSCCall}}}); err != nil {
		t.Error(err)
	}
}
