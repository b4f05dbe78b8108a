package live_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/trial/rig"
)

var (
	// This mixes operations with faults; its gain was not measured. Off, for the time that it takes. Turn it on after a change to history or to an
	// administrator's command (journal/bugs/H-26-export-at-a-division.md).
	operationCount    = flag.Int("operations", 0, "how many operations TestOperationsAndFaultsLoseNoReport strikes; it is skipped without")
	operationSeed     = flag.Uint64("operations-seed", 1, "chooses them")
	operationReplicas = flag.Int("operations-replicas", 3, "of the cluster that it strikes")
	operationNames    = flag.String("operations-named", "", "a pattern for those that it chooses from")
	earlierProgram    = flag.String("earlier", "", "a program of an earlier version, from which TestARollingUpgradeKeepsEveryReport begins")
)

// Each operation strikes the nodes that come first in o.nodes.
var operations = map[string]func(*ordeal){
	"power cut":             (*ordeal).cutPower,
	"frozen peer":           (*ordeal).restartBesideAFrozenPeer,
	"empty disk":            func(o *ordeal) { o.restartEmpty(o.minority()...) },
	"old disk":              (*ordeal).putBackAnOldDisk,
	"foreign disk":          (*ordeal).tryAForeignDisk,
	"copied disk":           (*ordeal).tryACopiedDisk,
	"few files":             (*ordeal).starveAllOfFiles,
	"full disk":             (*ordeal).fillADisk,
	"wrong clocks":          (*ordeal).stepTheClocks,
	"admit":                 (*ordeal).admitAfterAReboot,
	"admit a loss":          func(o *ordeal) { o.admitALoss(func() {}) },
	"admit a lost division": func(o *ordeal) { o.admitALoss(o.agreeToDivide) },
	"replace a dead node":   (*ordeal).replaceADeadNode,
	"move and drain":        func(o *ordeal) { o.moveAndDrain(o.checkExports) },
	"restore after a move":  func(o *ordeal) { o.moveAndDrain(o.backUpAndRestore) },
	"divide":                (*ordeal).divide,
	"upgrade":               (*ordeal).upgrade,
	"restore":               (*ordeal).backUpAndRestore,
}

// TestOperationsAndFaultsLoseNoReport strikes every operation once, in the seed's order, before it repeats any.
func TestOperationsAndFaultsLoseNoReport(t *testing.T) {
	if *operationCount == 0 {
		t.Skip("run make operations")
	}
	clockFile := filepath.Join(t.TempDir(), "ahead")
	t.Setenv("COASTPIC_CLOCK_STEP_FILE", clockFile)
	o := startOrdeal(t, *operationReplicas, *operationSeed)
	o.clockFile = clockFile
	o.beginAnew()
	unwanted := func(name string) bool { return !regexp.MustCompile(*operationNames).MatchString(name) }
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(operations)), unwanted)
	for i := range *operationCount {
		if i%len(names) == 0 {
			shuffle(o.random, names)
		}
		o.strike(names[i%len(names)])
	}
}

// The rest take too long for every change, and `make operations` strikes them all.
func TestAFewOperationsLoseNoReport(t *testing.T) {
	takesLong(t)
	t.Parallel()
	o := startOrdeal(t, 3, 1)
	for _, name := range []string{"old disk", "admit", "replace a dead node", "restore", "empty disk"} {
		o.strike(name)
	}
}

func TestAnExportInTheMomentOfADivisionIsWholeOrFails(t *testing.T) {
	takesLong(t)
	t.Parallel()
	o := startOrdeal(t, 3, 1)
	o.exportEvery = 10 * time.Millisecond
	o.strike("divide")
}

// The gateway runs throughout. It asks for a scan's verdicts by a sequence that it counts from the division.
func TestOperationsLeaveAGatewayTheRightVerdicts(t *testing.T) {
	if *operationCount == 0 {
		t.Skip("run make operations")
	}
	const gateway = 3
	o := startOrdeal(t, 3, *operationSeed, "--gateway-nodes", "1")
	o.strike("admit a lost division")
	o.AwaitReady(gateway)
	for _, site := range sound.Sites {
		sender := o.Client(o.SiteTokens[site.ID], gateway)
		if counts := post(t, sender, scanAt(site.ID, time.Now().UnixMilli()-30_000)); counts.Late != vessels {
			t.Errorf("a late scan of %s gets %+v", site.ID, counts)
		}
	}
}

