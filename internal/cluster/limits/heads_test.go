package limits

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/settings"
)

// headsBytes is as much of heads as all strangers may have sent.
const headsBytes = defaultHolderBytes / headGrowth

func serveMetered(t *testing.T, http2 bool) *httptest.Server {
	return serveWithin(t, http2, NewConnections(settings.Limits{}))
}

func serveWithin(t *testing.T, http2 bool, connections *Connections) *httptest.Server {
	server := httptest.NewUnstartedServer(ChargeExchanges(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })))
	server.Listener, server.EnableHTTP2 = GatherRecords{server.Listener}, http2
	connections.Attach(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestHeadsThatNeverEndAreCutOff(t *testing.T) {
	server := serveMetered(t, false)
	checkHeadsAreCutOff(t, func() (net.Conn, error) {
		return tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	})
}

func TestHeadsThatNeverEndAreCutOffWithoutTLS(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Listener = MeterPlain{server.Listener}
	NewConnections(settings.Limits{}).Attach(server.Config)
	server.Start()
	defer server.Close()
	checkHeadsAreCutOff(t, func() (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) })
}

func checkHeadsAreCutOff(t *testing.T, dial func() (net.Conn, error)) {
	unfinished := "GET / HTTP/1.1\r\nHost: node\r\n" + strings.Repeat("a:\r\n", 15_000)
	connections := 2 * headsBytes / len(unfinished)
	cut := make(chan struct{}, connections)
	for range connections {
		conn, err := dial()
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

// lateEnd is a link on which the last byte of a long write has yet to arrive.
type lateEnd struct {
	net.Conn
	end []byte
}

func (l *lateEnd) Write(p []byte) (int, error) {
	if len(p) < fullRecordBytes/2 {
		return l.Conn.Write(p)
	}
	l.end = []byte{p[len(p)-1]}
	_, err := l.Conn.Write(p[:len(p)-1])
	return len(p), err
}

// Clients that use OpenSSL put a head into one record with the start of its body. After an outage, all those cross a thin link together.
func TestNoBodyIsTakenForAHeadWhileTheirRecordArrives(t *testing.T) {
	server := serveMetered(t, false)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName, config.DynamicRecordSizingDisabled = "127.0.0.1", true
	request := "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 16000\r\n\r\n" + strings.Repeat(" ", 16_000)
	sites := map[*tls.Conn]*lateEnd{}
	for range 300 {
		socket, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		link := &lateEnd{Conn: socket}
		site := tls.Client(link, config)
		sites[site] = link
		_, _ = io.WriteString(site, request) // if it fails, no answer comes
	}
	for site, link := range sites {
		_, _ = link.Conn.Write(link.end)
		answer, err := http.ReadResponse(bufio.NewReader(site), nil)
		if err != nil {
			t.Fatal("a site was cut off:", err)
		}
		answer.Body.Close()
	}
}

func TestNoBodyOfUnstatedLengthIsTakenForTheNextHead(t *testing.T) {
	const holderBytes = 4 * secureConnectionBytes
	connections := NewConnections(settings.Limits{HolderBytes: holderBytes})
	server := serveWithin(t, false, connections)
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// What comes before the server has finished with the last request is rightly charged, since it may be a head.
	isFinishing := func() (finishing bool) {
		connections.update(func() {
			for _, open := range connections.open {
				finishing = !open.head.coming.Load()
			}
		})
		return finishing
	}
	answers := bufio.NewReader(conn)
	for i := range 10 {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, io.MultiReader(bytes.NewReader(make([]byte, 100<<10))))
		_ = request.Write(conn) // if it fails, so does the read
		answer, err := http.ReadResponse(answers, request)
		if err != nil {
			t.Fatalf("the connection is lost at request %d: %v", i, err)
		}
		for answer.Body.Close(); isFinishing(); {
			time.Sleep(time.Millisecond)
		}
	}
}
