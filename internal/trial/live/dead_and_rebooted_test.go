package live_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/trial/rig"
)

// Five replicas survive the loss of any two. Here one is lost, and two others are rebooted, one after the other.
// Three replicas that never stopped have all that was committed, so a rebooted one can catch up from them.
func TestFiveReplicasSurviveOneDeadMachineAndRebootsInTurn(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 5, "--replicas", "5")
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4)
	traffic.stop()
	c.Kill(4)
	for _, node := range []int{3, 2} {
		passForRebooted(t, c, node)
		c.Restart(node)
		if err := holdsWithin(30*time.Second, func() error { return launch.Ready(t.Context(), c.Nodes[node].URL) }); err != nil {
			t.Errorf("%s has not rejoined: %v", c.Nodes[node].Name, err)
			passForRebooted(t, c, 2)
			c.Restart(2)
			break
		}
	}
	if err := holdsWithin(20*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1, 2, 3) }); err != nil {
		t.Fatalf("four of five replicas run on sound disks, but %v%s", err, readinessOf(t, c, 0, 1, 2, 3))
	}
	checkKept(t, c, 2, traffic.scans())
}

// The guides' remedy for a rebooted replica that waits for a dead one is to drain the dead one.
func TestADeadNodeCanBeDrainedWhileARebootedOneWaitsForIt(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 5, "--replicas", "5")
	addNode(t, c, "n6")
	c.Kill(4)
	passForRebooted(t, c, 3)
	c.Restart(3)
	time.Sleep(5 * time.Second)
	if err := commandWithin(60*time.Second, "drain", "--cluster", c.Dir, "n5"); err != nil {
		t.Fatalf("%v%s", err, readinessOf(t, c, 0, 1, 2, 3, 5))
	}
	c.AwaitReady(3)
}

// "A dead machine: add a node, start it, and drain the dead one."
func TestTwoDeadNodesOfFiveCanBeReplaced(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 5, "--replicas", "5")
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4)
	traffic.stop()
	c.Kill(3, 4)
	addNode(t, c, "n6")
	addNode(t, c, "n7")
	for _, name := range []string{"n4", "n5"} {
		if err := commandWithin(60*time.Second, "drain", "--cluster", c.Dir, name); err != nil {
			t.Fatal(err)
		}
	}
	c.Kill(0, 1) // the cluster again survives the loss of any two
	c.AwaitReady(2, 5, 6)
	checkKept(t, c, 6, traffic.scans())
}

// A guard. The last replica of a majority has an old disk, and the rest of that majority lag. They must wait for the absent ones.
// To the nodes that run, this is the same as a reboot beside a dead machine, so they must wait then too.
func TestAnOldDiskWaitsWhileEveryOtherCopyIsAway(t *testing.T) {
	t.Parallel()
	for replicas, nodes := range map[string]struct{ lagging, away []int }{"3": {[]int{1}, []int{2}}, "5": {[]int{1, 2}, []int{3, 4}}} {
		t.Run(replicas, func(t *testing.T) {
			t.Parallel()
			c := rig.Start(t, sound, 1+len(nodes.lagging)+len(nodes.away), "--replicas", replicas)
			dir := c.Nodes[0].DataDir
			c.Kill(0)
			copyFolder(t, dir, dir+".image")
			c.Restart(0)
			c.AwaitReady(0)
			c.Kill(nodes.lagging...)
			traffic := startTraffic(t, c)
			traffic.awaitMore(t, 8)
			traffic.stop()

			c.Kill(append(nodes.away, 0)...)
			copyFolder(t, dir+".image", dir)
			running := append(nodes.lagging, 0)
			c.Restart(running...)
			if holdsWithin(15*time.Second, func() error { return acceptsScanAged(c, 0, running...) }) == nil {
				t.Error("n1 has voted with its old disk")
			}
			c.Restart(nodes.away...)
			c.AwaitReady(running...)
			checkKept(t, c, 0, traffic.scans())
		})
	}
}

// A guard. This is the way out for three replicas, of which one is dead and one rebooted: admit, add a node, and drain.
func TestAnAdmitAfterARebootBesideADeadMachineLosesNothing(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	c.Kill(2)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	traffic.stop()
	rig.Await(t, "status to warn of a reboot", func() error {
		if status := c.Get(0, "/v1/status"); !bytes.Contains(status, []byte("without n3, a reboot")) {
			return fmt.Errorf("it is %s", status)
		}
		return nil
	})
	passForRebooted(t, c, 1)
	c.Restart(1)
	rig.Await(t, "n2 to name the way out", func() error {
		if said := readinessOf(t, c, 1); !strings.Contains(said, "coastpic admit") {
			return errors.New(said)
		}
		return nil
	})
	coastpic(t, "admit", "--config", filepath.Join(c.Dir, "n2", "node.yaml"), "--accept-loss")
	c.AwaitReady(0, 1)
	addNode(t, c, "n4")
	if err := commandWithin(rig.Patience, "drain", "--cluster", c.Dir, "n3"); err != nil {
		t.Fatal(err)
	}
	c.Kill(0)
	c.AwaitReady(1, 3)
	checkKept(t, c, 3, traffic.scans())
}
