package live_test

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/setup"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// A node allows 49,152 connections, however few files its process may open. That number is low here only to keep the test small.
// docs/administration.md: beyond the limit, "the oldest that has shown no token is closed".
func TestIdleStrangersCannotUseUpANodesOpenFiles(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-8")
	const openFiles = 1024
	s := prepareSecured(t, 1, 0, "")
	command := []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" node --config "$1"`, openFiles), rig.Program, setup.ConfigFile(s.dir, "n1")}
	s.children[0] = rig.StartProcess(t, command, filepath.Join(s.dir, "n1", "node.log"))
	s.awaitReady(0)

	for range 3 * openFiles { // they connect, and send nothing
		if conn, err := net.DialTimeout("tcp", strings.TrimPrefix(s.Nodes[0].URL, "https://"), time.Second); err == nil {
			defer conn.Close()
		}
	}
	site := s.clientFrom("127.0.2.1")
	site.Timeout = 15 * time.Second
	if status, answer := s.askWith(site, 0, http.MethodPost, "/v1/scans", s.SiteTokens["east"], string(scanAt("east", time.Now().UnixMilli()).AppendJSON(nil))); status == 0 {
		t.Errorf("while strangers hold idle connections, a site cannot connect: %s", answer)
	}
	if strings.Contains(string(readFile(t, s.dir, "n1", "node.log")), "too many open files") {
		t.Error("the node has run out of open files")
	}
}
