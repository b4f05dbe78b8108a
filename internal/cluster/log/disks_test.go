package log

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestABadDiskIsReplacedUnaided(t *testing.T) {
	for words, spoil := range map[string]func(*process){
		"its disk is empty": func(p *process) {
			kill(p)
			must(p.c.t, os.RemoveAll(p.spec.Dir))
			p.cutStoreOff(true) // or it would not say so for long
			start(p)
			p.awaitRefusal("its disk is empty")
			p.cutStoreOff(false)
		},
		"its disk is older": func(p *process) {
			old := p.copyDisk()
			p.write(1)
			p.stop() // a start is sure to be heard of, however busy the machine
			start(p)
			awaitReady(p.c.nodes...)
			p.c.nodes[1].awaitHearingReady(p)
			kill(p)
			p.restoreDisk(old)
			start(p)
			p.awaitSaying("its disk is older")
		},
		"it is damaged while it runs": func(p *process) {
			eventually(p.c.t, func() error { return hasBlockWith(p.spec.Dir, "record 30\x00") })
			must(p.c.t, p.call("Flush", Order{}, nil))
			eventually(p.c.t, func() error { return p.hasFlushed("record 5\x00") })
			p.damage("record 5\x00", flipBit)
			p.awaitSaying("its logs are damaged")
			p.awaitSaying("sets its logs aside")
		},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2, 3)
			bad := c.nodes[0]
			bad.write(20)
			stop := writeMeanwhile(c.nodes[1])
			spoil(bad)
			awaitReady(bad)
			stop()
			kill(c.nodes[1])
			c.check(bad, c.nodes[2])
		})
	}
}

func (p *process) hasFlushed(text string) error {
	for path := range blocksWith(p.spec.Dir, text) {
		if filepath.Ext(path) == ".sst" {
			return nil
		}
	}
	return errors.New("it is only in the write-ahead log")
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
	for _, log := range c.logs {
		for _, r := range c.nodes[2].readAcknowledged(log) {
			if stamp := time.UnixMilli(r.StampMs); stamp.Before(began.Add(-time.Second)) || time.Until(stamp) > time.Second {
				t.Fatalf("%s has a stamp %v from now", log, time.Until(stamp))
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

	kill(full) // and now it is full as the store starts
	_ = os.WriteFile(ballast, make([]byte, 128<<20), 0o600)
	start(full)
	full.awaitRefusal("its disk is full")
	must(t, os.Remove(ballast))
	awaitReady(full)
	full.requireNothingSetAside()
	stop()
	kill(c.nodes[1])
	c.check(full, c.nodes[2])
}

func (p *process) requireNothingSetAside() {
	if output, _ := os.ReadFile(p.spec.Dir + ".txt"); bytes.Contains(output, []byte("sets its logs aside")) {
		p.c.t.Errorf("%s took its logs for damaged", p.spec.Name)
	}
}

func TestALoneNodeWithADamagedDiskWaitsForAnAdministrator(t *testing.T) {
	for name, change := range map[string]func([]byte, int) []byte{"cut": cutAt, "flipped": flipBit} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1, 1)
			p := c.nodes[0]
			p.write(40)
			kill(p)
			p.damage("record 20\x00", change)
			start(p)
			p.awaitRefusal("no other")
			must(t, Admit(p.spec.Dir))
			clear(c.acknowledged["r01"])
			c.check(p)
		})
	}
}
