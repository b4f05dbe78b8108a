package live_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/trial/rig"
)

func TestEveryNodeIsReplacedWhileSitesReport(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	founders := startTraffic(t, c)
	// Long enough for the log to have been trimmed, so that the first reports are in history alone.
	founders.awaitMore(t, 4*45)

	addNode(t, c, "n4")
	c.Kill(0)
	coastpic(t, "drain", "--cluster", c.Dir, "n1")

	addNode(t, c, "n5")
	if said := coastpic(t, "rebalance", "--cluster", c.Dir); !strings.Contains(said, "to n5") {
		t.Errorf("rebalance said:\n%s", said)
	}
	coastpic(t, "drain", "--cluster", c.Dir, "n2")

	addNode(t, c, "n6")
	founders.stop()
	successors := startTraffic(t, c)
	coastpic(t, "drain", "--cluster", c.Dir, "n3")
	c.Kill(1, 2)
	successors.awaitMore(t, 4)
	successors.stop()

	for _, region := range decode[struct{ Regions []client.Region }](t, c.Get(5, "/v1/regions")).Regions {
		if !slices.Equal(region.Replicas, []string{"n4", "n5", "n6"}) {
			t.Errorf("%s is on %v", region.ID, region.Replicas)
		}
	}
	coastpic(t, "status", "--cluster", c.Dir)
	checkKept(t, c, 5, slices.Concat(founders.scans(), successors.scans()))
}

func TestADrainedNodeIsNotMissedOnceItStops(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 4)
	coastpic(t, "drain", "--cluster", c.Dir, "n4")
	c.AwaitReady(0, 1, 2)
	c.Kill(3)
	coastpic(t, "status", "--cluster", c.Dir)
}

func addNode(t *testing.T, c *rig.Cluster, name string) {
	t.Helper()
	addNodeRunning(t, c, name, rig.Program)
}

func addNodeRunning(t *testing.T, c *rig.Cluster, name, program string, flags ...string) {
	t.Helper()
	coastpic(t, append([]string{"add", "--cluster", c.Dir, fmt.Sprintf("%s=127.0.0.1:%d", name, ports.Reserve(3))}, flags...)...)
	manifest, err := launch.ReadManifest(c.Dir)
	if err != nil {
		t.Fatal(err)
	}
	added := manifest.Nodes[len(manifest.Nodes)-1]
	added.Command = []string{program, "node", "--config", filepath.Join(c.Dir, name, "node.yaml")}
	c.Nodes = append(c.Nodes, added)
	c.Restart(len(c.Nodes) - 1)
	c.AwaitReady(len(c.Nodes) - 1)
}

func TestUpStartsItsClusterAgainWithoutTheDrainedThoughOneNeverStarted(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	addNode(t, c, "n4")
	coastpic(t, "add", "--cluster", c.Dir, fmt.Sprint("n5=127.0.0.1:", ports.Reserve(3)))
	for _, name := range []string{"n5", "n1"} {
		coastpic(t, "drain", "--cluster", c.Dir, name)
	}
	c.Kill(0)
	coastpic(t, "found", "--cluster", c.Dir)
	c.Kill(1, 2, 3)
	if c.RunUp(); len(c.Nodes) != 3 || c.Nodes[0].Name != "n2" {
		t.Errorf("it has started %+v", c.Nodes)
	}
}

func TestAGatewayJoinsASingleNode(t *testing.T) {
	t.Parallel()
	addNodeRunning(t, rig.Start(t, sound, 1), "g1", rig.Program, "--gateway")
}
