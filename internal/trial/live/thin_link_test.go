package live_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/trial/rig"
)

// thinLink carries the bytes of all connections in turn, at some rate, and loses none.
type thinLink struct {
	mu             sync.Mutex
	free           time.Time // when it has sent all that it was given
	bytesPerSecond int64     // 0 for no limit
	carried        atomic.Int64
}

// occupy takes up the link for some time, and returns when that is over.
func (l *thinLink) occupy(bytes int, pause time.Duration) {
	l.mu.Lock()
	if l.bytesPerSecond > 0 {
		pause += time.Duration(bytes) * time.Second / time.Duration(l.bytesPerSecond)
	}
	if idle := time.Now().Add(-20 * time.Millisecond); l.free.Before(idle) { // so that waking late costs no rate
		l.free = idle
	}
	l.free = l.free.Add(pause)
	done := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(done))
	l.carried.Add(int64(bytes))
}

// The site's scans fill 60% of its link, so each takes 0.6 s of the agent's 2 s of patience. Then the link stalls for five seconds.
func TestAnAgentOnAThinLinkIsLiveAgainAfterAStall(t *testing.T) {
	takesLong(t)
	t.Parallel()
	s := startSecured(t, 1, 0, "")
	link := &thinLink{}
	node := serve(t, func(near net.Conn) {
		if far, err := net.Dial("tcp", strings.TrimPrefix(s.Nodes[0].URL, "https://")); err == nil {
			defer far.Close()
			go func() { _, _ = io.Copy(near, far) }()
			for packet := make([]byte, 1400); err == nil; {
				var n int
				n, err = near.Read(packet)
				link.occupy(n, 0)
				_, _ = far.Write(packet[:n])
			}
		}
	})
	radar := serve(t, func(to net.Conn) {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			var lines []byte
			for i := range 200 {
				miles := fmt.Sprintf("%.3f", 1+0.01*float64(i)+0.004*rand.Float64())
				lines = nmea.Append(lines, "$RATTM", fmt.Sprint(i), miles, fmt.Sprint(i*37%360), "T", "0.1", fmt.Sprint(rand.IntN(360)), "T", "", "", "N", "", "T", "")
			}
			_, err = to.Write(lines)
		}
	})
	rig.StartProcess(t, []string{
		rig.Program, "site", "--site", "west", "--format", "radar", "--antenna", "50.25,-0.1", "--from", "tcp://" + radar,
		"--dir", t.TempDir(), "--cluster", s.dir, "--url", "https://" + node,
	}, filepath.Join(s.dir, "agent.log"))
	// accepted waits for ten seconds' scans, and then for their verdicts. It returns how many count.
	accepted := func() int {
		fromMs, seconds := thisSecondMs()+1000, map[int64]bool{}
		for until := time.Now().Add(21 * time.Second); len(seconds) < 10 && time.Now().Before(until); time.Sleep(time.Second) {
			path := fmt.Sprintf("/v1/regions/r01/reports?from_ms=%d&to_ms=%d", fromMs, fromMs+9000)
			for line := range strings.Lines(string(s.await(0, http.MethodGet, path, s.ConsoleToken, "", http.StatusOK))) {
				if r := decode[client.Report](t, []byte(line)); r.Verdict == api.Accepted {
					seconds[r.TimeMs] = true
				}
			}
		}
		return len(seconds)
	}
	time.Sleep(3 * time.Second)
	before := link.carried.Load()
	time.Sleep(5 * time.Second)
	scanBytes := (link.carried.Load() - before) / 5
	link.mu.Lock()
	link.bytesPerSecond = scanBytes * 100 / 60
	link.mu.Unlock()
	if count := accepted(); count < 10 {
		t.Skipf("the machine is too busy: before the stall, %d of 10 scans were accepted", count)
	}

	link.occupy(0, 5*time.Second)
	time.Sleep(40 * time.Second)
	if count := accepted(); count < 8 {
		t.Errorf("scans of %d bytes had all been accepted over %d kbit/s. From 40 s after a stall of 5 s, %d of 10 are", scanBytes, link.bytesPerSecond*8/1000, count)
	}
}