func shuffle[T any](random *rand.Rand, list []T) {
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

func (o *ordeal) strike(name string) {
	shuffle(o.random, o.nodes)
	o.t.Log(time.Now().Format(time.TimeOnly), name, o.nodes)
	o.underTraffic(func() { operations[name](o) })
}

// beginAnew empties every disk, and keeps an image of one.
func (o *ordeal) beginAnew() {
	o.underTraffic(func() { awaitSealedStretch(o.t, o.Cluster, 0) })
	o.foreign = filepath.Join(o.t.TempDir(), "trial")
	o.Kill(o.nodes...)
	copyFolder(o.t, o.Nodes[0].DataDir, o.foreign)
	o.startEmpty(o.nodes...)
	o.saved = nil
}

func (o *ordeal) minority() []int { return o.nodes[:len(o.nodes)/2] }
func (o *ordeal) majority() []int { return o.nodes[len(o.nodes)/2:] }

func (o *ordeal) restartEmpty(nodes ...int) {
	o.Kill(nodes...)
	o.startEmpty(nodes...)
}

func (o *ordeal) startEmpty(nodes ...int) {
	for _, node := range nodes {
		removeData(o.t, o.Cluster, node)
	}
	o.Restart(nodes...)
}

func (o *ordeal) cutPower() {
	passForRebooted(o.t, o.Cluster, o.nodes...)
	o.Restart(o.nodes...)
}

func (o *ordeal) restartBesideAFrozenPeer() {
	frozen, restarted := o.minority(), o.majority()[0]
	o.Kill(restarted)
	o.traffic.awaitMore(o.t, 4*(1+o.random.IntN(40)))
	o.Signal(syscall.SIGSTOP, frozen...)
	defer o.Signal(syscall.SIGCONT, frozen...)
	o.Restart(restarted)
	began := time.Now()
	o.AwaitReady(restarted)
	o.t.Log("ready after", time.Since(began))
	o.traffic.awaitMore(o.t, 8)
}

func (o *ordeal) putBackAnOldDisk() {
	a, image := o.nodes[0], filepath.Join(o.t.TempDir(), "image")
	o.Kill(a)
	copyFolder(o.t, o.Nodes[a].DataDir, image)
	o.Restart(a)
	o.AwaitReady(a)
	o.traffic.awaitMore(o.t, 8)
	o.Kill(a)
	copyFolder(o.t, image, o.Nodes[a].DataDir)
	o.Restart(a)
}

func (o *ordeal) tryAForeignDisk() {
	a := o.nodes[0]
	o.Kill(a)
	copyFolder(o.t, o.foreign, o.Nodes[a].DataDir)
	tryWithItsDisk(o.t, o.Cluster, a)()
	o.startEmpty(a)
}

func (o *ordeal) tryACopiedDisk() {
	a, b := o.nodes[0], o.nodes[1]
	o.Kill(a, b)
	copyFolder(o.t, o.Nodes[b].DataDir, o.Nodes[a].DataDir)
	o.Restart(b)
	tryWithItsDisk(o.t, o.Cluster, a)()
	must(0, os.RemoveAll(filepath.Join(o.Nodes[a].DataDir, "log"))) // as its message says
	o.Restart(a)
}

func (o *ordeal) starveAllOfFiles() {
	var starved sync.WaitGroup
	for _, node := range o.nodes {
		starved.Go(func() { starveOfFiles(o.t, o.Nodes[node].PID, 5*time.Second) })
	}
	starved.Wait()
}

// fillADisk keeps a node on a volume in memory meanwhile, and has that full while a stretch is due to close.
func (o *ordeal) fillADisk() {
	a, volume := o.nodes[0], o.t.TempDir()
	if err := unix.Mount("tmpfs", volume, "tmpfs", 0, "size=1500m"); err != nil {
		o.t.Log("no disk is filled, since nothing can be mounted:", err)
		return
	}
	defer func() { must(0, unix.Unmount(volume, unix.MNT_DETACH)) }()
	own, moved, filler := o.Nodes[a].DataDir, filepath.Join(volume, "data"), filepath.Join(volume, "filler")
	o.Kill(a)
	copyFolder(o.t, own, moved)
	must(0, errors.Join(os.RemoveAll(own), os.Symlink(moved, own)))
	o.Restart(a)
	o.AwaitReady(a)

	file := must(os.Create(filler))
	for block := make([]byte, 1<<20); ; {
		if _, err := file.Write(block); err != nil {
			break
		}
	}
	time.Sleep(20 * time.Second)
	must(0, errors.Join(file.Close(), os.Remove(filler)))
	o.AwaitReady(a)

	o.Kill(a)
	copyFolder(o.t, moved, own)
	o.Restart(a)
}

func (o *ordeal) stepTheClocks() {
	writeFile(o.t, o.clockFile, []byte("2400h"))
	o.Kill(o.nodes[0])
	o.Restart(o.nodes[0])
	time.Sleep(8 * time.Second)
	writeFile(o.t, o.clockFile, nil)
}

func (o *ordeal) admit(at int) {
	coastpic(o.t, "admit", "--config", setup.ConfigFile(o.Dir, o.Nodes[at].Name), "--accept-loss")
}

// admitAfterAReboot loses nothing, since a majority of the disks are untouched.
func (o *ordeal) admitAfterAReboot() {
	rebooted := o.majority()[0]
	o.Kill(o.minority()...)
	o.traffic.awaitMore(o.t, 4)
	passForRebooted(o.t, o.Cluster, rebooted)
	o.Restart(rebooted)
	o.admit(rebooted)
	o.AwaitReady(o.majority()...)
	o.Restart(o.minority()...)
}

// admitALoss gives up what a majority logged while the rest were away. Then most of that majority return, with their stretches of it.
func (o *ordeal) admitALoss(justBefore func()) {
	lagging, emptied, absent := o.minority(), o.majority()[0], o.majority()[1:]
	o.stopTraffic()
	justBefore()
	o.checkExports() // so that those which will lag have all until now
	o.Kill(lagging...)
	givenUp := startTraffic(o.t, o.Cluster)
	givenUp.awaitMore(o.t, 4*50)
	givenUp.stop()
	o.Kill(o.majority()...)
	o.startEmpty(emptied)
	o.Restart(lagging...)
	o.admit(lagging[0])
	o.startTraffic()
	o.AwaitReady(append([]int{emptied}, lagging...)...)
	o.traffic.awaitMore(o.t, 4*(1+o.random.IntN(30)))
	o.Restart(absent...)
}

// add starts a new node, and sends it its share of the traffic.
func (o *ordeal) add() {
	o.stopTraffic()
	addNodeRunning(o.t, o.Cluster, fmt.Sprint("n", len(o.Nodes)+1), o.Nodes[o.nodes[0]].Command[0])
	added := len(o.Nodes) - 1
	o.Nodes[added].DataDir = filepath.Join(o.Dir, o.Nodes[added].Name, "data")
	o.nodes = append(o.nodes, added)
	o.startTraffic()
}

func (o *ordeal) drainFirst() {
	if err := commandWithin(2*rig.Patience, "drain", "--cluster", o.Dir, o.Nodes[o.nodes[0]].Name); err != nil {
		o.t.Fatal(err, readinessOf(o.t, o.Cluster, o.nodes...))
	}
	o.nodes = o.nodes[1:]
}

func (o *ordeal) replaceADeadNode() {
	o.Kill(o.nodes[0])
	o.add()
	o.drainFirst()
}

func (o *ordeal) moveAndDrain(between func()) {
	a := o.nodes[0]
	o.add()
	coastpic(o.t, "move", "--cluster", o.Dir, "s1", o.Nodes[a].Name, o.Nodes[len(o.Nodes)-1].Name)
	between()
	o.drainFirst()
	o.Kill(a)
}

func (o *ordeal) divide() {
	if !o.divided {
		o.divided = true
		coastpic(o.t, "divide", "--cluster", o.Dir, "s1")
	}
}

// agreeToDivide returns some seconds before the division is made.
func (o *ordeal) agreeToDivide() {
	if !o.divided {
		o.divided = true
		awaitStatus(o.t, o.Cluster, o.nodes[0], http.MethodPost, "/v1/sectors/s1/divide", o.AdminToken, nil, http.StatusOK)
	}
}

// upgrade changes the rules the first time, and is only a restart in turn after that.
func (o *ordeal) upgrade() {
	if o.upgraded == "" {
		o.upgraded = otherRules(o.t)
	}
	for _, node := range o.nodes {
		upgrade(o.Cluster, o.upgraded, syscall.SIGTERM, node)
		awaitVoting(o.t, o.Cluster, node)
	}
}

// backUpAndRestore goes by docs/history.md. The sites are silent from the last backup on, so nothing may be lost.
func (o *ordeal) backUpAndRestore() { o.restore(o.backUp()) }

// backUp stops the traffic, and copies from every node into one place.
func (o *ordeal) backUp() (backup string) {
	backup = o.t.TempDir()
	backUpAll := func() (err error) {
		for _, node := range o.nodes {
			err = errors.Join(err, commandWithin(rig.Patience, "backup", "--dir", o.Nodes[node].DataDir, "--to", backup))
		}
		return err
	}
	o.stopTraffic()
	presentMs := time.Now().Add(time.Second).Truncate(15 * time.Second).UnixMilli()
	rig.Await(o.t, "a backup up to the present", func() error {
		time.Sleep(time.Second)
		if err := backUpAll(); err != nil {
			return err
		}
		sectors := must(filepath.Glob(filepath.Join(backup, "history", "s[0-9]")))
		if seals := must(filepath.Glob(filepath.Join(backup, "history", "s[0-9]", "*", fmt.Sprint(presentMs, ".seal")))); len(seals) < len(sectors) || len(seals) == 0 {
			return fmt.Errorf("of %v, only %v", sectors, seals)
		}
		return nil
	})
	return backup
}

func (o *ordeal) restore(backup string) {
	o.Kill(o.nodes...)
	o.initAgain()
	for _, node := range o.nodes {
		removeData(o.t, o.Cluster, node)
		coastpic(o.t, "restore", "--from", backup, "--dir", o.Nodes[node].DataDir)
	}
	o.Restart(o.nodes...)
	o.startTraffic()
	o.AwaitReady(o.nodes...)
}

// initAgain names the nodes that are in service now, as `coastpic init` would.
func (o *ordeal) initAgain() {
	plan := setup.Plan{Dir: o.Dir, CoastFile: o.CoastFile}
	for _, member := range must(settings.Read(setup.ConfigFile(o.Dir, o.Nodes[slices.Max(o.nodes)].Name))).Nodes {
		if slices.ContainsFunc(o.nodes, func(i int) bool { return o.Nodes[i].Name == member.Name }) {
			plan.Nodes = append(plan.Nodes, member)
		}
	}
	must(setup.Write(plan))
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
			o := startOrdeal(t, 3, 1)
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

func TestAnEarlierVersionIsUpgradedAllAtOnce(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			present := rig.Program
			rig.Program = *earlierProgram
			c := rig.Start(t, sound, 3)
			rig.Program = present
			checkLastSecondsOutlastAnUpgrade(t, c, present, signal)
		})
	}
}

