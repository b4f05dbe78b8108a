package live_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const pingFrame, endsStream = 6, 1

// hoard is what one client sends on each of many connections, of which it reads nothing.
type hoard struct {
	protocol    string
	connections int
	sent        []byte
}

func hoardsOf(s *secured) map[string]hoard {
	bearing := func(path, token string) []byte {
		return appendHeaderText(append(headersOf(path, false, 0), 0x0f, 8), "Bearer "+token)
	}
	repeated := func(count int, flags byte, head []byte) []byte {
		out := prefaceWithoutRoom()
		for i := range count {
			out = appendFrame(out, headersFrame, flags, 2*i+1, head)
		}
		return out
	}
	pings, body := prefaceWithoutRoom(), repeated(1, bodyFollows, bearing("/v1/view", s.ConsoleToken))
	for range 14_000 { // the server queues up to 10,000 replies
		pings = appendFrame(pings, pingFrame, 0, 0, make([]byte, 8))
	}
	for range 62 {
		body = appendFrame(body, dataFrame, 0, 1, make([]byte, 16<<10))
	}
	var lines strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&lines, "%x:\r\n", i)
	}
	const get = "GET /healthz HTTP/1.1\r\nHost: node\r\n"
	act := "PUT /v1/zones/z HTTP/1.1\r\nHost: node\r\nContent-Length: 1000000\r\nAuthorization: Bearer " + s.OperatorToken + "\r\n\r\n"
	return map[string]hoard{
		"a stranger's requests with long heads": {"h2", 2500, unreadWithCookies("/healthz", 1, tooManyCookies)},
		"a stranger's heads that never end":     {"h2", 2500, repeated(1, endsStream, append(headersOf("/", false, 0), strings.Repeat("\x90", 1100)...))},
		"a stranger's pings":                    {"h2", 400, pings},
		"a stranger's heads behind a request":   {"http/1.1", 2500, []byte(get + "\r\n" + get + lines.String())},
		"a viewer's unread answers":             {"h2", 4000, repeated(1, wholeRequest, bearing("/v1/me", s.ConsoleToken))},
		"a viewer's streams":                    {"h2", 100, repeated(250, wholeRequest, bearing("/v1/watch", s.ConsoleToken))},
		"a viewer's bodies":                     {"h2", 500, body},
		"a site's refused requests":             {"h2", 100, repeated(250, wholeRequest, bearing("/v1/me", s.SiteTokens["west"]))},
		"an operator's unfinished acts":         {"http/1.1", 500, []byte(act + strings.Repeat(" ", 999_000))},
	}
}

func TestNoClientGrowsANodeByMoreThanTheAim(t *testing.T) {
	floods(t)
	for name := range hoardsOf(&secured{}) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSecured(t, 1, 0, "")
			before := s.residentMiB(0)
			hoardsOf(s)[name].send(s)
			time.Sleep(2 * time.Second)
			peak := s.memoryMiB(0, "VmHWM")
			if t.Logf("the node grew from %d to %d MiB", before, peak); peak-before > 256 {
				t.Error("that is over 256 MiB")
			}
			s.await(0, http.MethodGet, "/v1/regions", s.AdminToken, "", http.StatusOK)
		})
	}
}

func (h hoard) send(s *secured) {
	var senders sync.WaitGroup
	var begun atomic.Int64
	for range 16 {
		senders.Go(func() {
			for n := begun.Add(1); n <= int64(h.connections); n = begun.Add(1) {
				// From many addresses, so that no ration of handshakes holds it back.
				conn, err := s.dialFrom(fmt.Sprintf("127.1.%d.%d", n/200, 1+n%200), 0, h.protocol)
				if err != nil {
					continue
				}
				_ = conn.NetConn().(*net.TCPConn).SetReadBuffer(4096)
				_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
				_, _ = conn.Write(h.sent) // it may be cut off
			}
		})
	}
	senders.Wait()
}

// After an outage all come back at once, from behind one address. The consoles share a token.
func TestAWholeCoastConnectsAtOnceFromOneAddress(t *testing.T) {
	floods(t)
	const sites, consoles = 240, 400
	s := startSecured(t, 1, 0, "")
	s.await(0, http.MethodGet, "/v1/view/latest", s.ConsoleToken, "", http.StatusOK)
	var clients, connected sync.WaitGroup
	connected.Add(consoles)
	for i := range sites + consoles {
		with := s.clientFrom("127.0.0.2")
		if transport := with.Transport.(*http.Transport); i%2 == 0 {
			transport.ForceAttemptHTTP2, transport.TLSNextProto = false, map[string]func(string, *tls.Conn) http.RoundTripper{}
		}
		clients.Go(func() {
			if i < sites { // any answer shows that it was not cut off
				scan := string(scanAt("west", time.Now().UnixMilli()).AppendJSON(nil))
				if status, answer := s.askWith(with, 0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], scan); status == 0 {
					t.Errorf("a site got %s", answer)
				}
				return
			}
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.Nodes[0].URL+"/v1/view", nil)
			request.Header.Set("Authorization", "Bearer "+s.ConsoleToken)
			stream, err := with.Do(request)
			for _, path := range []string{"/healthz", "/v1/alerts", "/v1/zones", "/v1/status"} {
				if status, answer := s.askWith(with, 0, http.MethodGet, path, s.ConsoleToken, ""); status != http.StatusOK {
					t.Errorf("a console got %d for %s: %.200s", status, path, answer)
				}
			}
			connected.Done()
			if connected.Wait(); err == nil {
				defer stream.Body.Close()
				_, err = io.CopyN(io.Discard, stream.Body, 100)
			}
			if err != nil {
				t.Error("a console's stream ended:", err)
			}
		})
	}
	clients.Wait()
}
