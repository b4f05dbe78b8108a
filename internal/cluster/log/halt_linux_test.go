package log

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/highwayhash"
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

// requireSetAsideWhole damages a stopped node, which must give its files up without JetStream deleting any first.
func requireSetAsideWhole(t *testing.T, words string, damage func(p *process, raftDir string)) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.nodes[0].write(5)
	p := c.nodes[2]
	c.check(c.nodes...)
	marker := p.markRaftLog()
	p.stop()
	damage(p, filepath.Dir(marker))
	start(p)
	p.awaitSaying(words)
	p.awaitSaying("sets its logs aside")
	c.check(c.nodes...)
	if kept, _ := filepath.Glob(p.spec.Dir + "/set-aside/jetstream/$SYS/_js_/S-*/marker"); len(kept) == 0 {
		t.Error("the Raft log was deleted before it could be set aside")
	}
}

func TestAStreamThatNeverOpensIsSetAsideWithItsRaftLog(t *testing.T) {
	requireSetAsideWhole(t, "cannot be opened", func(p *process, _ string) {
		must(t, errors.Join(os.RemoveAll(p.streamFile("obs")), os.WriteFile(p.streamFile("obs"), nil, 0o600)))
	})
}

func TestASnapshotThatCannotBeReadIsSetAsideWithItsRaftLog(t *testing.T) {
	requireSetAsideWhole(t, "the snapshot of r01 cannot be read", garbleSnapshot)
}

// With entries after it, JetStream meets the snapshot on another path.
func TestASnapshotThatCannotBeReadAfterAKillIsSetAsideToo(t *testing.T) {
	requireSetAsideWhole(t, "the snapshot of r01 cannot be read or restored", func(p *process, raftDir string) {
		start(p)
		p.c.check(p.c.nodes...)
		kill(p)
		garbleSnapshot(p, raftDir)
	})
}

// garbleSnapshot keeps the checksum right, so that the scrub passes it, and it is JetStream that meets the nonsense.
func garbleSnapshot(p *process, raftDir string) {
	snapshots, _ := filepath.Glob(raftDir + "/snapshots/snap.*")
	if len(snapshots) != 1 {
		p.c.t.Fatalf("a node that has stopped in good order has the snapshots %v", snapshots)
	}
	content, err := os.ReadFile(snapshots[0])
	must(p.c.t, err)
	const membersAt = 20 // after their length, and before the stream's state
	content = append(content[:membersAt+binary.LittleEndian.Uint32(content[membersAt-4:])], "nonsense"...)
	key := sha256.Sum256([]byte(filepath.Base(raftDir)))
	must(p.c.t, os.WriteFile(snapshots[0], binary.LittleEndian.AppendUint64(content, highwayhash.Sum64(content, key[:])), 0o600))
}
