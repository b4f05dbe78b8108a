package log

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// markRaftLog returns a file that lasts for as long as the node keeps its one region's Raft log.
func (p *process) markRaftLog() string {
	groups, _ := filepath.Glob(p.spec.Dir + "/store/jetstream/$SYS/_js_/S-*")
	must(p.c.t, os.WriteFile(groups[0]+"/marker", nil, 0o600))
	return groups[0] + "/marker"
}

func (p *process) streamFile(name string) string {
	return filepath.Join(p.spec.Dir, "store/jetstream/$G/streams/r01", name)
}

// The gate sees room, and then the first thing that JetStream writes for the stream is refused.
func TestADiskThatFillsAsTheStoreStartsKeepsItsRaftLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.nodes[0].write(5)
	p := c.nodes[2]
	marker := p.markRaftLog()
	p.stop()
	must(t, errors.Join(os.Remove(p.streamFile("meta.inf")), os.Symlink("/dev/full", p.streamFile("meta.inf.tmp"))))
	start(p)
	p.awaitSaying("Stream create failed")
	c.nodes[0].write(5)
	awaitReady(p)
	c.check(c.nodes...)
	if _, err := os.Stat(marker); err != nil {
		t.Errorf("the Raft log was deleted or set aside: %v", err)
	}
}

func TestAStreamThatNeverOpensIsSetAsideWithItsRaftLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.nodes[0].write(5)
	p := c.nodes[2]
	p.stop()
	must(t, errors.Join(os.RemoveAll(p.streamFile("obs")), os.WriteFile(p.streamFile("obs"), nil, 0o600)))
	start(p)
	p.awaitSaying("sets its logs aside")
	awaitReady(p)
	c.check(c.nodes...)
	if kept, _ := filepath.Glob(p.spec.Dir + "/*/jetstream/$SYS/_js_/S-*"); len(kept) != 2 {
		t.Errorf("want the old Raft log beside the new one, and found %v", kept)
	}
}
