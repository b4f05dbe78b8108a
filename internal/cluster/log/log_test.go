package log

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestClustersOfEachSizeSurviveAMinority(t *testing.T) {
	for _, size := range []struct{ nodes, replicas, failures int }{{1, 1, 0}, {3, 3, 1}, {5, 3, 1}, {5, 5, 2}, {9, 3, 1}} {
		t.Run(fmt.Sprintf("%d nodes %d replicas", size.nodes, size.replicas), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size.nodes, 3, size.replicas)
			survivor := c.nodes[size.nodes-1]
			survivor.write(5)
			for _, log := range survivor.status().Logs {
				if len(log.Replicas) != size.replicas {
					t.Errorf("%s is on %v", log.ID, log.Replicas)
				}
			}
			kill(c.nodes[:size.failures]...)
			survivor.write(5)
			start(c.nodes[:size.failures]...)
			awaitReady(c.nodes...)
			kill(c.nodes...)
			start(c.nodes...)
			c.check(c.nodes...)
		})
	}
}

func TestEachNodeMayBeKilledFrozenOrCutOffUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 3)
	stop := writeMeanwhile(c.nodes...)
	kill(c.nodes[0])
	c.nodes[1].write(10)
	start(c.nodes[0])
	awaitReady(c.nodes...)

	c.nodes[1].signal(syscall.SIGSTOP)
	c.nodes[2].write(10)
	c.nodes[1].signal(syscall.SIGCONT)
	awaitReady(c.nodes...)

	c.nodes[2].cutOff(true)
	c.nodes[0].write(10)
	c.nodes[2].awaitRefusal("majority")
	if c.nodes[2].send("Append", "r01", time.Second) == nil {
		t.Error("a node that is cut off acknowledged a record")
	}
	c.nodes[2].cutOff(false)
	stop()
	c.check(c.nodes...)
}

func TestLeadersSpreadOverTheNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 6, 3)
	eventually(t, func() error {
		led := map[string]int{}
		for _, log := range c.nodes[0].status().Logs {
			led[log.Leader]++
		}
		if led["n1"] != 2 || led["n2"] != 2 || led["n3"] != 2 {
			return fmt.Errorf("logs led: %v", led)
		}
		return nil
	})
}

func TestANodeWithoutLogsAppendsAndKnowsThePlacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	edge := c.join(false)
	edge.write(5)
	if replicas := edge.status().Logs[0].Replicas; !slices.Equal(replicas, []string{"n1", "n2", "n3"}) {
		t.Errorf("it places the log on %v", replicas)
	}
	kill(edge, c.nodes[0]) // two of four nodes, but one of three voters
	c.check(c.nodes[1:3]...)
}

func TestAStrangerCannotJoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.certificate = selfSigned(t)
	stranger := c.declare(false)
	stranger.introduce()
	start(stranger)
	stranger.awaitSaying("handshake error")
	if stranger.send("Append", "r01", time.Second) == nil || len(c.nodes[0].status().Nodes) != 3 {
		t.Error("a node with another authority's certificate was heard")
	}
}

func TestTrim(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	p := c.nodes[0]
	for range 6 {
		p.write(1)
		time.Sleep(2 * time.Millisecond)
	}
	records := p.readAcknowledged("r01")
	middle := records[len(records)-3]
	must(t, p.call("Trim", Order{Log: "r01"}, nil))
	eventually(t, func() error { return p.call("Trim", Order{Log: "r01", Sequence: middle.Sequence}, nil) })
	kill(c.nodes...)
	start(c.nodes...)
	awaitReady(c.nodes...)
	for _, p := range c.nodes {
		var kept []Record
		if must(t, p.call("Read", Order{Log: "r01"}, &kept)); kept[0] != middle {
			t.Errorf("%s begins with %v, want %v", p.spec.Name, kept[0], middle)
		}
		if err := p.call("Read", Order{Log: "r01", Sequence: 1}, &kept); err == nil || !strings.Contains(err.Error(), "trimmed") {
			t.Errorf("reading what was trimmed gave %v", err)
		}
	}
}
