package log

import (
	"os"
	"testing"
)

// The trial has run for longer, so its rosters and terms are the newer.
func TestADiskOfAnEarlierClusterTakesNoPart(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	gateway := cl.join(false)
	for range 2 {
		kill(a, b)
		start(a, b)
		a.write(20)
	}
	cl.check(a, b, c)
	kill(a, b, c)
	trial := c.copyDisk()
	for _, p := range cl.nodes[:3] {
		must(t, os.RemoveAll(p.spec.Dir))
	}
	clear(cl.acknowledged["r01"])
	start(a, b, c)
	gateway.write(5)

	kill(c)
	c.restoreDisk(trial)
	start(c)
	c.awaitRefusal("another cluster")
	gateway.write(5)
	cl.check(a, b)

	kill(c)
	must(t, os.RemoveAll(c.spec.Dir))
	start(c)
	cl.check(a, b, c)
}
