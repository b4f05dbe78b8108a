package log

import (
	"os"
	"slices"
	"testing"
)

// What a node lacks takes seconds to send here, as it does under the full coast's load. A catch-up
// that gives up while its records wait in the queue only has them queued again.
func TestACatchUpOverASlowLinkIsNotSentTwice(t *testing.T) {
	t.Parallel()
	const regions, records, recordBytes = 6, 20, 400_000
	cl := startCluster(t, 3, regions, 3)
	cl.recordBytes = recordBytes
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	a.write(records)
	must(t, os.RemoveAll(c.spec.Dir))
	a.stop() // so that both take snapshots
	b.stop()
	start(a, b)
	awaitReady(a, b)
	links := slices.Concat(c.linksWith(a), c.linksWith(b))
	for _, l := range links {
		l.carried.Store(0)
		l.byteTime.Store(250) // 4 MB a second
	}
	start(c)
	awaitReady(c)
	var times float64
	for _, l := range links {
		times += float64(l.carried.Load()) / (regions * records * recordBytes)
	}
	if t.Logf("the logs were sent %.2f times", times); times >= 2 {
		t.Error("that is too often")
	}
	cl.check(a, b, c)
}
