package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowLines stands for connections that are open, to nodes that answer after some time.
type slowLines struct{ after *atomic.Int64 }

func (l slowLines) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(time.Duration(l.after.Load())):
		return &http.Response{StatusCode: http.StatusTeapot, Body: http.NoBody}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestNodesThatAreOnlySlowAreSparedNewConnectionsButDeadLinesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var after, calls atomic.Int64
		c, _ := New(Config{URLs: []string{"http://n1", "http://n2", "http://n3"}})
		c.transport.RegisterProtocol("http", slowLines{&after})
		c.spare.Proxy, c.spare.DialContext = nil, func(ctx context.Context, _, _ string) (net.Conn, error) {
			calls.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		callsIn := func(span, answersAfter time.Duration) int64 {
			after.Store(int64(answersAfter))
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			for ctx.Err() == nil {
				_ = c.View(ctx, Selection{}, nil)
			}
			return calls.Swap(0)
		}
		callsIn(5*time.Second, time.Second)
		if made := callsIn(time.Minute, time.Second); made > 0 {
			t.Errorf("it made %d new connections to nodes that it knew to be slow", made)
		}
		if callsIn(5*time.Second, time.Hour) == 0 {
			t.Error("it tried no new connection when all had fallen silent")
		}
	})
}
