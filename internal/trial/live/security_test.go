package live_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
	t.Run("each allows only its own", func(t *testing.T) { checkRoles(t, c) })
	t.Run("no node's disk holds a token", func(t *testing.T) { checkNoTokensKept(t, c) })
	t.Run("a token expires, with warning", func(t *testing.T) { checkExpiry(t, c) })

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
