package live_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/trial/rig"
)

// The agent loses answers, is killed, loses its link for longer than a scan can count, is killed again,
// and comes back to one node of three. Every scan ever seen on its disk must be in the log, and count once.
func TestAgentLosesNoStoredScanAndCountsNoneTwice(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	a := newAgent(t, c)
	a.start()
	a.awaitAccepted(time.Now())

	a.setLinks(deaf, deaf, deaf)
	a.awaitAccepted(time.Now()) // it is saved, and the agent does not know
	a.kill()
	a.setLinks(open, open, open)
	a.start()
	a.awaitSent()

	a.setLinks(cut, cut, cut)
	a.awaitStored(7)
	a.kill()
	a.start()
	a.awaitStored(18)
	oldestMs := a.look()[0].TimeMs
	mended := time.Now()
	a.setLinks(cut, open, cut)
	a.awaitSent()
	a.setLinks(cut, cut, open)
	a.awaitAccepted(time.Now())
	a.kill()
	a.setLinks(open, open, open)
	a.sendTheRest()

	verdicts := map[string]map[api.Verdict]int{}
	totals := map[api.Verdict]int{}
	firstLiveMs, firstBacklogMs := int64(1<<62), int64(1<<62)
	for _, r := range a.logged() {
		identity := fmt.Sprint(r.TimeMs, r.Report)
		if verdicts[identity] == nil {
			verdicts[identity] = map[api.Verdict]int{}
		}
		if verdicts[identity][r.Verdict]++; verdicts[identity][api.Accepted] > 1 {
			t.Errorf("%s counts twice", identity)
		}
		totals[r.Verdict]++
		if r.TimeMs == oldestMs && r.LoggedMs >= mended.UnixMilli() {
			firstBacklogMs = min(firstBacklogMs, r.LoggedMs)
		} else if r.Verdict == api.Accepted && r.LoggedMs >= mended.UnixMilli() {
			firstLiveMs = min(firstLiveMs, r.LoggedMs)
		}
	}
	for _, scan := range a.seen {
		for _, report := range scan.Tracks {
			if got := verdicts[fmt.Sprint(scan.TimeMs, report)]; got[api.Accepted]+got[api.Late] == 0 {
				t.Errorf("the stored report %s of %d is not in the log as it was stored: %v", report.Label, scan.TimeMs, got)
			}
		}
	}
	t.Logf("%d scans seen on disk; verdicts %v; after the link was mended the first live scan took %d ms, the oldest %d ms",
		len(a.seen), totals, firstLiveMs-mended.UnixMilli(), firstBacklogMs-mended.UnixMilli())
	if totals[api.Duplicate] == 0 || totals[api.Late] == 0 || totals[api.Conflict]+totals[api.Invalid] > 0 {
		t.Errorf("the verdicts are %v: want duplicates from the lost answers, a late backlog, and nothing refused", totals)
	}
	if firstLiveMs > firstBacklogMs {
		t.Errorf("the backlog began %d ms before the live scans", firstLiveMs-firstBacklogMs)
	}
}

// siteAgent is a `coastpic site` between a radar and a cluster, with a link to each node that the test can break.
type siteAgent struct {
	t       *testing.T
	cluster *rig.Cluster
	console *client.Client
	dir     string
	command []string
	process launch.Child
	links   []*atomic.Int32
	began   time.Time
	seen    map[string]*api.Scan // by file
}

// The states of a link. A broken one loses bytes in silence: a deaf one only those of the answers.
const (
	open int32 = iota
	deaf
	cut
)

func newAgent(t *testing.T, c *rig.Cluster) *siteAgent {
	a := &siteAgent{t: t, cluster: c, console: c.Client(c.ConsoleToken), dir: t.TempDir(), began: time.Now(), seen: map[string]*api.Scan{}}
	var urls []string
	for _, n := range c.Nodes {
		state := new(atomic.Int32)
		a.links = append(a.links, state)
		urls = append(urls, "http://"+serve(t, func(near net.Conn) {
			if far, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "http://")); err == nil {
				defer far.Close()
				go carry(near, far, func() bool { return state.Load() != open })
				carry(far, near, func() bool { return state.Load() == cut })
			}
		}))
	}
	a.command = []string{
		rig.Program, "site", "--site", "west", "--format", "radar", "--antenna", "50.25,-0.1", "--from", "tcp://" + serve(t, turnAntenna),
		"--dir", a.dir, "--cluster", c.Dir, "--url", strings.Join(urls, ","),
	}
	return a
}

