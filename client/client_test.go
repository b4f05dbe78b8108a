package client_test

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
)

const patience = 500 * time.Millisecond

var scan = &api.Scan{Site: "a", TimeMs: 1000, Tracks: []api.Report{{Label: "7"}}}

// connect returns a client of nodes that behave as given.
func connect(t *testing.T, asJSON bool, nodes ...http.HandlerFunc) *client.Client {
	t.Helper()
	config := client.Config{Token: "secret", JSON: asJSON, Patience: patience}
	for _, node := range nodes {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func status(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
}

func frozen(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func crashed(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func accepting(w http.ResponseWriter, r *http.Request) {
	var got api.Scan
	ack := api.Acknowledgement{Counts: api.Counts{Accepted: 1}}
	read, answer := got.UnmarshalJSON, ack.AppendJSON(nil)
	if r.Header.Get("Content-Type") == "application/x-protobuf" {
		read = got.UnmarshalBinary
		answer, _ = ack.AppendBinary(nil)
	}
	if body, _ := io.ReadAll(r.Body); read(body) != nil || got.Site != scan.Site || r.Header.Get("Authorization") != "Bearer secret" {
		w.WriteHeader(http.StatusBadRequest)
	}
	_, _ = w.Write(answer)
}

func TestPostFindsTheNodeThatWorks(t *testing.T) {
	for _, asJSON := range []bool{false, true} {
		c := connect(t, asJSON, crashed, frozen, status(http.StatusServiceUnavailable), status(http.StatusTooManyRequests), accepting)
		if ack, err := c.Post(t.Context(), scan); err != nil || ack.Counts.Accepted != 1 {
			t.Errorf("got %+v, %v", ack, err)
		}
	}
}

func TestASlowClusterIsWaitedFor(t *testing.T) {
	slow := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(patience * 3 / 2)
		accepting(w, r)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := connect(t, false, slow, slow).Post(ctx, scan); err != nil {
		t.Error(err)
	}
}

func TestARefusalIsNotTriedAgain(t *testing.T) {
	_, err := connect(t, false, status(http.StatusBadRequest), accepting).Post(t.Context(), scan)
	if refusal, ok := errors.AsType[*client.StatusError](err); !ok || refusal.Status != http.StatusBadRequest {
		t.Errorf("got %v", err)
	}
}

func TestAProxyThatRefusesEveryScanIsLeft(t *testing.T) {
	for _, code := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusMisdirectedRequest} {
		c := connect(t, false, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", code) }, accepting)
		_, _ = c.Post(t.Context(), scan)
		if _, err := c.Post(t.Context(), scan); err != nil {
			t.Errorf("after a proxy's %d, the next scan got %v", code, err)
		}
	}
}

func TestOneNodesRefusalIsNotTheClusters(t *testing.T) {
	for _, code := range []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusOK} {
		if _, err := connect(t, false, status(code), status(code), accepting).Post(t.Context(), scan); err != nil {
			t.Errorf("after two nodes had answered %d with no verdicts: %v", code, err)
		}
	}
}

func TestATokenThatTheNodesDenyEndsInAnErrorEvenIfOneIsDown(t *testing.T) {
	denying := status(http.StatusUnauthorized)
	for _, third := range []http.HandlerFunc{denying, crashed} {
		c := connect(t, false, denying, denying, third)
		var posts sync.WaitGroup
		for range 6 { // which move each other on
			posts.Go(func() {
				_, err := c.Post(t.Context(), scan)
				if refusal, ok := errors.AsType[*client.StatusError](err); !ok || refusal.Status != http.StatusUnauthorized {
					t.Errorf("got %v", err)
				}
			})
		}
		posts.Wait()
	}
}

func TestARefusalSaysWhyInWords(t *testing.T) {
	ack := api.Acknowledgement{Error: "it is not your site"}
	binary, _ := ack.AppendBinary(nil)
	for _, body := range [][]byte{binary, ack.AppendJSON(nil), []byte(`{"error":"it is not your site"}`)} {
		if got := (&client.StatusError{Status: http.StatusForbidden, Body: body}).Error(); got != "403 Forbidden: it is not your site" {
			t.Errorf("got %s", got)
		}
	}
}

func TestAnAddressThatIsNoURLIsRefusedAtOnce(t *testing.T) {
	if _, err := client.New(client.Config{URLs: []string{"n1.example:8401"}}); err == nil {
		t.Error("it was taken")
	}
}

func TestPostGivesUpWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := connect(t, false, status(http.StatusServiceUnavailable)).Post(ctx, scan); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

// streaming is a node that sends two versions after the one that a request names, and most of a
// third, and then freezes.
func streaming(position func(*http.Request) string, form func(version int64) []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var held int64
		_, _ = fmt.Sscanf(position(r), "r01:%d", &held)
		stream := slices.Concat(form(held+1), form(held+2), form(held+3))
		_, _ = w.Write(stream[:len(stream)-1])
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}
}

func checkResumes(t *testing.T, follow func(context.Context, func(compact.Header)) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var versions []int64
	err := follow(ctx, func(h compact.Header) {
		if versions = append(versions, h.Version); len(versions) == 4 {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) || !slices.Equal(versions, []int64{1, 2, 3, 4}) {
		t.Errorf("got versions %v, %v", versions, err)
	}
}

func TestWatchResumesOnAnotherNode(t *testing.T) {
	node := streaming(func(r *http.Request) string { return r.Header.Get("Last-Event-ID") }, func(version int64) []byte {
		picture := api.Picture{Region: "r01", Version: version, Tracks: make([]api.Track, 1000)}
		return fmt.Appendf(nil, ": comment\nid: r01:%d\ndata: %s\n\n", version, picture.AppendJSON(nil))
	})
	checkResumes(t, func(ctx context.Context, receive func(compact.Header)) error {
		return connect(t, false, node, node).Watch(ctx, client.Selection{}, false, func(e client.Event) {
			if picture, err := e.Picture(); err != nil || len(picture.Tracks) != 1000 {
				t.Errorf("read %d tracks: %v", len(picture.Tracks), err)
			}
			receive(e.Header)
		})
	})
}

func TestViewResumesOnAnotherNode(t *testing.T) {
	node := streaming(func(r *http.Request) string { return r.FormValue("after") }, func(version int64) []byte {
		return compact.AppendHeader(nil, compact.Header{Region: "r01", Version: version}, 0)
	})
	checkResumes(t, func(ctx context.Context, receive func(compact.Header)) error {
		return connect(t, false, node, node).View(ctx, client.Selection{}, func(h compact.Header, _ []byte) { receive(h) })
	})
}

func TestReportsAreNeverHalfAnAnswer(t *testing.T) {
	whole := func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, `{"site":"a","time_ms":1,"label":"7","lat":50,"logged_ms":2,"verdict":"late"}`)
	}
	half := func(w http.ResponseWriter, r *http.Request) {
		whole(w, r)
		w.(http.Flusher).Flush()
		crashed(w, r)
	}
	reports, err := connect(t, false, half, whole).Reports(t.Context(), "r01", 0, 2)
	if err != nil || len(reports) != 1 || reports[0].Lat != 50 || reports[0].Verdict != api.Late {
		t.Errorf("got %+v, %v", reports, err)
	}
}

func TestOnlyTheClustersAuthorityIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(accepting))
	defer server.Close()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "ca.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for caFile, trusted := range map[string]bool{`"ca.pem"`: true, `null`: false} {
		path := filepath.Join(dir, "cluster.json")
		text := fmt.Appendf(nil, `{"nodes":[{"url":%q}],"ca_file":%s,"site_tokens":{"a":"secret"}}`, server.URL, caFile)
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		cluster, err := client.ReadCluster(path)
		if err != nil {
			t.Fatal(err)
		}
		c, err := client.New(cluster.Config(cluster.SiteTokens["a"]))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Post(t.Context(), scan); (err == nil) != trusted {
			t.Errorf("ca_file %s: got %v", caFile, err)
		}
	}
}

