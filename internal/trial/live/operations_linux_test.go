package live_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

var (
	operationCount = flag.Int("operations", 0, "how many operations TestOperationsAndFaultsLoseNoReport strikes; it is skipped without")
	operationSeed  = flag.Uint64("operations-seed", 1, "chooses them")
	earlierProgram = flag.String("earlier", "", "a program of an earlier version, from which TestARollingUpgradeKeepsEveryReport begins")
)

// ordeal is a cluster of three under traffic, and all that it has acknowledged.
type ordeal struct {
	*rig.Cluster
	t         *testing.T
	nodes     []int // those in service, shuffled anew for each operation
	clockFile string
	foreign   string // a disk from before the cluster began anew
	divided   bool
	saved     []*api.Scan
}

var operations = map[string]func(o *ordeal, a, b, c int){
	"power cut": func(o *ordeal, a, b, c int) {
		passForRebooted(o.t, o.Cluster, a, b, c)
		o.Restart(a, b, c)
	},
	"empty disk": func(o *ordeal, a, _, _ int) { o.restartEmpty(a) },
	"old disk": func(o *ordeal, a, _, _ int) {
		image := filepath.Join(o.t.TempDir(), "image")
		o.Kill(a)
		copyFolder(o.t, o.Nodes[a].DataDir, image)
		o.Restart(a)
		time.Sleep(5 * time.Second)
		o.Kill(a)
		copyFolder(o.t, image, o.Nodes[a].DataDir)
		o.Restart(a)
	},
	"foreign disk": func(o *ordeal, a, _, _ int) {
		o.Kill(a)
		copyFolder(o.t, o.foreign, o.Nodes[a].DataDir)
		tryWithItsDisk(o.t, o.Cluster, a)()
		removeData(o.t, o.Cluster, a)
		o.Restart(a)
	},
	"copied disk": func(o *ordeal, a, b, _ int) {
		o.Kill(a, b)
		copyFolder(o.t, o.Nodes[b].DataDir, o.Nodes[a].DataDir)
		o.Restart(b)
		tryWithItsDisk(o.t, o.Cluster, a)()
		must(0, os.RemoveAll(filepath.Join(o.Nodes[a].DataDir, "log"))) // as its message says
		o.Restart(a)
	},
	"few files": func(o *ordeal, _, _, _ int) {
		var starved sync.WaitGroup
		for _, node := range o.nodes {
			starved.Go(func() { starveOfFiles(o.t, o.Nodes[node].PID, 5*time.Second) })
		}
		starved.Wait()
	},
	"wrong clocks": func(o *ordeal, a, _, _ int) {
		writeFile(o.t, o.clockFile, []byte("2400h"))
		o.Kill(a)
		o.Restart(a)
		time.Sleep(8 * time.Second)
		writeFile(o.t, o.clockFile, nil)
	},
	"admit": func(o *ordeal, a, b, c int) {
		o.Kill(a)
		time.Sleep(2 * time.Second)
		passForRebooted(o.t, o.Cluster, b)
		o.Restart(b)
		coastpic(o.t, "admit", "--config", filepath.Join(o.Dir, o.Nodes[b].Name, "node.yaml"), "--accept-loss")
		o.AwaitReady(b, c)
		o.Restart(a)
	},
	"replace a dead node": func(o *ordeal, a, _, _ int) {
		o.Kill(a)
		o.replaceFirst()
	},
	"replace a node": func(o *ordeal, a, _, _ int) {
		o.replaceFirst()
		o.Kill(a)
	},
	"divide": func(o *ordeal, _, _, _ int) {
		if !o.divided {
			o.divided = true
			coastpic(o.t, "divide", "--cluster", o.Dir, "s1")
		}
	},
}

func (o *ordeal) restartEmpty(nodes ...int) {
	o.Kill(nodes...)
	for _, node := range nodes {
		removeData(o.t, o.Cluster, node)
	}
	o.Restart(nodes...)
}

