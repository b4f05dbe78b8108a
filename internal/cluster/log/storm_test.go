package log

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	// A storm tries real logs under random faults; its gain was not measured. Off, for the time that it takes. Turn it on after a change to the
	// log (journal/raft.md).
	stormFaults = flag.Int("faults", 0, "how many rounds of faults TestStorm strikes; it is skipped without")
	stormSeed   = flag.Uint64("seed", 1, "chooses TestStorm's faults")
	stormNodes  = flag.Int("nodes", 3, "how many nodes TestStorm runs")
)

// A fault strikes a node, and returns what ends it.
type fault func(p *process, random *rand.Rand) (undo func())

var passingFaults = map[string]fault{
	"kill": func(p *process, _ *rand.Rand) func() { kill(p); return func() { start(p) } },
	"freeze": func(p *process, _ *rand.Rand) func() {
		p.signal(syscall.SIGSTOP)
		return func() { p.signal(syscall.SIGCONT) }
	},
	"cut off": func(p *process, _ *rand.Rand) func() { p.cutOff(true); return func() { p.cutOff(false) } },
	"cut one link": func(p *process, random *rand.Rand) func() {
		links := p.linksWith(p.c.nodes[random.IntN(len(p.c.nodes))])
		set := func(cut bool) {
			for _, l := range links {
				l.cut.Store(cut)
			}
		}
		set(true)
		return func() { set(false) }
	},
	"reboot": func(p *process, _ *rand.Rand) func() {
		kill(p)
		now := time.Now()
		_ = os.Chtimes(filepath.Join(p.spec.Dir, "seal.0"), now, now) // which puts the disk in doubt
		_ = os.Chtimes(filepath.Join(p.spec.Dir, "seal.1"), now, now)
		return func() { start(p) }
	},
}

var diskFaults = map[string]fault{
	"empty": func(p *process, _ *rand.Rand) func() {
		kill(p)
		must(p.c.t, os.RemoveAll(p.spec.Dir))
		return func() { start(p) }
	},
	"old": func(p *process, _ *rand.Rand) func() {
		old := p.copyDisk()
		time.Sleep(time.Second)
		kill(p)
		p.restoreDisk(old)
		must(p.c.t, os.RemoveAll(old))
		return func() { start(p) }
	},
	"flip any file": spoilAnyFile(flipBit),
	"cut any file":  spoilAnyFile(cutAt),
}

func spoilAnyFile(change func(data []byte, at int) []byte) fault {
	return func(p *process, random *rand.Rand) func() {
		kill(p)
		var paths []string
		_ = filepath.Walk(p.spec.Dir, func(path string, info os.FileInfo, _ error) error {
			if info.Name() == "set-aside" {
				return filepath.SkipDir
			}
			if info.Mode().IsRegular() && info.Size() > 0 {
				paths = append(paths, path)
			}
			return nil
		})
		path := paths[random.IntN(len(paths))]
		p.c.t.Log("spoiling", path[len(p.spec.Dir):])
		data, err := os.ReadFile(path)
		must(p.c.t, err)
		must(p.c.t, os.WriteFile(path, change(data, random.IntN(len(data))), 0o600))
		return func() { start(p) }
	}
}

// beginMove sends one log to any three nodes, so that the next faults strike amid its move.
func (c *cluster) beginMove(random *rand.Rand) {
	var nodes []string
	for _, i := range random.Perm(len(c.nodes))[:3] {
		nodes = append(nodes, c.nodes[i].spec.Name)
	}
	slices.Sort(nodes)
	order := Order{Log: c.logs[random.IntN(len(c.logs))], Text: strings.Join(nodes, " ")}
	eventually(c.t, func() error { return c.nodes[0].call("Place", order, nil) })
}

func (c *cluster) awaitRest() {
	eventually(c.t, func() error {
		logs := c.nodes[0].status().Logs
		if slices.ContainsFunc(logs, func(s State) bool { return len(s.Replicas) != 3 || len(s.Lag) != 3 }) {
			return fmt.Errorf("the logs are %+v", logs)
		}
		return nil
	})
}

// TestStorm strikes up to all the nodes at once under load, at most one of them in its disk, ends the
// faults in any order, and demands that the cluster recover unaided with nothing lost.
func TestStorm(t *testing.T) {
	if *stormFaults == 0 {
		t.Skip("run it with -args -faults N")
	}
	random := rand.New(rand.NewPCG(*stormSeed, 0))
	pause := func(longest time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(longest)))) }
	c := startCluster(t, *stormNodes, 3, 3)
	c.recordBytes = 6000
	stop := writeMeanwhile(c.nodes...)
	struck := 0
	for round := range *stormFaults {
		var undos []func()
		if len(c.nodes) > 3 {
			c.beginMove(random)
		}
		for i, victim := range random.Perm(len(c.nodes))[:1+random.IntN(3)] {
			faults := passingFaults
			if i == 0 && random.IntN(3) > 0 {
				faults = diskFaults
			}
			name := slices.Sorted(maps.Keys(faults))[random.IntN(len(faults))]
			t.Log(time.Now().Format(time.TimeOnly), "round", round, name, c.nodes[victim].spec.Name)
			undos = append(undos, faults[name](c.nodes[victim], random))
			struck++
			pause(1500 * time.Millisecond)
		}
		for _, i := range random.Perm(len(undos)) {
			undos[i]()
			pause(1500 * time.Millisecond)
		}
		awaitReady(c.nodes...)
		c.awaitRest()
		c.nodes[0].write(1)
	}
	stop()
	c.check(c.nodes...)
	t.Logf("%d faults, %d records sent", struck, c.sent)
}
