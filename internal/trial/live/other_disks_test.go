package live_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/trial/rig"
)

// An administrator copies n2's data to a new place, runs the node there, and later goes back to the original.
// No file of the original was touched, and the machine was not rebooted.
func TestAnOriginalFolderThatIsPutBackCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	dir := c.Nodes[1].DataDir
	c.Kill(1)
	must(0, os.Rename(dir, dir+".original"))
	copyFolder(t, dir+".original", dir)
	c.Restart(1)
	c.AwaitReady(0, 1, 2)

	c.Kill(2) // and so it lags
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 12)
	traffic.stop()

	c.Signal(syscall.SIGSTOP, 0) // its disk is sound, and has every report
	c.Kill(1)
	must(0, os.RemoveAll(dir))
	must(0, os.Rename(dir+".original", dir))
	c.Restart(1, 2)
	if holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 1, 2) }) == nil {
		t.Error("n2 has voted with its old disk, and scans are accepted without those that it had acknowledged")
	}
	c.Signal(syscall.SIGCONT, 0)
	time.Sleep(3 * time.Second)
	c.AwaitReady(1, 2)
	checkKept(t, c, 2, traffic.scans())
}

// tryWithItsDisk starts a node on a disk that it may refuse or give up, and gives it time to do harm.
func tryWithItsDisk(t *testing.T, c *rig.Cluster, node int) (stop func()) {
	child := rig.StartProcess(t, c.Nodes[node].Command, filepath.Join(c.Dir, c.Nodes[node].Name, "node.log"))
	time.Sleep(12 * time.Second)
	return child.Stop
}

// n3's disk has failed. To spare it the copying of a month's history, an administrator fills the new one from n1's.
// n3 may refuse that disk, but it must do the others no harm.
func TestACopyOfAnotherNodesDiskHarmsNobody(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	traffic.stop()
	c.Kill(0, 2)
	copyFolder(t, c.Nodes[0].DataDir, c.Nodes[2].DataDir)
	c.Restart(0)
	c.AwaitReady(0, 1)
	stop := tryWithItsDisk(t, c, 2)
	stop()

	for node := range 2 {
		c.Kill(node)
		c.Restart(node)
	}
	if err := holdsWithin(30*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1) }); err != nil {
		t.Fatalf("n1 and n2 have sound disks, but after a restart %v%s", err, readinessOf(t, c, 0, 1))
	}
	must(0, os.RemoveAll(c.Nodes[2].DataDir))
	c.Restart(2)
	c.AwaitReady(0, 1, 2)
	checkKept(t, c, 2, traffic.scans())
}

// After a trial, every data directory is emptied, and the cluster goes into service. Later n3 comes back with an image from the trial.
// That is one old disk of three.
func TestADiskFromBeforeTheClusterBeganAnewReplacesNothing(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	trial := startTraffic(t, c)
	trial.awaitMore(t, 4*35) // so that its history has more records than the new log will
	trial.stop()
	c.Kill(0, 1, 2)
	image := filepath.Join(t.TempDir(), "image")
	copyFolder(t, c.Nodes[2].DataDir, image)
	for _, n := range c.Nodes {
		must(0, os.RemoveAll(n.DataDir))
	}
	c.Restart(0, 1, 2)
	coastpic(t, "found", "--cluster", c.Dir)
	c.AwaitReady(0, 1, 2)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 12)
	traffic.stop()

	c.Kill(2)
	copyFolder(t, image, c.Nodes[2].DataDir)
	stop := tryWithItsDisk(t, c, 2)
	checkKept(t, c, 0, traffic.scans())
	stop()
	if err := holdsWithin(30*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1) }); err != nil {
		t.Fatalf("n1 and n2 have sound disks, but %v%s", err, readinessOf(t, c, 0, 1))
	}
	checkKept(t, c, 1, traffic.scans())
}

// startGrown starts one node with logs and a gateway, n2, and adds n3 and n4. "No running node needs new files", so n1 keeps its own.
func startGrown(t *testing.T) *rig.Cluster {
	c := rig.Start(t, sound, 1, "--gateway-nodes", "1")
	path := filepath.Join(c.Dir, "n1", "node.yaml")
	first := must(os.ReadFile(path))
	// add would refuse, as earlier programs did not.
	existing := must(settings.Read(path))
	third := must(setup.ParseMembers([]string{fmt.Sprint("n3=127.0.0.1:", ports.Reserve(3))}, nil))[0]
	third.URL = strings.Replace(third.URL, "https", "http", 1)
	must(setup.Write(setup.Plan{Dir: c.Dir, CoastFile: existing.Coast, Nodes: append(existing.Nodes, third)}))
	added, manifest := launch.Node{Name: third.Name, URL: third.URL}, must(launch.ReadManifest(c.Dir))
	manifest.Nodes = append(manifest.Nodes, added)
	must(0, setup.WriteJSON(launch.ManifestFile(c.Dir), manifest))
	added.Command = []string{rig.Program, "node", "--config", filepath.Join(c.Dir, "n3", "node.yaml")}
	c.Nodes = append(c.Nodes, added)
	c.Restart(2)
	addNode(t, c, "n4")
	must(0, os.WriteFile(path, first, 0o600))
	rig.Await(t, "three replicas", func() error {
		if on := decode[struct{ Regions []client.Region }](t, c.Get(0, "/v1/regions")).Regions[0].Replicas; !slices.Equal(on, []string{"n1", "n3", "n4"}) {
			return fmt.Errorf("s1 is on %v", on)
		}
		return nil
	})
	time.Sleep(5 * time.Second)
	c.AwaitReady(0, 2, 3)
	return c
}