func TestADeadNodeIsLeftBeforePatienceRunsOut(t *testing.T) {
	t.Parallel()
	const long = 9 * time.Second
	dead, alive := httptest.NewServer(http.HandlerFunc(frozen)), httptest.NewServer(http.HandlerFunc(accepting))
	defer dead.Close()
	defer alive.Close()
	c, err := client.New(client.Config{URLs: []string{dead.URL, alive.URL}, Token: "secret", Patience: long})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), long-time.Second/2)
	defer cancel()
	if _, err := c.Post(ctx, scan); err != nil {
		t.Error(err)
	}
}

// HTTPS brings HTTP/2, which reports a request that was given up on in another way.
func TestADeadNodeIsLeftEarlyOverHTTPS(t *testing.T) {
	t.Parallel()
	const long = 9 * time.Second
	config := client.Config{Patience: long, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	for _, node := range []http.HandlerFunc{frozen, status(http.StatusTeapot)} {
		server := httptest.NewUnstartedServer(node)
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		config.URLs = append(config.URLs, server.URL)
		if err := os.WriteFile(config.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), long-time.Second/2)
	defer cancel()
	if _, err := c.Regions(ctx); ctx.Err() != nil {
		t.Errorf("it never came to the other node: %v", err)
	}
}

func TestRefusedScansAreSentAgainOneAtATime(t *testing.T) {
	const scans = 8
	var asked, repeating atomic.Int64
	var first sync.WaitGroup
	first.Add(scans)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= scans {
			first.Done()
			first.Wait()
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		defer repeating.Add(-1)
		if repeating.Add(1) > 1 {
			t.Error("two scans were sent again at once")
		}
		time.Sleep(20 * time.Millisecond)
		accepting(w, r)
	}))
	defer node.Close()
	c, err := client.New(client.Config{URLs: []string{node.URL}, Token: "secret", Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	var posts sync.WaitGroup
	for range scans {
		posts.Go(func() {
			if _, err := c.Post(t.Context(), scan); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
}

func TestAStreamIsLeftWhenOneRegionIsOverdueAndItsNodeIsDead(t *testing.T) {
	t.Parallel()
	const long = 6 * time.Second
	// It sends one region, and the other much later. So the stream itself is never silent for long enough.
	dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, region := range []string{"r01", "r02"} {
			if r.URL.Path != "/healthz" {
				_, _ = w.Write(compact.AppendHeader(nil, compact.Header{Region: region, Version: 1}, 0))
				w.(http.Flusher).Flush()
				time.Sleep(long * 7 / 10)
			}
		}
		<-r.Context().Done()
	}))
	alive := httptest.NewServer(status(http.StatusTeapot))
	defer dying.Close()
	defer alive.Close()
	c, err := client.New(client.Config{URLs: []string{dying.URL, alive.URL}, Patience: long})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), long*16/10)
	defer cancel()
	if err := c.View(ctx, client.Selection{}, func(compact.Header, []byte) {}); ctx.Err() != nil {
		t.Errorf("it never came to the other node: %v", err)
	}
}

