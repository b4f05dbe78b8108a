package client_test

import (
	"context"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
)

// delay copies a stream, each piece as late as the link then is.
func delay(to, from net.Conn, oneWay *atomic.Int64) {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	pieces := make(chan piece, 1000)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes)
		}
	}()
	defer close(pieces)
	for {
		bytes := make([]byte, 16<<10)
		n, err := from.Read(bytes)
		if pieces <- (piece{bytes[:n], time.Now().Add(time.Duration(oneWay.Load()))}); err != nil {
			return
		}
	}
}

// behind starts two nodes behind a link that only delays.
func behind(t *testing.T, secure bool, oneWay *atomic.Int64, node http.HandlerFunc) client.Config {
	config := client.Config{Token: "secret", OnFailure: func(err error) { t.Errorf("an attempt was given up: %v", err) }}
	for range 2 {
		server := httptest.NewUnstartedServer(node)
		if server.EnableHTTP2 = secure; secure {
			server.StartTLS()
			config.CAFile = filepath.Join(t.TempDir(), "ca.pem")
			if err := os.WriteFile(config.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
				t.Fatal(err)
			}
		} else {
			server.Start()
		}
		link, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { link.Close(); server.Close() })
		address := server.Listener.Addr().String()
		go func() {
			for near, err := link.Accept(); err == nil; near, err = link.Accept() {
				if far, err := net.Dial("tcp", address); err == nil {
					go delay(far, near, oneWay)
					go delay(near, far, oneWay)
				}
			}
		}()
		config.URLs = append(config.URLs, strings.Replace(server.URL, address, link.Addr().String(), 1))
	}
	return config
}

func TestNoScanIsAbandonedOnALongLink(t *testing.T) {
	t.Parallel()
	var links sync.WaitGroup
	defer links.Wait()
	for _, link := range []struct{ secure, quickAtFirst bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		var oneWay atomic.Int64
		c, err := client.New(behind(t, link.secure, &oneWay, accepting))
		if err != nil {
			t.Fatal(err)
		}
		post := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := c.PostUntil(ctx, scan, time.Now()); err != nil {
				t.Errorf("%+v: %v", link, err)
			}
		}
		links.Go(func() {
			if link.quickAtFirst {
				post()
			}
			oneWay.Store(int64(2 * time.Second))
			for range 5 {
				links.Go(post)
				time.Sleep(500 * time.Millisecond)
			}
		})
	}
}

func TestAnUploadThatAdvancesIsNotAbandonedThoughOtherNodesAnswer(t *testing.T) {
	t.Parallel()
	large := &api.Scan{Site: "a", Tracks: []api.Report{{Label: strings.Repeat("7", 6<<20)}}}
	c, err := client.New(behind(t, true, new(atomic.Int64), func(w http.ResponseWriter, r *http.Request) {
		for pieces := 0; pieces < 200 && r.Method == http.MethodPost; pieces++ {
			_, _ = io.CopyN(io.Discard, r.Body, 16<<10)
			time.Sleep(20 * time.Millisecond)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: 1}}).WriteBinary(w)
	}))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.PostUntil(t.Context(), large, time.Now()); err != nil {
		t.Error(err)
	}
}
