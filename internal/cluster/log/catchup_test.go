package log

import (
	"bytes"
	"os"
	"slices"
	"testing"
)

// An emptied node needs 64 MB from two peers, over links of 4 MB a second. So it takes at least 8 s, and
// catch-ups wait behind each other, as they do under the full coast's load.
func BenchmarkCatchUpOverSlowLinks(b *testing.B) {
	c := startCluster(b, 3, 8, 3)
	c.recordBytes = 200_000
	peers, emptied := c.nodes[:2], c.nodes[2]
	kill(emptied)
	peers[0].write(40)
	for _, p := range peers {
		p.stop() // so that it takes snapshots
	}
	start(peers...)
	awaitReady(peers...)
	for _, l := range slices.Concat(emptied.linksWith(peers[0]), emptied.linksWith(peers[1])) {
		l.byteTime.Store(250)
	}
	for b.Loop() {
		kill(emptied)
		must(b, os.RemoveAll(emptied.spec.Dir))
		start(emptied)
		awaitReady(emptied)
	}
	output, _ := os.ReadFile(emptied.spec.Dir + ".txt")
	b.ReportMetric(float64(bytes.Count(output, []byte("' stalled")))/float64(b.N), "stalls/op")
	c.check(c.nodes...)
}
