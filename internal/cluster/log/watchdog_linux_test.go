package log

import (
	"os"
	"testing"
	"time"
)

// The replica advances all the while, so it is not stuck, and its files are not to blame.
func TestAReplicaThatFallsEverFurtherBehindStartsAfresh(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	slow := c.nodes[2]
	newOwnDisk(slow)
	start(c.nodes...)
	awaitReady(c.nodes...)
	marker := slow.markRaftLog()
	stop := writeMeanwhile(c.nodes[:2]...)
	mend := slowDisk(slow, 500*time.Millisecond, 0)
	slow.awaitRefusal("is more than 25s behind")
	mend()
	stop()
	c.check(c.nodes...)
	if _, err := os.Stat(marker); err != nil {
		t.Errorf("the Raft log was deleted or set aside: %v", err)
	}
}
