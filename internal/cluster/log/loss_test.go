package log

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// Each of these would lose acknowledged records on Raft alone.
// They begin alike: records are acknowledged by a and b while c is away.

func lagging(t *testing.T) (cl *cluster, a, b, c *process) {
	t.Parallel()
	cl = startCluster(t, 3, 1, 3)
	cl.recordBytes = 13_000
	a, b, c = cl.nodes[0], cl.nodes[1], cl.nodes[2]
	a.write(20)
	cl.check(cl.nodes...)
	return cl, a, b, c
}

// tempt gives a minority's survivors time to elect a leader and overwrite history.
func tempt(p *process) {
	eventually(p.c.t, func() error { return p.call("Status", Order{}, new(Status)) }) // or the append would fail at once
	_ = p.send("Append", "r01", 5*time.Second)
}

// resumeWithout starts b and c, of which b must refuse to vote, and a only after they have been tempted.
func (c *cluster) resumeWithout(a *process, refusal string) {
	start(c.nodes[1:]...)
	tempt(c.nodes[2])
	c.nodes[1].awaitRefusal(refusal)
	start(a)
	c.check(c.nodes...)
}

func TestLossWhenAnEmptyDiskVotesMidwayThroughCatchingUp(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c)
	a.write(400)
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))

	// b and c each get about a fifth of what they lack from a, and a dies.
	links := slices.Concat(a.linksWith(b), a.linksWith(c))
	for _, l := range links {
		l.cutAfter.Store(1_000_000)
	}
	start(b, c)
	b.awaitRefusal("its disk is empty")
	time.Sleep(time.Second)
	kill(a)
	tempt(c)

	for _, l := range links {
		l.cutAfter.Store(0)
	}
	a.cutOff(false)
	start(a)
	cl.check(a, b, c)
}

func TestLossWhenAnOldDiskVotes(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c) // c last hears of b before the copy is made, so it cannot know that the copy is old
	old := b.copyDisk()
	a.write(100)
	kill(a, b)
	b.restoreDisk(old)
	cl.resumeWithout(a, "only n1 can say")
}

func TestLossWhenABitFlips(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c)
	a.write(400)
	b.readAcknowledged("r01")
	b.stop()
	kill(a)
	b.damage("record 100\x00", flipBit)
	cl.resumeWithout(a, "damaged")
}

func TestLossWhenAFileIsCut(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c)
	a.write(100)
	b.readAcknowledged("r01")
	kill(a, b)
	b.damage("record 50\x00", cutAt)
	cl.resumeWithout(a, "damaged")
}

// copyDisk copies the node's files as a snapshot would, all at one instant.
func (p *process) copyDisk() string {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	copied := filepath.Join(p.c.t.TempDir(), "copy")
	eventually(p.c.t, func() error {
		return errors.Join(os.RemoveAll(copied), exec.Command("cp", "-a", p.spec.Dir, copied).Run())
	})
	return copied
}

func (p *process) restoreDisk(copied string) {
	must(p.c.t, os.RemoveAll(p.spec.Dir))
	must(p.c.t, exec.Command("cp", "-a", copied, p.spec.Dir).Run())
}

// damage changes, in place, every file that holds some text.
func (p *process) damage(text string, change func(block []byte, at int) []byte) {
	blocks := blocksWith(filepath.Join(p.spec.Dir, "store"), text)
	if len(blocks) == 0 {
		p.c.t.Fatalf("%q is not on the disk", text)
	}
	for path, block := range blocks {
		changed := change(block, bytes.Index(block, []byte(text)))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(p.c.t, err)
		if _, err = file.Write(changed); len(changed) < len(block) {
			err = file.Truncate(int64(len(changed)))
		}
		must(p.c.t, errors.Join(err, file.Close()))
	}
}

func blocksWith(dir, text string) map[string][]byte {
	blocks := map[string][]byte{}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			blocks[path] = data
		}
		return nil
	})
	return blocks
}

func hasBlockWith(dir, text string) error {
	if len(blocksWith(dir, text)) == 0 {
		return errors.New("nothing has been copied yet")
	}
	return nil
}

func flipBit(block []byte, at int) []byte {
	block[at] ^= 1
	return block
}

func cutAt(block []byte, at int) []byte { return block[:at] }

// Perhaps nobody remembers that a's disk was newer, and b has only a part of the log. Together they could outvote c.
func TestAnImageOfTheLastMomentWaitsBesideADiskThatIsBeingRefilled(t *testing.T) {
	cl, a, b, c := lagging(t)
	time.Sleep(newsTakes)
	kill(b)
	a.write(200)
	must(t, os.RemoveAll(b.spec.Dir))
	b.cutStoreOff(true)
	start(b)
	b.awaitRefusal("its disk is empty")
	links := b.storeLinksWith(a, c)
	for _, l := range links {
		l.cutAfter.Store(1_000_000)
	}
	b.cutStoreOff(false)
	_ = within(10*time.Second, func() error { return hasBlockWith(b.spec.Dir, "record 2\x00") })
	time.Sleep(time.Second)
	b.cutStoreOff(true)
	a.write(3)
	old := a.copyDisk()
	c.write(2)
	kill(a)
	a.restoreDisk(old)
	time.Sleep(2 * silentAfter)
	for _, l := range links {
		l.cutAfter.Store(0)
	}
	b.cutStoreOff(false)
	c.cutStoreOff(true)
	start(a)
	time.Sleep(8 * time.Second)
	_ = a.send("Append", "r01", 8*time.Second)
	c.cutStoreOff(false)
	cl.check(a, b, c)
}

// a cannot prove its disk current, and b has yet to get any entry. Neither may wait for the other.
func TestASuspectDiskStartsBesideOneThatIsStillEmpty(t *testing.T) {
	cl, a, b, c := lagging(t)
	time.Sleep(newsTakes)
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))
	b.cutStoreOff(true)
	start(b)
	b.awaitReplica("r01")
	kill(a)
	a.restoreDisk(a.copyDisk())
	time.Sleep(2 * silentAfter)
	b.cutStoreOff(false)
	start(a)
	cl.check(a, b, c)
}