func TestAClusterOfOneNodeWithLogsIsGivenNoSecond(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1, "--gateway-nodes", "1")
	if err := commandWithin(rig.Patience, "add", "--cluster", c.Dir, "n3=127.0.0.1:9"); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Errorf("adding one gave %v", err)
	}
	coastpic(t, "add", "--cluster", c.Dir, "--gateway", "n3=127.0.0.1:9")
}

func TestTheFirstNodeOfAGrownClusterFoundsNoOtherOnAnEmptyDisk(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := startGrown(t)
	c.Kill(0)
	must(0, os.RemoveAll(c.Nodes[0].DataDir))
	c.Signal(syscall.SIGSTOP, 1, 2, 3) // or its network is not yet up
	c.Restart(0)
	if holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 0) }) == nil {
		t.Error("n1 accepts scans alone, on an empty disk")
	}
	c.Signal(syscall.SIGCONT, 1, 2, 3)
	time.Sleep(5 * time.Second)
	if err := holdsWithin(20*time.Second, func() error { return launch.Ready(t.Context(), c.Nodes[0].URL) }); err != nil {
		t.Error("n1 has not rejoined: ", err)
	}
}

// They keep the node.yaml that init wrote, and all the logs have moved on to nodes that it does not list.
func TestTheFirstThreeNodesOfAGrownClusterFoundNoOtherOnEmptyDisks(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, first := rig.Start(t, sound, 3), map[string][]byte{}
	for _, n := range c.Nodes {
		path := filepath.Join(c.Dir, n.Name, "node.yaml")
		first[path] = must(os.ReadFile(path))
	}
	for k := range 3 {
		addNode(t, c, fmt.Sprint("n", k+4))
		for _, log := range []string{"s1", "credentials", "directory"} {
			coastpic(t, "move", "--cluster", c.Dir, log, fmt.Sprint("n", k+1), fmt.Sprint("n", k+4))
		}
	}
	for path, text := range first {
		must(0, os.WriteFile(path, text, 0o600))
	}
	c.Kill(0, 1, 2)
	for _, n := range c.Nodes[:3] {
		must(0, os.RemoveAll(n.DataDir))
	}
	c.Signal(syscall.SIGSTOP, 3, 4, 5)
	c.Restart(0, 1, 2)
	if holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 0) }) == nil {
		t.Fatal("n1 accepts scans in a cluster of its own")
	}
	c.Signal(syscall.SIGCONT, 3, 4, 5)
	c.AwaitReady(0, 1, 2, 3, 4, 5)
}

// Promise 4: "whatever one node's clock says".
func TestTheFirstNodeOfAGrownClusterDoesNotSetTheTimeAlone(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := startGrown(t)
	step := filepath.Join(t.TempDir(), "ahead")
	must(0, os.WriteFile(step, []byte("1h"), 0o600))
	c.Kill(0)
	time.Sleep(3 * time.Second)
	c.Nodes[0].Command = append([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + step}, c.Nodes[0].Command...)
	c.Restart(0)
	time.Sleep(10 * time.Second)
	if err := holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 2, 3) }); err != nil {
		t.Fatalf("only n1's clock is wrong, but %v%s", err, readinessOf(t, c, 0, 2, 3))
	}
}

// "Damaged ones stay in log/set-aside until you delete them." Here they are the only copy.
func TestLogsThatWereSetAsideOutlastARestart(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1)
	if err := acceptsScanAged(c, 0, 0); err != nil {
		t.Fatal(err)
	}
	c.Kill(0)
	damageManifests(t, c, 0)
	for start := range 3 {
		c.Restart(0)
		time.Sleep(3 * time.Second)
		c.Kill(0)
		kept := false
		_ = filepath.WalkDir(c.Nodes[0].DataDir, func(path string, _ fs.DirEntry, err error) error {
			kept = kept || filepath.Base(path) == "mark"
			return err
		})
		if !kept {
			t.Fatalf("after start %d, the damaged logs are gone", start+1)
		}
	}
}

// damageManifests spoils a node's store, and leaves a file in it by which it can be known.
func damageManifests(t *testing.T, c *rig.Cluster, node int) {
	t.Helper()
	store := filepath.Join(c.Nodes[node].DataDir, "log", "store")
	paths, _ := filepath.Glob(filepath.Join(store, "MANIFEST-*"))
	for _, path := range append(paths, filepath.Join(store, "mark")) {
		if err := os.WriteFile(path, []byte("not what it was, by a long way"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
