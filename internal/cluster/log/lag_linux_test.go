package log

import (
	"testing"
	"time"
)

// The replica falls ever further behind, and its files are not to blame.
func TestASlowDiskCostsNoMemoryAndCatchesUp(t *testing.T) {
	t.Parallel()
	const records, recordBytes, mostBytes = 200, 1 << 20, 130 << 20
	c := newCluster(t, 3, 1, 3)
	c.recordBytes = recordBytes
	slow := c.nodes[2]
	newOwnDisk(slow)
	start(c.nodes...)
	awaitReady(c.nodes...)
	mend := slowDisk(slow, 5*time.Second, 0)
	c.nodes[0].write(records)
	for _, p := range c.nodes {
		var bytes uint64
		time.Sleep(time.Second) // the newest entries stay in memory for a moment
		if must(t, p.call("LiveBytes", Order{}, &bytes)); bytes > mostBytes {
			t.Errorf("%s holds %d MiB", p.spec.Name, bytes>>20)
		}
	}
	mend()
	c.check(c.nodes...)
	slow.requireNothingSetAside()
}
