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

// unreadRequests returns what an HTTP/2 client sends to open some requests whose answers it has no room for.
// Each has a large cookie, which after the first costs a few bytes.
func unreadRequests(path string, count int) []byte { return unreadWithCookies(path, count, 14) }

func unreadWithCookies(path string, count, cookies int) []byte {
	frame := func(to []byte, kind, flags byte, stream int, payload []byte) []byte {
		to = append(to, byte(len(payload)>>16), byte(len(payload)>>8), byte(len(payload)), kind, flags)
		return append(binary.BigEndian.AppendUint32(to, uint32(stream)), payload...)
	}
	text := func(to []byte, value string) []byte {
		if len(value) < 127 {
			return append(append(to, byte(len(value))), value...)
		}
		return append(binary.AppendUvarint(append(to, 127), uint64(len(value)-127)), value...)
	}
	const settings, headers, whole = 4, 1, 0x5
	out := frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // a window of 0
	for i := range count {
		block := text(append(text([]byte{0x82, 0x87, 0x04}, path), 0x01), "node") // GET, https, :path, :authority
		if i == 0 {
			block = text(append(block, 0x60), strings.Repeat("a", 4000))
		}
		block = append(block, strings.Repeat("\xbe", cookies)...) // that cookie again
		out = frame(out, headers, whole, 2*i+1, block)
	}
	return out
}

func TestAStrangerCannotTakeANodesMemory(t *testing.T) {
	t.Parallel()
	checkStrangersCost(t, unreadRequests("/healthz", 250))
}

// The server answers these itself, so no handler sees them.
func TestAStrangerCannotTakeANodesMemoryWithHeadersThatAreTooLong(t *testing.T) {
	t.Parallel()
	checkStrangersCost(t, unreadWithCookies("/healthz", 250, 17))
}

func checkStrangersCost(t *testing.T, requests []byte) {
	t.Helper()
	const connections, mostMiB = 60, 200 // a node allows 16,384 connections from one address
	s := startSecured(t, 1, 0, "")
	before, sent := s.residentMiB(0), 0
	for range connections {
		conn, err := s.dialFrom("127.0.0.2", 0, "h2")
		if err != nil {
			continue // a node may turn strangers away
		}
		n, _ := conn.Write(requests)
		sent += n
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	peak := before
	for range 10 {
		time.Sleep(time.Second)
		peak = max(peak, s.residentMiB(0))
	}
	if peak-before > mostMiB {
		t.Errorf("a client with no token sent %d KiB on %d connections, and the node grew from %d to %d MiB", sent>>10, connections, before, peak)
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
