package live_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/trial/rig"
)

// One node of three is given a public certificate for the wrong name. The other two, and the majority, are untouched.
func TestOneNodesBadCertificateStopsNoAgentAndNoFeed(t *testing.T) {
	takesLong(t)
	t.Parallel()
	s := prepareSecured(t, 3, 0, "")
	issue := func(authority pki.Pair) {
		key, err := pki.IssueNode(authority, "n1", "127.0.0.1")
		s.must(err)
		writeFile(t, filepath.Join(s.dir, "n1", "public.pem"), key.Certificate)
		writeFile(t, filepath.Join(s.dir, "n1", "public.key"), key.Key)
	}
	issue(pki.Pair{Certificate: readFile(t, s.dir, "authority", "ca.pem"), Key: readFile(t, s.dir, "authority", "ca.key")})
	config := setup.ConfigFile(s.dir, "n1")
	writeFile(t, config, []byte(strings.Replace(string(readFile(t, config)), "tls:\n", "tls:\n  public_certificate: public.pem\n  public_key: public.key\n", 1)))
	s.startAll()
	issue(must(pki.NewAuthority("a stranger")))
	rig.Await(t, "n1 to show the wrong certificate", func() error {
		if status, _ := s.askWith(s.clientFrom("127.0.0.1"), 0, http.MethodGet, "/healthz", "", ""); status != 0 {
			return fmt.Errorf("status %d", status)
		}
		return nil
	})

	// An agent begins at the node that its process id picks, so a third of all agents begin at n1. This is one of them.
	script := fmt.Sprintf(`case $(($$ %% 3)) in 0) urls=%[1]s,%[2]s,%[3]s;; 1) urls=%[3]s,%[1]s,%[2]s;; 2) urls=%[2]s,%[3]s,%[1]s;; esac; exec "$@" --url $urls`,
		s.Nodes[0].URL, s.Nodes[1].URL, s.Nodes[2].URL)
	began, layer := time.Now(), ports.ReserveAddress()
	rig.StartProcess(t, []string{
		"sh", "-c", script, "sh", rig.Program, "site", "--site", "west", "--format", "radar", "--antenna", "50.25,-0.1",
		"--from", "tcp://" + serve(t, turnAntenna), "--dir", t.TempDir(), "--cluster", s.dir,
	}, filepath.Join(s.dir, "agent.log"))
	rig.StartProcess(t, []string{rig.Program, "feed", "--cluster", s.dir, "--geojson", layer}, filepath.Join(s.dir, "feed.log"))

	var reported, shown bool
	for ; (!reported || !shown) && time.Since(began) < 30*time.Second; time.Sleep(500 * time.Millisecond) {
		path := fmt.Sprintf("/v1/regions/r01/reports?from_ms=%d&to_ms=%d", began.UnixMilli(), time.Now().UnixMilli())
		reported = len(s.await(1, http.MethodGet, path, s.ConsoleToken, "", http.StatusOK)) > 0
		if response, err := s.http.Get("http://" + layer); err == nil {
			shown = response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	lastWords := func(log string) string {
		lines := strings.Split(strings.TrimSpace(string(readFile(t, s.dir, log))), "\n")
		return lines[len(lines)-1]
	}
	if !reported {
		t.Errorf("in 30 s the agent has logged no report. It says: %s", lastWords("agent.log"))
	}
	if !shown {
		t.Errorf("in 30 s the feed has served no picture. It says: %s", lastWords("feed.log"))
	}
}
