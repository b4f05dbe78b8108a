package log

import (
	"maps"
	"testing"
	"time"
)

// quietCluster has one log, whose flushed files are all older than the test's own records.
func quietCluster(t *testing.T, nodes int) (*cluster, []ownDisk) {
	c := newCluster(t, nodes, 1, nodes)
	c.recordBytes = 20_000
	var disks []ownDisk
	for _, p := range c.nodes {
		disks = append(disks, newOwnDisk(p))
	}
	start(c.nodes...)
	awaitReady(c.nodes...)
	c.nodes[0].write(20)
	restartInOrder(c.nodes...)
	return c, disks
}

func restartInOrder(nodes ...*process) {
	for _, p := range nodes {
		p.stop()
	}
	start(nodes...)
	awaitReady(nodes...)
}

// trimAllBut drops all but the newest records, which are then the only ones that must be kept.
func (p *process) trimAllBut(records uint64) {
	acknowledged := p.c.acknowledged["r01"]
	var newest uint64
	for sequence := range acknowledged {
		newest = max(newest, sequence)
	}
	kept := newest + 1 - records
	eventually(p.c.t, func() error { return p.call("Trim", Order{Log: "r01", Sequence: kept}, nil) })
	maps.DeleteFunc(acknowledged, func(sequence uint64, _ string) bool { return sequence < kept })
}

// The trim removes every record that had been flushed.
func TestAPowerCutAfterATrimPastTheSnapshotLosesNothing(t *testing.T) {
	t.Parallel()
	cl, disks := quietCluster(t, 3)
	a := cl.nodes[0]
	a.write(160)
	cl.check(cl.nodes...)
	a.trimAllBut(5)
	a.write(5)
	cl.check(cl.nodes...)
	cutPower(disks...)
	start(cl.nodes...)
	cl.check(cl.nodes...)
}

// The power goes just as the trim is applied, and in some rounds again during the recovery.
// In others the trim leaves no record at all, or one replica learns of it only as it catches up.
func TestPowerCutsAmidTrimsLoseNothingAndNeedNoAdministrator(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, disks := quietCluster(t, nodes)
			for round := range max(2, *stormFaults) {
				trimAndCutPower(c, disks, round)
				c.check(c.nodes...)
			}
			for _, p := range c.nodes {
				p.requireNothingSetAside()
			}
		})
	}
}

func trimAndCutPower(c *cluster, disks []ownDisk, round int) {
	writer, away := c.nodes[0], c.nodes[len(c.nodes)-1]
	catchesUp := away != writer && round%2 == 1
	if catchesUp {
		kill(away)
	}
	writer.write(70 + round*37%90)
	writer.trimAllBut(uint64(5 - round*5%6))
	if catchesUp {
		start(away)
		awaitReady(away)
	}
	writer.write(round % 4)
	time.Sleep(time.Duration(round*70%250) * time.Millisecond)
	cutPower(disks...)
	start(c.nodes...)
	if round%3 == 1 {
		time.Sleep(time.Duration(300+round*370%1200) * time.Millisecond)
		cutPower(disks...)
		start(c.nodes...)
	}
}
