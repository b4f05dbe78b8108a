package live_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// What is needed here of HTTP/2.
const (
	dataFrame, headersFrame, settingsFrame = 0, 1, 4
	bodyFollows, wholeRequest              = 4, 5
	// tooManyCookies make headers so long that the server answers the request itself, and no handler sees it.
	tooManyCookies = 17
)

func appendFrame(to []byte, kind, flags byte, stream int, payload []byte) []byte {
	to = append(to, byte(len(payload)>>16), byte(len(payload)>>8), byte(len(payload)), kind, flags)
	return append(binary.BigEndian.AppendUint32(to, uint32(stream)), payload...)
}

func appendHeaderText(to []byte, value string) []byte {
	if len(value) < 127 {
		return append(append(to, byte(len(value))), value...)
	}
	return append(binary.AppendUvarint(append(to, 127), uint64(len(value)-127)), value...)
}

// prefaceWithoutRoom begins a connection whose window is 0.
func prefaceWithoutRoom() []byte {
	return appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settingsFrame, 0, 0, []byte{0, 4, 0, 0, 0, 0})
}

// headersOf names one large cookie some times. Only a connection's first request must send it.
func headersOf(path string, first bool, cookies int) []byte {
	block := appendHeaderText(append(appendHeaderText([]byte{0x82, 0x87, 0x04}, path), 0x01), "node") // GET, https, :path, :authority
	if first {
		block = appendHeaderText(append(block, 0x60), strings.Repeat("a", 4000))
	}
	return append(block, strings.Repeat("\xbe", cookies)...)
}

// unreadRequests returns what an HTTP/2 client sends to open some requests whose answers it has no room for.
// Each has a large cookie, which after the first costs a few bytes.
func unreadRequests(path string, count int) []byte { return unreadWithCookies(path, count, 14) }

func unreadWithCookies(path string, count, cookies int) []byte {
	out := prefaceWithoutRoom()
	for i := range count {
		out = appendFrame(out, headersFrame, wholeRequest, 2*i+1, headersOf(path, i == 0, cookies))
	}
	return out
}

func TestAStrangerCannotTakeANodesMemory(t *testing.T) {
	t.Parallel()
	checkCost(startSecured(t, 1, 0, ""), 60, unreadRequests("/healthz", 250))
}

func TestAStrangerCannotTakeANodesMemoryWithHeadersThatAreTooLong(t *testing.T) {
	t.Parallel()
	checkCost(startSecured(t, 1, 0, ""), 60, unreadWithCookies("/healthz", 250, tooManyCookies))
}

func TestAStrangerCannotTakeANodesMemoryWithBodiesThatNoHandlerSees(t *testing.T) {
	t.Parallel()
	request := appendFrame(prefaceWithoutRoom(), headersFrame, bodyFollows, 1, headersOf("/healthz", true, tooManyCookies))
	for range 62 { // which all but fill the connection's window
		request = appendFrame(request, dataFrame, 0, 1, make([]byte, 16<<10))
	}
	checkCost(startSecured(t, 1, 0, ""), 300, request)
}

func TestAViewerCannotTakeANodesMemoryWithHeadersThatAreTooLong(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, 0, "")
	withToken := appendHeaderText(append(headersOf("/v1/me", true, 0), 0x0f, 8), "Bearer "+s.ConsoleToken) // authorization
	requests := appendFrame(prefaceWithoutRoom(), headersFrame, wholeRequest, 1, withToken)
	for i := range 249 {
		requests = appendFrame(requests, headersFrame, wholeRequest, 2*i+3, headersOf("/healthz", false, tooManyCookies))
	}
	checkCost(s, 30, requests)
}

// checkCost sends the same on each of some connections. A node allows 16,384 from one address.
func checkCost(s *secured, connections int, requests []byte) {
	s.t.Helper()
	const mostMiB = 200
	before := s.residentMiB(0)
	for range connections {
		conn, err := s.dialFrom("127.0.0.2", 0, "h2")
		if err != nil {
			continue // a node may turn strangers away
		}
		go func() { _, _ = conn.Write(requests) }() // or leave it unread
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	peak := before
	for range 10 {
		time.Sleep(time.Second)
		peak = max(peak, s.residentMiB(0))
	}
	s.t.Logf("the node grew from %d to %d MiB", before, peak)
	if peak-before > mostMiB {
		s.t.Errorf("a client sent %d KiB on each of %d connections, and the node grew from %d to %d MiB", len(requests)>>10, connections, before, peak)
	}
}

// The limit is lowered only to keep the test small. At the default, three addresses can do the same.
func TestOneSiteCannotTakeEveryConnection(t *testing.T) {
	t.Parallel()
	const limit = 60
	s := startSecured(t, 1, 0, fmt.Sprintf("limits: {connections: %d, connections_per_address: %d}", limit, limit/3))
	held := 0
	for i := range limit {
		conn, err := s.dialFrom(fmt.Sprintf("127.0.1.%d", 1+i%3), 0, "http/1.1")
		if err != nil {
			continue
		}
		ask(conn, "/v1/regions", s.SiteTokens["west"]) // which a site may not read
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil && response.Body.Close() == nil {
			held++
		}
	}
	// Any answer shows that the client could connect. A busy machine may make it a 503.
	scan := string(scanAt("east", time.Now().UnixMilli()).AppendJSON(nil))
	if status, answer := s.askWith(s.clientFrom("127.0.2.1"), 0, http.MethodPost, "/v1/scans", s.SiteTokens["east"], scan); status == 0 {
		t.Errorf("while one site holds %d connections, another site cannot connect: %s", held, answer)
	}
	if status, answer := s.askWith(s.clientFrom("127.0.2.2"), 0, http.MethodGet, "/v1/credentials", s.AdminToken, ""); status == 0 {
		t.Errorf("while one site holds %d connections, the administrator cannot connect: %s", held, answer)
	}
}

func TestARevokedTokenHoldsNoConnections(t *testing.T) {
	t.Parallel()
	const limit = 30
	s := startSecured(t, 1, 0, fmt.Sprintf("limits: {connections: %d}", limit))
	s.await(0, http.MethodGet, "/v1/regions", s.AdminToken, "", http.StatusOK) // so that this connection is kept
	var keepAlive []func()
	for range limit - 1 {
		conn, err := s.dialFrom("127.0.1.1", 0, "http/1.1")
		if err != nil {
			continue
		}
		answers := bufio.NewReader(conn)
		use := func(path, token string) {
			ask(conn, path, token)
			if response, err := http.ReadResponse(answers, nil); err == nil {
				_ = response.Body.Close()
			}
		}
		use("/v1/regions", s.SiteTokens["west"])
		keepAlive = append(keepAlive, func() { use("/healthz", "") })
	}
	s.revoke(s.SiteTokens["west"])
	time.Sleep(5 * time.Second)
	for _, use := range keepAlive {
		use()
	}
	if status, answer := s.askWith(s.clientFrom("127.0.2.1"), 0, http.MethodGet, "/v1/regions", s.ConsoleToken, ""); status != http.StatusOK {
		t.Errorf("the connections of a revoked token still shut a console out: %d %s", status, answer)
	}
}
