package log

import (
	"slices"
	"testing"

	"coastpic/internal/cluster/log/gate"
)

// The node with the old history never passes the gate here: it runs all along, behind a partition.
func TestAnOldHistoryThatKeptRunningIsFenced(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	old := b.copyDisk()
	a.write(40) // too few for their hashes to be compared
	a.cutOff(true)
	kill(b)
	b.restoreDisk(old)
	must(t, gate.Override(b.spec.Dir))
	clear(cl.acknowledged["r01"])
	start(b, c)
	c.write(5)

	// With only the logs' links back, it has no way to hear the news. c is down, so b would vote for it.
	kill(c)
	for _, l := range []*link{a.links["n2"][1], b.links["n1"][1]} {
		l.cut.Store(false)
	}
	tempt(b)
	a.cutOff(false)
	a.awaitRefusal("began without it")
	start(c)
	cl.check(a, b, c)
}

// The two missing nodes are the majority of one region, whose records must survive, and each has
// another history of other regions, which must not.
func TestTwoMissingNodesAreFencedAndKeepWhatOnlyTheyHold(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 5, 3)
	cl.check(cl.nodes...)
	admitted, lagging, missing := cl.nodes[0], cl.nodes[1], cl.nodes[3:]
	regions := admitted.status().Regions
	i := slices.IndexFunc(regions, func(r RegionState) bool {
		return slices.Contains(r.Replicas, "n1") && slices.Contains(r.Replicas, "n2") && r.Replicas[2] > "n3"
	})
	forked := regions[i].ID
	kill(lagging)
	old := admitted.copyDisk()
	missing[0].write(20)
	kill(admitted, missing[0], missing[1])
	admitted.restoreDisk(old)
	must(t, gate.Override(admitted.spec.Dir))
	for _, region := range regions {
		if slices.Contains(region.Replicas, "n1") {
			clear(cl.acknowledged[region.ID])
		}
	}
	start(admitted, lagging)
	admitted.awaitSaying("has overridden the gate")
	for range 5 {
		eventually(t, func() error { return cl.nodes[2].send("Append", forked, patience/10) })
	}

	start(missing...)
	for _, p := range missing {
		p.awaitRefusal("began without it")
	}
	must(t, gate.Override(missing[0].spec.Dir))
	cl.check(cl.nodes...)
}
