package live_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/logbook"
	"coastpic/internal/trial/rig"
)

// coastpic runs a command that must succeed, and returns its output.
func coastpic(t *testing.T, arguments ...string) string {
	t.Helper()
	var problems bytes.Buffer
	command := exec.Command(rig.Program, arguments...)
	command.Stderr = &problems
	output, err := command.Output()
	if err != nil {
		t.Fatalf("coastpic %v: %v\n%s%s", arguments, err, output, &problems)
	}
	return strings.TrimSpace(string(output))
}

func awaitStatus(t *testing.T, c *rig.Cluster, node int, method, path, token string, body []byte, wanted int) {
	t.Helper()
	rig.Await(t, fmt.Sprintf("%s %s to give %d", method, path, wanted), func() error {
		status, answer := c.Request(node, method, path, token, body)
		if status == wanted {
			return nil
		}
		return fmt.Errorf("status %d: %s", status, answer)
	})
}

func TestCredentials(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3, "--gateway-nodes", "1")
	t.Run("a new cluster warns of nothing", func(t *testing.T) { checkNoWarnings(t, c) })
	t.Run("each allows only its own", func(t *testing.T) { checkRoles(t, c) })
	t.Run("no node's disk holds a token", func(t *testing.T) { checkNoTokensKept(t, c) })
	t.Run("a token expires, with warning", func(t *testing.T) { checkExpiry(t, c) })
	t.Run("unread exports delay nobody else's", func(t *testing.T) { checkUnreadExports(t, c) })

	token := coastpic(t, "credential", "issue", "console", "--note", "night-watch", "--cluster", c.Dir)
	for node := range c.Nodes {
		awaitStatus(t, c, node, http.MethodGet, "/v1/regions", token, nil, http.StatusOK)
	}
	request, _ := http.NewRequest(http.MethodGet, c.Nodes[3].URL+"/v1/watch", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	stream, err := (&http.Client{Timeout: rig.Patience}).Do(request)
	if err != nil || stream.StatusCode != http.StatusOK {
		t.Fatal(stream, err)
	}
	defer stream.Body.Close()

	t.Run("a token that is given for its id is revoked, and not kept", func(t *testing.T) { checkRevokingByToken(t, c) })
	c.Kill(2) // it misses the revocation
	for line := range strings.Lines(coastpic(t, "credential", "list", "--cluster", c.Dir)) {
		if strings.Contains(line, "night-watch") {
			coastpic(t, "credential", "revoke", strings.Fields(line)[0], "--cluster", c.Dir)
		}
	}
	if _, err := io.Copy(io.Discard, stream.Body); err != nil {
		t.Errorf("the revoked console's stream did not end: %v", err)
	}
	c.Restart(2)
	rig.Await(t, "the restarted node to refuse the token", func() error {
		status, _ := c.Request(2, http.MethodGet, "/v1/regions", token, nil)
		if status == http.StatusOK {
			t.Fatal("the restarted node took a revoked token")
		} else if status != http.StatusUnauthorized {
			return fmt.Errorf("status %d", status)
		}
		return nil
	})
	for node := range c.Nodes {
		awaitStatus(t, c, node, http.MethodGet, "/v1/regions", token, nil, http.StatusUnauthorized)
	}
	t.Run("the logbook outlives the node that wrote it", func(t *testing.T) { checkLogbook(t, c) })
}

func checkRevokingByToken(t *testing.T, c *rig.Cluster) {
	token := coastpic(t, "credential", "issue", "console", "--cluster", c.Dir)
	awaitStatus(t, c, 0, http.MethodGet, "/v1/regions", token, nil, http.StatusOK)
	said, err := exec.Command(rig.Program, "credential", "revoke", token, "--cluster", c.Dir).CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, said)
	}
	if strings.Contains(coastpic(t, "logbook", "--cluster", c.Dir), token) {
		t.Error("the logbook has the token")
	}
}