func TestAReaderOfRevisionsLeavesADeadNodeBeforeAPictureIsOverdue(t *testing.T) {
	t.Parallel()
	const long = 8 * time.Second
	dead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			w.(http.Flusher).Flush()
		}
		<-r.Context().Done()
	}))
	alive := httptest.NewServer(status(http.StatusTeapot))
	defer dead.Close()
	defer alive.Close()
	c, err := client.New(client.Config{URLs: []string{dead.URL, alive.URL}, Patience: long})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), long*9/10)
	defer cancel()
	if err := c.Watch(ctx, client.Selection{}, true, func(client.Event) {}); ctx.Err() != nil {
		t.Errorf("it never came to the other node: %v", err)
	}
}

func TestAFailedNodesClientsGoToBothOthers(t *testing.T) {
	var taken [2]atomic.Int64
	var urls []string
	counting := func(i int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) { taken[i].Add(1); accepting(w, r) }
	}
	for _, node := range []http.HandlerFunc{crashed, counting(0), counting(1)} {
		server := httptest.NewServer(node)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	for _, first := range []int{0, 3} {
		c, _ := client.New(client.Config{URLs: urls, Token: "secret", First: first})
		_, _ = c.Post(t.Context(), scan)
	}
	if taken[0].Load() != 1 || taken[1].Load() != 1 {
		t.Errorf("the others got %d and %d", taken[0].Load(), taken[1].Load())
	}
}

func TestAStreamThatSaysItIsLateIsKept(t *testing.T) {
	var opened atomic.Int64
	node := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/view" {
			return
		}
		opened.Add(1)
		for began := time.Now(); time.Since(began) < 3*patience; time.Sleep(patience / 50) {
			if strings.Contains(r.Header.Get("Accept"), api.LateNoticeType) {
				_, _ = w.Write(make([]byte, 4))
			}
			w.(http.Flusher).Flush()
		}
		_, _ = w.Write(compact.AppendHeader(nil, compact.Header{Region: "r01", Version: 7}, 0))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var got []int64
	_ = connect(t, false, node, node).View(ctx, client.Selection{}, func(h compact.Header, _ []byte) {
		got = append(got, h.Version)
		stop()
	})
	if !slices.Equal(got, []int64{7}) || opened.Load() != 1 {
		t.Errorf("it got versions %v, from %d streams", got, opened.Load())
	}
}
