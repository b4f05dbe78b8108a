package live_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// crowdWithStrangers lets a node have 1,024 files, and holds that many idle connections to it for a while. They show no token.
func crowdWithStrangers(t *testing.T, c *rig.Cluster, node int, lasts time.Duration) {
	const files = 1024
	if err := unix.Prlimit(c.Nodes[node].PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil); err != nil {
		t.Error(err)
	}
	for range files + 50 {
		if conn, err := net.DialTimeout("tcp", strings.TrimPrefix(c.Nodes[node].URL, "http://"), time.Second); err == nil {
			defer conn.Close()
		}
	}
	time.Sleep(lasts)
}

// awaitStoreFlush returns just after a node's store has written a new table, which it does at least every 32 s.
func awaitStoreFlush(c *rig.Cluster, node int) {
	tables := func() []string {
		names, _ := filepath.Glob(filepath.Join(c.Nodes[node].DataDir, "log", "store", "*.sst"))
		return names
	}
	before := tables()
	for began := time.Now(); slices.Equal(before, tables()) && time.Since(began) < 40*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
}

// No disk is harmed here, and no process is killed.
func TestAShortageOfOpenFilesLosesNoAcknowledgedReport(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	var crowds sync.WaitGroup
	var crowded atomic.Bool
	for node := range c.Nodes {
		crowds.Go(func() {
			awaitStoreFlush(c, node)
			crowded.Store(true)
			crowdWithStrangers(t, c, node, 4*time.Second)
		})
	}
	site := c.Client(c.SiteTokens["west"])
	var saved []*api.Scan
	for ; !crowded.Load(); time.Sleep(500 * time.Millisecond) {
		// The store keeps a record of over 1 KB in a file of values, which it opens only when that is first read.
		scan := scanAt("west", time.Now().UnixMilli())
		for i := range 100 {
			more := scan.Tracks[i%vessels]
			more.Label, more.Lat = fmt.Sprint("more-", i), more.Lat+0.0007*float64(i+1)
			scan.Tracks = append(scan.Tracks, more)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if ack, err := site.Post(ctx, scan); err == nil && ack.Counts.Accepted == len(scan.Tracks) {
			saved = append(saved, scan)
		}
		cancel()
	}
	crowds.Wait()
	for _, n := range c.Nodes {
		said, _ := os.ReadFile(filepath.Join(c.Dir, n.Name, "node.log"))
		for line := range strings.Lines(string(said)) {
			if strings.Contains(line, "sets its logs aside") {
				t.Errorf("%s has given up sound logs: %.420s", n.Name, line)
			}
		}
	}
	if err := holdsWithin(30*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1, 2) }); err != nil {
		t.Fatalf("%d scans were acknowledged, and now %v%s", len(saved), err, readinessOf(t, c, 0, 1, 2))
	}
	c.AwaitReady(0)
	checkKept(t, c, 0, saved)
}