// checkNoWarnings looks only for those that were once given falsely, since a busy machine may cause true ones.
func checkNoWarnings(t *testing.T, c *rig.Cluster) {
	said := coastpic(t, "status", "--cluster", c.Dir)
	for _, n := range c.Nodes {
		said += string(readFile(t, c.Dir, n.Name, "node.log"))
	}
	if warning := regexp.MustCompile(`"WARN".*connect to route.*|.*(damaged|WARNING|CANNOT).*`).FindString(said); warning != "" {
		t.Error(warning)
	}
}

func checkLogbook(t *testing.T, c *rig.Cluster) {
	c.AwaitReady(0, 1, 2)
	awaitStatus(t, c, 0, http.MethodPut, "/v1/limits", c.AdminToken, []byte(`{"reports": 5432}`), http.StatusOK)
	c.Kill(0)
	var page logbook.Page
	rig.Await(t, "the logbook, through a node that holds no log", func() error {
		if status, answer := c.Request(3, http.MethodGet, "/v1/logbook", c.AdminToken, nil); status != http.StatusOK || json.Unmarshal(answer, &page) != nil {
			return fmt.Errorf("%d %s", status, answer)
		}
		return nil
	})
	var lines string
	for _, e := range page.Entries {
		lines += fmt.Sprintln(e.Kind, e.Who, e.Status, e.Request, e.Detail)
	}
	for _, wanted := range []string{
		"sign-in operator 200 GET /v1/me", "refusal  401 POST /v1/scans", "refusal east 403 POST /v1/scans", "export operator 200 GET /v1/regions/r01/reports?",
		"change admin 201 POST /v1/credentials console credential", "change admin 200 DELETE /v1/credentials/", `change admin 200 PUT /v1/limits {"reports": 5432}`,
	} {
		if !strings.Contains(lines, wanted) {
			t.Errorf("the logbook lacks %q:\n%s", wanted, lines)
		}
	}
	if said := coastpic(t, "logbook", "--cluster", c.Dir, "--who", "operator", "--kind", "refusal"); strings.Count(said, "127.0.0.1") != 1 {
		t.Errorf("the operator was refused once, and the command says:\n%s", said)
	}
	awaitStatus(t, c, 1, http.MethodGet, "/v1/logbook", c.OperatorToken, nil, http.StatusForbidden)
}

