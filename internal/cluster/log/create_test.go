package log

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

const spareFirst = 5000

// beginSpare has a further log listed, and does not wait for it to be founded.
func (p *process) beginSpare() {
	for _, other := range p.c.nodes {
		p.awaitHearingReady(other)
	}
	eventually(p.c.t, func() error {
		_ = p.call("Create", Order{Log: spare, Sequence: spareFirst, Duration: time.Second}, nil)
		return p.hasReplica(spare)
	})
	p.c.logs, p.c.acknowledged[spare] = append(p.c.logs, spare), map[uint64]string{}
}

func (p *process) awaitFounded() {
	eventually(p.c.t, func() error { return p.call("Create", Order{Log: spare, Duration: time.Second}, nil) })
}

// A log is made while c is away, and then b loses its disk.
func TestALogThatAReplicaHasMissedIsNotFoundedAndHoldsNobodyUp(t *testing.T) {
	cl, a, b, c := lagging(t)
	c.cutStoreOff(true)
	a.beginSpare()
	if a.send("Append", spare, 2*time.Second) == nil {
		t.Fatal("it takes records without c")
	}
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))
	time.Sleep(2 * silentAfter) // a gives up the lead
	c.cutStoreOff(false)
	start(b)
	for _, p := range cl.nodes {
		p.awaitFounded()
	}
	cl.checkWithSpare()
	if first := a.readAcknowledged(spare)[0].Sequence; first != spareFirst {
		t.Errorf("it begins at %d", first)
	}
}

// With five nodes, the spare goes to the two that have no log, and to the first of the others.

// The node with the lost disk hears only nodes that have no record of the spare, and must wait for the one that has.
func TestALostDiskWaitsForALogThatNobodyPresentHasHad(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 1, 3)
	missed, emptied, holder := cl.nodes[0], cl.nodes[3], cl.nodes[4]
	emptied.beginSpare()
	emptied.awaitFounded()
	missed.cutStoreOff(true)
	emptied.write(20)
	kill(cl.nodes...) // so that nobody remembers anything from the beats
	must(t, os.RemoveAll(emptied.spec.Dir))
	missed.cutStoreOff(false)
	start(cl.nodes[:3]...)
	missed.awaitHearingReady(cl.nodes[1])
	start(emptied)
	emptied.awaitRefusal("its disk is empty")
	if missed.send("Append", spare, 9*time.Second) == nil {
		t.Error("the spare took a record without the only replica that has its first ones")
	}
	emptied.awaitRefusal("its disk is empty")
	start(holder)
	cl.checkWithSpare()
}

func TestALostDiskIsReplacedBesideALogThatIsEmptyAfterARestart(t *testing.T) {
	for name, away := range map[string][]int{"one replica missed it": {0}, "it never had a leader": {0, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl := startCluster(t, 5, 1, 3)
			missed, emptied, other := cl.nodes[0], cl.nodes[3], cl.nodes[4]
			for _, i := range away {
				cl.nodes[i].cutStoreOff(true)
			}
			emptied.beginSpare()
			missed.awaitReplica(spare)
			kill(emptied, other, missed)
			must(t, os.RemoveAll(emptied.spec.Dir))
			cl.cutOnly(nil)
			start(emptied, other, missed)
			cl.checkWithSpare()
		})
	}
}

func (p *process) hasReplica(log string) error {
	var has bool
	if err := p.call("HasReplica", Order{Log: log}, &has); err != nil || has {
		return err
	}
	return fmt.Errorf("%s has no replica of %s", p.spec.Name, log)
}

func (p *process) awaitReplica(log string) {
	eventually(p.c.t, func() error { return p.hasReplica(log) })
}

func (c *cluster) checkWithSpare() {
	c.t.Helper()
	awaitReady(c.nodes...)
	for _, p := range c.nodes {
		eventually(c.t, func() error {
			if len(p.status().Logs) < len(c.logs) {
				return errors.New("a node has not heard of the spare")
			}
			return nil
		})
	}
	c.check(c.nodes...)
}
