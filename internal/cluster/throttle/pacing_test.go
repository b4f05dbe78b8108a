package throttle_test

import (
	"bytes"
	"context"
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
