package log

import (
	"os"
	"testing"
	"time"
)

// Two whole disks are a majority, though one of them has nothing of a log that was made while it was away.
func TestANodeThatMissedTheMakingOfALogHelpsToElectItsLeader(t *testing.T) {
	cl, a, b, c := lagging(t)
	eventually(t, func() error {
		c.cutOff(false)
		awaitReady(cl.nodes...)
		time.Sleep(newsTakes)
		c.cutOff(true)
		return a.call("Create", Order{Region: spare}, new(bool))
	})
	cl.regions, cl.acknowledged[spare] = append(cl.regions, spare), map[uint64]string{}
	a.write(20)
	kill(a, b)
	must(t, os.RemoveAll(b.spec.Dir))
	c.cutOff(false)
	start(a, b)
	cl.check(a, b, c)
}