func (o *ordeal) replaceFirst() {
	addNode(o.t, o.Cluster, fmt.Sprint("n", len(o.Nodes)+1))
	coastpic(o.t, "drain", "--cluster", o.Dir, o.Nodes[o.nodes[0]].Name)
	o.nodes[0] = len(o.Nodes) - 1
	o.Nodes[o.nodes[0]].DataDir = filepath.Join(o.Dir, o.Nodes[o.nodes[0]].Name, "data")
}

// underTraffic does something, and then wants every node to export all that has ever been acknowledged.
func (o *ordeal) underTraffic(do func()) {
	traffic := startTraffic(o.t, o.Cluster)
	traffic.awaitMore(o.t, 4)
	do()
	o.AwaitReady(o.nodes...)
	traffic.awaitMore(o.t, 8)
	traffic.stop()
	o.saved = append(o.saved, traffic.scans()...)
	for _, node := range o.nodes {
		checkKept(o.t, o.Cluster, node, o.saved)
	}
}

func TestOperationsAndFaultsLoseNoReport(t *testing.T) {
	if *operationCount == 0 {
		t.Skip("run it with -args -operations N")
	}
	o := &ordeal{t: t, nodes: []int{0, 1, 2}, clockFile: filepath.Join(t.TempDir(), "ahead"), foreign: filepath.Join(t.TempDir(), "trial")}
	t.Setenv("COASTPIC_CLOCK_STEP_FILE", o.clockFile)
	o.Cluster = rig.Start(t, sound, 3)
	o.underTraffic(func() { time.Sleep(20 * time.Second) })
	o.Kill(0)
	copyFolder(t, o.Nodes[0].DataDir, o.foreign)
	o.Restart(0)
	o.AwaitReady(0)
	o.restartEmpty(o.nodes...)
	o.saved = nil

	random, names := rand.New(rand.NewPCG(*operationSeed, 0)), slices.Sorted(maps.Keys(operations))
	for range *operationCount {
		random.Shuffle(len(o.nodes), func(i, j int) { o.nodes[i], o.nodes[j] = o.nodes[j], o.nodes[i] })
		name := names[random.IntN(len(names))]
		t.Log(time.Now().Format(time.TimeOnly), name, o.nodes)
		o.underTraffic(func() { operations[name](o, o.nodes[0], o.nodes[1], o.nodes[2]) })
	}
}

// Each machine is also rebooted, or not, as it is upgraded.
func TestARollingUpgradeKeepsEveryReport(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprint("reboots ", reboots), func(t *testing.T) {
			present := rig.Program
			rig.Program = *earlierProgram
			o := &ordeal{t: t, Cluster: rig.Start(t, sound, 3), nodes: []int{0, 1, 2}}
			rig.Program = present
			o.underTraffic(func() { time.Sleep(20 * time.Second) })
			o.underTraffic(func() {
				for node := range o.Nodes {
					if reboots {
						passForRebooted(t, o.Cluster, node)
					} else {
						o.Kill(node)
					}
					time.Sleep(2 * time.Second) // so that it has something to catch up on
					o.Nodes[node].Command[0] = present
					o.Restart(node)
					awaitVoting(t, o.Cluster, node)
				}
			})
			o.underTraffic(func() { o.restartEmpty(0) })
		})
	}
}

// awaitVoting does not wait for ready, since a node whose rules are not yet in force serves nothing.
func awaitVoting(t *testing.T, c *rig.Cluster, node int) {
	rig.Await(t, c.Nodes[node].Name+" to have its logs", func() error {
		said := readinessOf(t, c, node)
		if !strings.HasSuffix(said, ": ok") && !strings.Contains(said, "rules") {
			return errors.New(said)
		}
		return nil
	})
}

// starveOfFiles lets a process open no file for a while.
func starveOfFiles(t *testing.T, pid int, lasts time.Duration) {
	var before unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &before)
	err = errors.Join(err, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: before.Max}, nil))
	time.Sleep(lasts)
	if err := errors.Join(err, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &before, nil)); err != nil {
		t.Error(err)
	}
}
