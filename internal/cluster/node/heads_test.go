package node

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// headsBytes is as much of heads as all strangers may have sent.
const headsBytes = defaultHolderBytes / headGrowth

func serveMetered(t *testing.T, http2 bool) *httptest.Server {
	server := httptest.NewUnstartedServer(chargeExchanges(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })))
	server.Listener, server.EnableHTTP2 = gatherRecords{server.Listener}, http2
	newConnections(Limits{}).attach(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestHeadsThatNeverEndAreCutOff(t *testing.T) {
	server := serveMetered(t, false)
	unfinished := "GET / HTTP/1.1\r\nHost: node\r\n" + strings.Repeat("a:\r\n", 15_000)
	connections := 2 * headsBytes / len(unfinished)
	cut := make(chan struct{}, connections)
	for range connections {
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, unfinished) // it may be cut off already
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			cut <- struct{}{}
		}()
	}
	for i := range connections / 3 {
		select {
		case <-cut:
		case <-time.After(time.Minute):
			t.Fatalf("%d of %d connections were cut off", i, connections)
		}
	}
}

func TestNoBodyIsTakenForAHead(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		server := serveMetered(t, http2)
		for range 3 { // on one connection
			answer, err := server.Client().Post(server.URL, "", bytes.NewReader(make([]byte, 2*headsBytes)))
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
		}
	}
}
