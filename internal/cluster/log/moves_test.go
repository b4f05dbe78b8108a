package log

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// If the target had a vote without any entry, it and one other replica would be a majority.
func TestAMoveWhoseTargetGotNothingOutlivesAnotherReplica(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 1, 3)
	n1, n2, n3, n4 := cl.nodes[0], cl.nodes[1], cl.nodes[2], cl.nodes[3]
	n1.write(20)
	n1.place("n1 n2 n4")
	n4.awaitReplica("r01")
	kill(n4)
	_ = within(5*time.Second, n3.hasDroppedItsLog)
	kill(n2)
	start(n4)
	cl.check(n1, n4)
}

// n2 is cut off, and takes n3 for a replica still. With the vote of n3, which has dropped the log
// and is copying it anew, n2 would have a majority of the replicas that it knows.
func TestAReplicaThatIsMovedBackElectsNobodyWhoMissedItsAbsence(t *testing.T) {
	t.Parallel()
	cl, n1, n2, n3, n4 := longLog(t, 200)
	n2.cutOff(true)
	n1.write(20)
	n1.place("n1 n2 n4")
	eventually(t, n3.hasDroppedItsLog)

	n3.cutStoreAfter(1_000_000, n1, n4)
	n1.place("n1 n3 n4")
	n3.awaitReplica("r01")
	time.Sleep(3 * time.Second)
	kill(n3)

	cl.separate([]*process{n1, n4}, []*process{n2, n3, cl.nodes[4]})
	start(n3)
	tempt(n2)
	cl.cutOnly(nil)
	eventually(t, n2.hasDroppedItsLog)
	cl.check(n1, n3, n4)
}

// n2 misses the move of its own replica, and then n1 loses its disk. A part of the log names the old members,
// of which those two are a majority. Whichever has the more would lead.
func TestALostDiskMakesNoMajorityWithANodeThatMissedAMove(t *testing.T) {
	for name, test := range map[string]struct {
		seen, missed int
		away         func(*process)
	}{
		"it is ahead, and campaigns": {200, 20, func(p *process) { p.cutStoreOff(true) }},
		"it is behind, and cut off":  {5, 200, func(p *process) { p.cutOff(true) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl, n1, n2, n3, n4 := longLog(t, test.seen)
			test.away(n2)
			n1.write(test.missed)
			time.Sleep(2 * silentAfter)
			n1.place("n1 n3 n4")
			n4.awaitReplicas("n1", "n3", "n4")

			kill(n1)
			must(t, os.RemoveAll(n1.spec.Dir))
			n1.cutStoreAfter(1_000_000, n3, n4)
			start(n1)
			_ = within(8*time.Second, func() error { return hasBlockWith(n1.spec.Dir, "record 30\x00") }) // it may get nothing
			time.Sleep(2 * time.Second)

			// All hear each other's beats, but those two stores reach only each other.
			others := cl.nodes[2:]
			cl.cutOnly(slices.Concat(n1.storeLinksWith(others...), n2.storeLinksWith(others...)))
			time.Sleep(2 * silentAfter)
			tempt(n2)
			cl.cutOnly(nil)
			cl.check(n1, n3, n4)
		})
	}
}

// longLog starts five nodes, of which the first three have a log that a new replica copies entry by entry.
func longLog(t *testing.T, records int) (cl *cluster, n1, n2, n3, n4 *process) {
	cl = startCluster(t, 5, 1, 3)
	cl.recordBytes = 13_000
	cl.nodes[0].write(records)
	cl.check(cl.nodes...)
	return cl, cl.nodes[0], cl.nodes[1], cl.nodes[2], cl.nodes[3]
}

func (p *process) cutStoreAfter(bytes int64, from ...*process) {
	for _, l := range p.storeLinksWith(from...) {
		l.cutAfter.Store(bytes)
	}
}

func (p *process) awaitReplicas(names ...string) {
	eventually(p.c.t, func() error {
		logs := p.status().Logs
		if len(logs) == 0 || !slices.Equal(logs[0].Replicas, names) || len(logs[0].Lag) < len(names) {
			return fmt.Errorf("the logs are %+v", logs)
		}
		return nil
	})
}

func (p *process) place(replicas string) {
	eventually(p.c.t, func() error { return p.call("Place", Order{Log: "r01", Text: replicas}, nil) })
}

func (p *process) hasDroppedItsLog() error {
	var has bool
	if err := p.call("HasReplica", Order{Log: "r01"}, &has); err != nil || !has {
		return err
	}
	return errors.New("the old replica is still there")
}

func (c *cluster) separate(side, rest []*process) {
	var between []*link
	for _, p := range side {
		for _, other := range rest {
			between = append(between, p.linksWith(other)...)
		}
	}
	c.cutOnly(between)
}

// cutOnly cuts some links, and mends all the others.
func (c *cluster) cutOnly(cut []*link) {
	for _, p := range c.nodes {
		for _, links := range p.links {
			for _, l := range links {
				l.cutAfter.Store(0)
				l.cut.Store(slices.Contains(cut, l))
			}
		}
	}
}
