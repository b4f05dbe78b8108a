package live_test

import (
	"path/filepath"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// The administrator has accepted the loss of what only the absent node holds. What is acknowledged afterwards must be kept,
// also once that node returns, as docs/administration.md says that it may.
func TestReportsAcknowledgedAfterAnAdmitAreExportedWhenTheAbsentNodeReturns(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4*5)
	c.Kill(0)
	traffic.awaitMore(t, 4*35) // n2 and n3 alone have these
	traffic.stop()
	c.Kill(1, 2)
	removeData(t, c, 1)
	c.Restart(0, 1)
	time.Sleep(5 * time.Second)
	coastpic(t, "admit", "--config", filepath.Join(c.Dir, "n1", "node.yaml"), "--accept-loss")
	c.AwaitReady(0, 1)

	fromMs := time.Now().UnixMilli()
	later := startTraffic(t, c)
	later.awaitMore(t, 4*50)
	later.stop()
	check := func(when string, nodes ...int) {
		for _, node := range nodes {
			for _, from := range []int64{fromMs, 0} {
				if lacking, of, err := missingFromExports(t, c, node, from, later.scans()); err != nil {
					t.Fatalf("%s, %s's export from %d fails: %v", when, c.Nodes[node].Name, from, err)
				} else if lacking > 0 {
					t.Fatalf("%s, %s's export from %d answers 200, and lacks %d of the %d reports since the admit", when, c.Nodes[node].Name, from, lacking, of)
				}
			}
		}
	}
	check("before n3 returns", 0, 1)
	c.Restart(2)
	c.AwaitReady(2)
	check("after n3 has returned", 0, 1, 2)
	c.Kill(2)
	check("after n3 has gone again", 0, 1)
}
