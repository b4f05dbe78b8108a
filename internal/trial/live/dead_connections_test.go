package live_test

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/rig"
)

// A router restarts, or a modem gets a new address. The connections through it are dead, and nobody is told. New ones work at once.
// TestAgentLosesNoStoredScanAndCountsNoneTwice does the same over plain HTTP, where a request that is given up closes its connection.
func TestAnAgentIsLiveAgainSoonAfterItsConnectionsHaveDiedInSilence(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, c := range map[string]struct{ nodes, restarts int }{"one address": {1, 1}, "three nodes and a link that flaps": {3, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSecured(t, c.nodes, 0, "")
			var restarts atomic.Int32
			var urls []string
			for _, n := range s.Nodes {
				urls = append(urls, "https://"+serve(t, func(near net.Conn) {
					if far, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "https://")); err == nil {
						defer far.Close()
						born := restarts.Load()
						forgotten := func() bool { return restarts.Load() != born }
						go carry(near, far, forgotten)
						carry(far, near, forgotten)
					}
				}))
			}
			rig.StartProcess(t, []string{
				rig.Program, "site", "--site", "west", "--format", "radar", "--antenna", "50.25,-0.1", "--from", "tcp://" + serve(t, turnAntenna),
				"--dir", t.TempDir(), "--cluster", s.dir, "--url", strings.Join(urls, ","),
			}, filepath.Join(s.dir, "agent.log"))
			// live reports whether a scan from now on is accepted within some time.
			live := func(within time.Duration) bool {
				from := time.Now()
				for ; time.Since(from) < within; time.Sleep(500 * time.Millisecond) {
					path := fmt.Sprintf("/v1/regions/r01/reports?from_ms=%d&to_ms=%d", from.UnixMilli()+1000, time.Now().UnixMilli()+1000)
					for line := range strings.Lines(string(s.await(0, http.MethodGet, path, s.ConsoleToken, "", http.StatusOK))) {
						if decode[client.Report](t, []byte(line)).Verdict == api.Accepted {
							return true
						}
					}
				}
				return false
			}
			if !live(rig.Patience) {
				t.Fatal("the agent never reports")
			}
			for range c.restarts {
				const within = 45 * time.Second // journal/agent-outages.md has 1 to 5 s
				if restart := restarts.Add(1); !live(within) {
					t.Fatalf("after restart %d of the router, the link has worked for %v, and no report has been accepted", restart, within)
				}
			}
		})
	}
}
