package throttle_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/cluster/throttle"
)

// servePaced returns a server for one connection, and the most that it has been charged.
func servePaced(t *testing.T, handler http.HandlerFunc) (_ *httptest.Server, most *atomic.Int64) {
	web, most := httptest.NewUnstartedServer(handler), new(atomic.Int64)
	web.EnableHTTP2 = true
	throttle.InstallPaced(web.Config, func(_ net.Conn, bytes int) { most.Store(max(most.Load(), int64(bytes))) })
	web.StartTLS()
	t.Cleanup(web.Close)
	return web, most
}

// A client that reads in small pieces gives each back to the server's windows, and so sends more frames than it gets.
func TestAReaderOfALongStreamIsChargedNoMoreAsItGoesOn(t *testing.T) {
	web, most := servePaced(t, func(w http.ResponseWriter, r *http.Request) {
		throttle.Charged(r)
		_, _ = w.Write(make([]byte, 64<<20))
	})
	answer, err := web.Client().Get(web.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	for piece := make([]byte, 4<<10); err == nil; {
		_, err = answer.Body.Read(piece)
	}
	if !errors.Is(err, io.EOF) || most.Load() > 512<<10 {
		t.Errorf("the stream ended with %v, and was charged up to %d bytes", err, most.Load())
	}
}

// If a head could pass for the trailers of an old request, nothing would wait for it or charge it.
func TestNoStreamsNumberLetsAHeadPassUncharged(t *testing.T) {
	const (
		prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		lastRequest        = "\x00\x00\x03\x01\x05\x00\x00\x00\x05\x82\x87\x84"
	)
	for name, frames := range map[string]string{
		// The server ignores that bit, and answers the second request itself.
		"a number with its first bit set": "\x00\x00\x03\x01\x05\x80\x00\x00\x01\x82\x87\x84" + "\x00\x00\x09\x01\x05\x00\x00\x00\x03\x82\x87\x84\x00\x02te\x01x",
		"a number that is used again":     "\x00\x00\x03\x01\x04\x00\x00\x00\x01\x83\x87\x84" + "\x00\x00\x05\x01\x05\x00\x00\x00\x01\x00\x01a\x01x",
	} {
		web, most := servePaced(t, func(_ http.ResponseWriter, r *http.Request) {
			throttle.Charged(r)
			_, _ = io.Copy(io.Discard, r.Body)
		})
		config := web.Client().Transport.(*http.Transport).TLSClientConfig
		config.NextProtos = []string{"h2"}
		conn, err := tls.Dial("tcp", web.Listener.Addr().String(), config)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, prefaceAndSettings+frames+lastRequest)
		for header := make([]byte, 9); header[8] != 5 && err == nil; {
			if _, err = io.ReadFull(conn, header); err == nil {
				_, err = io.CopyN(io.Discard, conn, int64(header[1])<<8|int64(header[2]))
			}
		}
		if conn.Close(); err != nil || most.Load() < 256<<10 {
			t.Errorf("%s: the connection was charged %d bytes: %v", name, most.Load(), err)
		}
	}
}

// A site under overload gives many requests up. That must neither cost it its connection, nor leave it charged.
func TestAPacedConnectionOutlastsRequestsThatNoHandlerFinishes(t *testing.T) {
	var charged, most, connections atomic.Int64
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if throttle.Charged(r); r.URL.Path == "/echo" {
			echo(w, r)
		}
	}))
	web.EnableHTTP2, web.Config.ConnState = true, func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	throttle.InstallPaced(web.Config, func(_ net.Conn, bytes int) {
		charged.Store(int64(bytes))
		most.Store(max(most.Load(), int64(bytes)))
	})
	web.StartTLS()
	defer web.Close()
	post := func(within time.Duration, path, codings string) (status int) {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, web.URL+path, bytes.NewReader(make([]byte, 100<<10)))
		request.Header.Set("Te", codings)
		answer, err := web.Client().Do(request)
		if err != nil {
			return 0
		}
		defer answer.Body.Close()
		_, _ = io.Copy(io.Discard, answer.Body)
		return answer.StatusCode
	}
	if status := post(time.Minute, "/echo", "gzip"); status != http.StatusBadRequest || most.Load() < 256<<10 {
		t.Errorf("a request that the server answers itself got %d, and was charged %d bytes", status, most.Load())
	}
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for i := range 100 {
				post(time.Duration(i)*20*time.Microsecond, "/echo", "")
				post(time.Minute, "/unread", "")
			}
		})
	}
	senders.Wait()
	if status := post(time.Minute, "/echo", ""); status != http.StatusOK || connections.Load() != 1 || charged.Load() > 32<<10 {
		t.Errorf("the last request got %d, on connection %d, which is still charged %d bytes", status, connections.Load(), charged.Load())
	}
}
