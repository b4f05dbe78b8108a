package limits

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/internal/cluster/settings"
)

// limited serves within limits, and takes every request for one with a good token.
func limited(t *testing.T, limits settings.Limits) (dial func() net.Conn) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { VouchFor(r) }))
	NewConnections(limits).Attach(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	return func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func served(conn net.Conn) bool {
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return false
	}
	return response.Body.Close() == nil
}

func TestIdleStrangersShutNobodyOut(t *testing.T) {
	for _, limits := range []settings.Limits{{Connections: 5}, {ConnectionsPerAddress: 5}} {
		dial := limited(t, limits)
		earlier := dial()
		served(earlier)
		stranger := dial()
		for range 20 {
			dial()
		}
		if !served(dial()) {
			t.Errorf("%+v: a newcomer was shut out", limits)
		}
		if !served(earlier) {
			t.Errorf("%+v: a connection that had shown a token was closed", limits)
		}
		if served(stranger) {
			t.Errorf("%+v: the oldest stranger was kept, beyond the limit", limits)
		}
	}
}

func TestAnAddressGetsOnlyItsShareOfConnections(t *testing.T) {
	dial := limited(t, settings.Limits{ConnectionsPerAddress: 1})
	if !served(dial()) {
		t.Error("the first connection was not served")
	}
	if served(dial()) {
		t.Error("a second connection was served")
	}
}

// Each of the crowd calls again as soon as it is closed, and needs longer for its handshake than all of the strangers take to turn over.
func TestSomeOfACrowdThatKeepsCallingGetThrough(t *testing.T) {
	const handshakeLastsCalls = 2 * mostStrangers
	c := NewConnections(settings.Limits{})
	var calls []net.Conn
	through := 0
	for call := range 4 * handshakeLastsCalls {
		near, _ := net.Pipe()
		c.add(near)
		if calls = append(calls, near); call >= handshakeLastsCalls && c.open[calls[call-handshakeLastsCalls]] != nil {
			through++
		}
	}
	if strangers := c.all.strangers.Total(); through < 300 || strangers > mostStrangers {
		t.Errorf("%d connections lasted through a handshake, and %d are open", through, strangers)
	}
}
