package log

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// These tests have five nodes, so that the metadata runs whatever becomes of the spare's replicas.

// The node with the lost disk hears only nodes that have no record of the spare, and must wait for the one that has.
func TestALostDiskWaitsForALogThatNobodyPresentHasHad(t *testing.T) {
	t.Parallel()
	cl, emptied, holder, missed := spareWithout(t, "n1")
	emptied.write(20)
	if emptied.awaitSparesLeader() == holder.spec.Name {
		emptied, holder = holder, emptied // JetStream would let its first leader win again on empty votes
	}
	kill(cl.nodes...) // so that nobody remembers the spare from the beats
	must(t, os.RemoveAll(emptied.spec.Dir))
	missed.cutStoreOff(false)
	start(cl.nodes[:3]...)
	missed.awaitFolder(spare)
	missed.awaitHearingReady(cl.nodes[1])
	start(emptied)
	emptied.awaitRefusal("its disk is empty")
	if missed.send("Append", spare, 3*barrierTimeout) == nil {
		t.Error("the spare took a record without the only replica that has its first ones")
	}
	if why := emptied.status().NotReady; !strings.Contains(why, "held at the gate") {
		t.Errorf("the emptied node has left the gate, and says %q", why)
	}
	start(holder)
	cl.checkWithSpare()
}

// The other two replicas must elect a leader, although a restart makes JetStream ignore the vote of an empty log.
func TestALostDiskIsReplacedBesideALogThatIsEmptyAfterARestart(t *testing.T) {
	for name, away := range map[string][]string{"one replica missed it": {"n1"}, "it never had a leader": {"n1", "n5"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl, emptied, other, missed := spareWithout(t, away...)
			if len(away) == 1 {
				emptied.write(20)
			}
			kill(emptied, other)
			must(t, os.RemoveAll(emptied.spec.Dir))
			missed.cutStoreOff(false)
			missed.awaitFolder(spare)
			kill(missed)
			other.cutStoreOff(false)
			start(emptied, other, missed)
			cl.checkWithSpare()
		})
	}
}

// spareWithout makes the spare's log while the stores of some of its replicas are cut off. It goes to the
// two nodes that have no region, and to the first of the others.
func spareWithout(t *testing.T, away ...string) (cl *cluster, n4, n5, n1 *process) {
	cl = startCluster(t, 5, 1, 3)
	n4, n5, n1 = cl.nodes[3], cl.nodes[4], cl.nodes[0]
	cutOff := func(cut bool) {
		for _, p := range cl.nodes {
			if slices.Contains(away, p.spec.Name) {
				p.cutStoreOff(cut)
			}
		}
	}
	eventually(t, func() error {
		cutOff(false)
		for _, p := range cl.nodes {
			n4.awaitHearingReady(p)
		}
		time.Sleep(2 * newsTakes)
		cutOff(true)
		_ = n4.call("Create", Order{Region: spare}, nil) // only the log's leader would answer
		return within(2*time.Second, func() error { return n4.hasFolder(spare) })
	})
	cl.regions, cl.acknowledged[spare] = append(cl.regions, spare), map[uint64]string{}
	return cl, n4, n5, n1
}

// awaitSparesLeader waits for the beats, which can be slower than the first records.
func (p *process) awaitSparesLeader() (leader string) {
	eventually(p.c.t, func() error {
		for _, region := range p.status().Regions {
			if leader = region.Leader; region.ID == spare && leader != "" {
				return nil
			}
		}
		return fmt.Errorf("%s knows of no leader of the spare", p.spec.Name)
	})
	return leader
}

// cutStoreOff leaves the node's beats alone, so that it is still chosen for a new log.
func (p *process) cutStoreOff(cut bool) {
	for _, l := range p.storeLinksWith(p.c.nodes...) {
		l.cut.Store(cut)
	}
}

func (p *process) storeLinksWith(others ...*process) (links []*link) {
	for _, other := range others {
		for i, l := range p.linksWith(other) {
			if i%2 == 1 { // each store's link follows its bus's
				links = append(links, l)
			}
		}
	}
	return links
}

// hasFolder reports whether JetStream has begun a replica on the node, even one that has had no entry.
func (p *process) hasFolder(region string) error {
	if found, _ := filepath.Glob(filepath.Join(p.spec.Dir, "store", "jetstream", "*", "streams", region)); len(found) == 0 {
		return fmt.Errorf("%s has no folder for %s", p.spec.Name, region)
	}
	return nil
}

func (p *process) awaitFolder(region string) {
	eventually(p.c.t, func() error { return p.hasFolder(region) })
}

func (c *cluster) checkWithSpare() {
	c.t.Helper()
	awaitReady(c.nodes...)
	for _, p := range c.nodes {
		eventually(c.t, func() error {
			if len(p.status().Regions) < len(c.regions) {
				return errors.New("a node has not heard of the spare")
			}
			return nil
		})
	}
	c.check(c.nodes...)
}

// No counter shows that a's disk is old, and b has only a part of the log. Together they could outvote c.
func TestAnImageOfTheLastMomentWaitsBesideADiskThatIsBeingRefilled(t *testing.T) {
	cl, a, b, c := lagging(t)
	time.Sleep(newsTakes)
	kill(b)
	a.write(200)
	must(t, os.RemoveAll(b.spec.Dir))
	b.cutStoreOff(true)
	start(b)
	b.awaitSaying("sets its logs aside")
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
