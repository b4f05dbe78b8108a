package log

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"coastpic/internal/cluster/log/gate"
)

func TestABadDiskIsReplacedUnaided(t *testing.T) {
	for words, spoil := range map[string]func(*process){
		"its disk is empty": func(p *process) {
			kill(p)
			must(p.c.t, os.RemoveAll(p.spec.Dir))
			start(p)
		},
		"its disk is older": func(p *process) {
			old := p.copyDisk()
			p.write(1)
			p.stop() // a start is sure to raise the counter, however busy the machine
			start(p)
			awaitReady(p.c.nodes...)
			p.c.nodes[1].awaitHearingReady(p)
			kill(p)
			p.restoreDisk(old)
			start(p)
		},
		"is damaged after": func(p *process) { // while it runs
			eventually(p.c.t, func() error { return hasBlockWith(p.spec.Dir, "record 30\x00") })
			p.damage("record 5\x00", flipBit)
		},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2, 3)
			bad := c.nodes[0]
			bad.write(20)
			stop := writeMeanwhile(c.nodes[1])
			spoil(bad)
			bad.awaitSaying(words)
			bad.awaitSaying("sets its logs aside")
			awaitReady(bad)
			stop()
			kill(c.nodes[1])
			c.check(bad, c.nodes[2])
		})
	}
}

func (p *process) awaitHearingReady(other *process) {
	eventually(p.c.t, func() error {
		for _, node := range p.status().Nodes {
			if node.Name == other.spec.Name && node.NotReady == "" {
				return nil
			}
		}
		return errors.New("it is not heard to be ready")
	})
}

func TestAMajorityRestartsWithoutTheRest(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("this system cannot show that a disk is unchanged")
	}
	t.Parallel()
	c := startCluster(t, 3, 2, 3)
	c.nodes[0].write(10)
	kill(c.nodes[0], c.nodes[1])
	if c.nodes[2].send("Append", "r01", 2*time.Second) == nil {
		t.Error("a minority acknowledged a record")
	}
	start(c.nodes[1])
	c.check(c.nodes[1:]...)
	kill(c.nodes[1:]...)
	start(c.nodes[:2]...)
	c.check(c.nodes[:2]...)
}

// A copy of a disk is as doubtful as a disk after a reboot, so copies stand in for one.
func TestDoubtfulDisksRestartTogetherOrByOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 3)
	reboot := func() {
		kill(c.nodes...)
		for _, p := range c.nodes {
			p.restoreDisk(p.copyDisk())
		}
	}
	stop := writeMeanwhile(c.nodes...)
	c.nodes[0].write(10)
	reboot()
	stop()
	start(c.nodes...)
	c.check(c.nodes...)

	reboot()
	start(c.nodes[:2]...)
	for _, p := range c.nodes[:2] {
		p.awaitRefusal("only n3 can say")
		kill(p) // a restart must not settle the doubt
		start(p)
		p.awaitRefusal("only n3 can say")
	}
	for _, p := range c.nodes[:2] {
		must(t, gate.Override(p.spec.Dir))
	}
	c.check(c.nodes[:2]...)
}

func TestAnOverrideRevivesAnEmptyDiskBesideOneSurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 3)
	c.check(c.nodes...) // so the survivor has everything
	emptied := c.nodes[1]
	kill(c.nodes[0], emptied)
	must(t, os.RemoveAll(emptied.spec.Dir))
	start(emptied)
	emptied.awaitRefusal("its disk is empty")
	must(t, gate.Override(emptied.spec.Dir))
	c.check(c.nodes[1:]...)
}

func TestAClockThatStepsNeverReachesTheStamps(t *testing.T) {
	t.Parallel()
	began := time.Now()
	c := startCluster(t, 3, 3, 3)
	stop := writeMeanwhile(c.nodes...)
	for i, step := range []time.Duration{time.Hour, -time.Hour} {
		p := c.nodes[i]
		must(t, p.call("StepClock", Order{Duration: step}, nil))
		p.awaitRefusal("clock")
		p.write(3)

		kill(p)
		p.spec.ClockStep = step
		start(p)
		p.awaitRefusal("this machine's clock")
		p.write(3)
		must(t, p.call("StepClock", Order{}, nil))
		awaitReady(p)
	}
	stop()
	c.check(c.nodes...)
	for _, region := range c.regions {
		for _, r := range c.nodes[2].readAcknowledged(region) {
			if stamp := time.UnixMilli(r.StampMs); stamp.Before(began.Add(-time.Second)) || time.Until(stamp) > time.Second {
				t.Fatalf("%s has a stamp %v from now", region, time.Until(stamp))
			}
		}
	}
}

func TestAFullDiskLosesNothingAndRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, 3)
	c.recordBytes = 13_000
	full := c.nodes[0]
	must(t, os.Mkdir(full.spec.Dir, 0o700))
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", full.spec.Dir).CombinedOutput(); err != nil {
		t.Skipf("a small disk needs the right to mount one: %s", output)
	}
	t.Cleanup(func() { kill(full); must(t, exec.Command("umount", full.spec.Dir).Run()) })
	start(c.nodes...)
	awaitReady(c.nodes...)
	stop := writeMeanwhile(c.nodes...)
	full.write(10)

	ballast := full.spec.Dir + "/ballast"
	_ = os.WriteFile(ballast, make([]byte, 128<<20), 0o600)
	full.awaitRefusal("its disk is full")
	c.nodes[1].write(10)
	must(t, os.Remove(ballast))
	awaitReady(full)
	stop()
	kill(c.nodes[1])
	c.check(full, c.nodes[2])
}

// Only an override can give replicas different histories. The node with the old one must not vote with it,
// as its term may be the higher.
func TestAReplicaWithAnotherHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	old := b.copyDisk()
	a.write(200)
	for range 4 { // each election raises the term
		kill(a, b)
		start(a, b)
		a.write(1)
	}
	kill(a, b)
	b.restoreDisk(old)
	must(t, gate.Override(b.spec.Dir))
	clear(cl.acknowledged["r01"])
	start(b, c)
	c.write(300)
	awaitReady(b)

	start(a)
	a.awaitSaying("sets its logs aside")
	cl.check(a, b, c)
	a.awaitSaying("its disk is older")
}

// The same, with no wait for the admitted node to catch up.
func TestAnotherHistoryIsReplacedHoweverEarlyItReturns(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	old := b.copyDisk()
	a.write(200)
	kill(a, b)
	b.restoreDisk(old)
	must(t, gate.Override(b.spec.Dir))
	clear(cl.acknowledged["r01"])
	start(b, c)
	c.write(300)

	start(a)
	a.awaitSaying("sets its logs aside")
	cl.check(a, b, c)
}

// Raft is content here, so nothing but the hashes can find the odd replica.
func TestAReplicaIsOutvotedOnItsHashesAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	odd := c.nodes[0]
	odd.write(100)
	c.check(c.nodes...)
	must(t, odd.call("Mishash", Order{Region: "r01"}, nil))
	odd.awaitSaying("differs from the other replicas")
	odd.awaitSaying("sets its logs aside")
	c.check(c.nodes...)
}
