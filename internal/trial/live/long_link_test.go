package live_test

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/rig"
)

// carryLate copies a stream, and only delays it.
func carryLate(to, from net.Conn, delay time.Duration) {
	before := make(chan struct{})
	close(before)
	for err := error(nil); err == nil; {
		piece, earlier, done := make([]byte, 16<<10), before, make(chan struct{})
		var n int
		n, err = from.Read(piece)
		time.AfterFunc(delay, func() {
			<-earlier
			_, _ = to.Write(piece[:n])
			close(done)
		})
		before = done
	}
	<-before
}

func TestAnAgentWithDefaultFlagsKeepsUpAtARoundTripOfEightSeconds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const oneWay, seconds = 4 * time.Second, 20
	s := startSecured(t, 1, 0, "")
	node := serve(t, func(near net.Conn) {
		if far, err := net.Dial("tcp", strings.TrimPrefix(s.Nodes[0].URL, "https://")); err == nil {
			defer far.Close()
			go func() { carryLate(near, far, oneWay); near.Close() }()
			carryLate(far, near, oneWay)
		}
	})
	dir, fromMs := t.TempDir(), thisSecondMs()+25_000
	rig.StartProcess(t, []string{
		rig.Program, "site", "--site", "west", "--format", "radar", "--antenna", "50.25,-0.1", "--from", "tcp://" + serve(t, turnAntenna),
		"--dir", dir, "--cluster", s.dir, "--url", "https://" + node,
	}, filepath.Join(s.dir, "agent.log"))
	time.Sleep(time.Until(time.UnixMilli(fromMs + 1000*seconds + 10_000)))
	accepted := map[int64]bool{}
	path := fmt.Sprintf("/v1/regions/r01/reports?from_ms=%d&to_ms=%d", fromMs, fromMs+1000*seconds-1)
	for line := range strings.Lines(string(s.await(0, http.MethodGet, path, s.ConsoleToken, "", http.StatusOK))) {
		if r := decode[client.Report](t, []byte(line)); r.Verdict == api.Accepted {
			accepted[r.TimeMs] = true
		}
	}
	stored, _ := filepath.Glob(filepath.Join(dir, "*.scan"))
	t.Logf("%d of %d scans are accepted, and %d are stored, of which 8 are on their way", len(accepted), seconds, len(stored))
	if len(accepted) < seconds*3/4 || len(stored) > 20 { // a busy machine may make the agent miss some seconds
		t.Error("the agent does not keep up")
	}
}
