package log

import (
	"maps"
	"os"
	"slices"
	"syscall"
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
		p.stop() // so that nothing is in memory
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
	c.check(c.nodes...)
}

// What a node lacks takes seconds to send here, as it does under the full coast's load. A catch-up
// that gives up while its records wait in the queue only has them queued again.
func TestACatchUpOverASlowLinkIsNotSentTwice(t *testing.T) {
	t.Parallel()
	const logs, records, recordBytes = 6, 20, 400_000
	cl := startCluster(t, 3, logs, 3)
	cl.recordBytes = recordBytes
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	a.write(records)
	must(t, os.RemoveAll(c.spec.Dir))
	a.stop() // so that nothing is in memory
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
		times += float64(l.carried.Load()) / (logs * records * recordBytes)
	}
	if t.Logf("the logs were sent %.2f times", times); times >= 2 {
		t.Error("that is too often")
	}
	cl.check(a, b, c)
}

// The leader trims records that it has yet to send, so the replica must begin anew at the trim.
func TestATrimDuringACatchUpIsNotDamage(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	cl.recordBytes = 200_000
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	cl.check(a, b, c)
	c.signal(syscall.SIGSTOP)
	a.write(200)
	a.stop() // so that nothing is in memory
	b.stop()
	start(a, b)
	awaitReady(a, b)
	for _, l := range slices.Concat(c.linksWith(a), c.linksWith(b)) {
		l.byteTime.Store(250) // 4 MB a second
	}
	c.signal(syscall.SIGCONT)
	eventually(t, func() error { return hasBlockWith(c.spec.Dir, "record 30\x00") })
	eventually(t, func() error { return a.call("Trim", Order{Log: "r01", Sequence: 100}, nil) })
	maps.DeleteFunc(cl.acknowledged["r01"], func(sequence uint64, _ string) bool { return sequence < 100 })
	a.write(1)
	c.readAcknowledged("r01")
	c.requireNothingSetAside()
}