func TestABackupOfAnEarlierVersionRestores(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	present := rig.Program
	defer func() { rig.Program = present }()
	rig.Program = *earlierProgram
	o := startOrdeal(t, 3, 1)
	o.exportEvery = time.Hour // the earlier program may give an empty export as it divides
	o.underTraffic(func() {
		o.divide()
		backup := o.backUp()
		rig.Program = present
		for _, n := range o.Nodes {
			n.Command[0] = present
		}
		o.restore(backup)
	})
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

// Its receiver passes on each message as it comes.
func TestAMooredShipIsShownThroughARollingUpgrade(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	present := rig.Program
	rig.Program = *earlierProgram
	c := rig.Start(t, sitesInARow(1, 1), 3)
	rig.Program = present
	post(t, c.Client(c.SiteTokens["a"]), mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2))
	time.Sleep(45 * time.Second)
	before := tracksAt(t, c, 0, thisSecondMs()-15_000)
	upgrade(c, present, syscall.SIGTERM, 0)
	time.Sleep(3 * time.Second)
	upgrade(c, present, syscall.SIGTERM, 1)
	awaitVoting(t, c, 1) // the new rules wait for the last node
	upgrade(c, present, syscall.SIGTERM, 2)
	c.AwaitReady(0, 1, 2)
	afterMs := thisSecondMs() + 2000
	for node := range c.Nodes {
		if after := tracksAt(t, c, node, afterMs); len(before) != 1 || !slices.Equal(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
			t.Errorf("the tracks were %+v, and are %+v", before, after)
		}
	}
}