func serve(t *testing.T, handle func(net.Conn)) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() { defer connection.Close(); handle(connection) }()
		}
	}()
	return listener.Addr().String()
}

// carry copies until it has to lose something. Nothing after a gap in a stream is of use.
func carry(to io.Writer, from io.Reader, broken func() bool) {
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if broken() {
			to = io.Discard
		}
		if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

// turnAntenna reports targets on both sides of the seam, and a sentence that is garbled.
func turnAntenna(to net.Conn) {
	for ; ; time.Sleep(time.Second) {
		lines := []byte("$RATTM,garbled*00\r\n")
		for i := range vessels {
			lines = nmea.Append(lines, "$RATTM", fmt.Sprint(i), "6.00", fmt.Sprint(30*i), "T", "0.0", "0.0", "T", "", "", "N", "", "T", "")
		}
		if _, err := to.Write(lines); err != nil {
			return
		}
	}
}

func (a *siteAgent) start() {
	a.process = rig.StartProcess(a.t, a.command, filepath.Join(a.cluster.Dir, "agent.log"))
}

func (a *siteAgent) kill() {
	_ = a.process.Kill() // had it ended by itself, a wait for its work would have failed
	<-a.process.Ended
}

// sendTheRest runs the agent on a feed that is empty, so that it ends when its disk is.
func (a *siteAgent) sendTheRest() {
	a.look()
	a.command = append(a.command, "--from", os.DevNull)
	a.start()
	select {
	case <-a.process.Ended:
	case <-time.After(rig.Patience):
	}
	if left := a.look(); len(left) > 0 {
		a.t.Errorf("%d scans are never sent", len(left))
	}
}

func (a *siteAgent) setLinks(states ...int32) {
	for i, state := range states {
		a.links[i].Store(state)
	}
}

// look reads the scans that are on the agent's disk, oldest first, and remembers them.
func (a *siteAgent) look() (scans []*api.Scan) {
	unpacker, _ := zstd.NewReader(nil)
	defer unpacker.Close()
	paths, _ := filepath.Glob(filepath.Join(a.dir, "*.scan"))
	for _, path := range paths {
		packed, err := os.ReadFile(path)
		if err != nil {
			continue // it has just had its verdicts
		}
		scan := new(api.Scan)
		if plain, err := unpacker.DecodeAll(packed, nil); err != nil || scan.UnmarshalBinary(plain) != nil {
			a.t.Fatalf("%s is not a whole scan", path)
		}
		a.seen[path], scans = scan, append(scans, scan)
	}
	return scans
}

func (a *siteAgent) awaitStored(count int) {
	rig.Await(a.t, "scans to pile up", func() error {
		if stored := len(a.look()); stored < count {
			return fmt.Errorf("%d of %d are stored", stored, count)
		}
		return nil
	})
}

// awaitSent waits until the agent has let go of every scan up to now.
func (a *siteAgent) awaitSent() {
	nowMs := time.Now().UnixMilli()
	rig.Await(a.t, "the stored scans to be sent", func() error {
		if stored := a.look(); len(stored) > 0 && stored[0].TimeMs <= nowMs {
			return fmt.Errorf("%d are stored", len(stored))
		}
		return nil
	})
}

func (a *siteAgent) awaitAccepted(after time.Time) {
	rig.Await(a.t, "a new scan to be accepted", func() error {
		for _, r := range a.logged() {
			if r.Verdict == api.Accepted && r.TimeMs > after.UnixMilli() {
				return nil
			}
		}
		return fmt.Errorf("%d are stored", len(a.look()))
	})
}

func (a *siteAgent) logged() (all []client.Report) {
	for _, region := range regions {
		reports, err := a.console.Reports(a.t.Context(), region, a.began.UnixMilli(), time.Now().UnixMilli()+1)
		if err != nil {
			a.t.Fatal(err)
		}
		all = append(all, reports...)
	}
	return all
}