// checkUnreadExports needs no clock: if the operator's export had waited, the node would have broken off the console's.
func checkUnreadExports(t *testing.T, c *rig.Cluster) {
	scan := scanAt("west", time.Now().UnixMilli()-60_000) // late, so it is logged and not fused
	for len(scan.Tracks) < 10_000 {
		report := scan.Tracks[0]
		report.Label = fmt.Sprintf("%0200d", len(scan.Tracks))
		scan.Tracks = append(scan.Tracks, report)
	}
	post(t, c.Client(c.SiteTokens["west"]), scan)
	var unread []net.Conn
	for range 6 {
		conn := dial(t, c)
		ask(conn, "/v1/regions/r01/reports", c.ConsoleToken)
		unread = append(unread, conn)
		time.Sleep(100 * time.Millisecond) // so that the first is first
	}
	awaitStatus(t, c, 0, http.MethodGet, "/v1/regions/r01/reports?from_ms=0", c.OperatorToken, nil, http.StatusOK)
	first, err := http.ReadResponse(bufio.NewReader(unread[0]), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Body.Close()
	if _, err := io.Copy(io.Discard, first.Body); err != nil {
		t.Errorf("the operator waited until the console's export was broken off: %v", err)
	}
}

func checkExpiry(t *testing.T, c *rig.Cluster) {
	if status := coastpic(t, "status", "--cluster", c.Dir); strings.Contains(status, "tokens to replace") {
		t.Errorf("a new cluster warns:\n%s", status)
	}
	coastpic(t, "credential", "issue", "console", "--days", "29", "--cluster", c.Dir)
	if status := coastpic(t, "status", "--cluster", c.Dir); !strings.Contains(status, "tokens to replace and revoke: 1") {
		t.Errorf("no warning of a token with 29 days left:\n%s", status)
	}

	var brief struct{ Token string }
	wanted := fmt.Appendf(nil, `{"role": "console", "expires_ms": %d}`, time.Now().Add(4*time.Second).UnixMilli())
	if status, answer := c.Request(0, http.MethodPost, "/v1/credentials", c.AdminToken, wanted); status != http.StatusCreated || json.Unmarshal(answer, &brief) != nil {
		t.Fatalf("%d %s", status, answer)
	}
	request, _ := http.NewRequest(http.MethodGet, c.Nodes[0].URL+"/v1/watch", nil)
	request.Header.Set("Authorization", "Bearer "+brief.Token)
	stream, err := (&http.Client{Timeout: rig.Patience}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Body.Close()
	if _, err := io.Copy(io.Discard, stream.Body); err != nil {
		t.Errorf("the stream outlived its token: %v", err)
	}
	awaitStatus(t, c, 0, http.MethodGet, "/v1/regions", brief.Token, nil, http.StatusUnauthorized)
}

func checkRoles(t *testing.T, c *rig.Cluster) {
	scan := scanAt("west", time.Now().UnixMilli()).AppendJSON(nil)
	for _, test := range []struct {
		who, method, path, token string
		wanted                   int
	}{
		{"nobody", http.MethodPost, "/v1/scans", "", http.StatusUnauthorized},
		{"nobody", http.MethodGet, "/v1/watch", "", http.StatusUnauthorized},
		{"a stranger", http.MethodPost, "/v1/scans", "cp_guess", http.StatusUnauthorized},
		{"another site", http.MethodPost, "/v1/scans", c.SiteTokens["east"], http.StatusForbidden},
		{"a console", http.MethodPost, "/v1/scans", c.ConsoleToken, http.StatusForbidden},
		{"an administrator", http.MethodPost, "/v1/scans", c.AdminToken, http.StatusForbidden},
		{"a site", http.MethodGet, "/v1/regions/r01/pictures/latest", c.SiteTokens["west"], http.StatusForbidden},
		{"a console", http.MethodPost, "/v1/credentials", c.ConsoleToken, http.StatusForbidden},
		{"an operator", http.MethodPost, "/v1/credentials", c.OperatorToken, http.StatusForbidden},
		{"an operator", http.MethodGet, "/v1/me", c.OperatorToken, http.StatusOK},
	} {
		if status, answer := c.Request(0, test.method, test.path, test.token, scan); status != test.wanted {
			t.Errorf("%s %s by %s: %d %s, want %d", test.method, test.path, test.who, status, answer, test.wanted)
		}
	}
	if reports := export(t, c, 0); len(reports) != 0 {
		t.Errorf("%d refused reports were logged", len(reports))
	}
}

func checkNoTokensKept(t *testing.T, c *rig.Cluster) {
	folder := os.DirFS(filepath.Dir(c.Nodes[0].DataDir))
	err := fs.WalkDir(folder, ".", func(path string, _ fs.DirEntry, _ error) error {
		text, _ := fs.ReadFile(folder, path) // folders, and files that have just gone, hold nothing
		for _, token := range []string{c.AdminToken, c.ConsoleToken, c.SiteTokens["west"]} {
			if bytes.Contains(text, []byte(token)) {
				return fmt.Errorf("%s holds a token", path)
			}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAtItsLimitANodeClosesStrangersFirst(t *testing.T) {
	t.Parallel()
	settings := filepath.Join(t.TempDir(), "settings.yaml")
	writeFile(t, settings, []byte("limits: {connections: 10}"))
	c := rig.Start(t, sound, 1, "--settings", settings)
	served := func(conn net.Conn) bool {
		ask(conn, "/v1/regions", c.ConsoleToken)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return err == nil && response.Body.Close() == nil
	}
	console := dial(t, c)
	served(console)
	stranger := dial(t, c)
	for range 30 {
		dial(t, c)
	}
	if newcomer, known, idle := served(dial(t, c)), served(console), served(stranger); !newcomer || !known || idle {
		t.Errorf("it served a newcomer: %v, an earlier console: %v, and the oldest stranger: %v", newcomer, known, idle)
	}
}

// dial connects to the first node until the test ends.
func dial(t *testing.T, c *rig.Cluster) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Nodes[0].URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func ask(conn net.Conn, path, token string) {
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
}
