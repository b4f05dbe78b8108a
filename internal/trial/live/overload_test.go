package live_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

// Only these tests show a collapse under the full coast: bd2a8d3 never recovered. They are off since they fail on a small or busy machine.
// Turn them on after a change to admission or recovery (journal/bugs/P-2-repeats.md).
var fullLoad = flag.Bool("full-load", false, "run the tests that need twelve quiet cores and 40 GiB")

func needsFullLoad(t *testing.T) {
	t.Helper()
	if !*fullLoad {
		t.Skip("give -full-load, on a quiet machine")
	}
}

// outageRun is what came of make/outages.
type outageRun struct {
	said       []byte
	failure    error
	oldPicture error // of a request for a final from before the outages
}

// runOutages takes them in the script's form, and the second at which the last ends.
func runOutages(t *testing.T, outages string, backS int) (run outageRun) {
	const loadBeginsWithin = 20 * time.Second
	dir, began := filepath.Join(t.TempDir(), "outages"), time.Now()
	script := exec.Command("../../../make/outages", dir)
	script.Env = append(os.Environ(), "COASTPIC="+rig.Program, "OUTAGES="+outages)
	var reader sync.WaitGroup
	reader.Go(func() {
		time.Sleep(loadBeginsWithin + time.Duration(backS)*time.Second)
		run.oldPicture = fetchFinal(t.Context(), filepath.Join(dir, "cluster", "cluster.json"), began.Add(loadBeginsWithin+10*time.Second).Unix()*1000)
	})
	run.said, run.failure = script.CombinedOutput()
	reader.Wait()
	return run
}

func fetchFinal(ctx context.Context, clusterFile string, timeMs int64) error {
	cluster, err := client.ReadCluster(clusterFile)
	if err != nil {
		return err
	}
	config := cluster.Config(cluster.ConsoleToken)
	config.URLs = config.URLs[:1]
	console := must(client.New(config))
	defer console.Close()
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	_, err = console.Picture(ctx, "r01", timeMs, sector.FinalRevision)
	return err
}

var twoOutagesRun *outageRun

// twoOutages is the script's usual run, which several tests read.
func twoOutages(t *testing.T) *outageRun {
	if twoOutagesRun == nil {
		twoOutagesRun = new(runOutages(t, "", 110))
	}
	return twoOutagesRun
}

// figure returns the number after some words of the script's last line.
func (r outageRun) figure(t *testing.T, words string) int {
	found := regexp.MustCompile(words + ` (\d+) `).FindSubmatch(r.said)
	if found == nil {
		t.Fatalf("%v: %s", r.failure, r.said)
	}
	return must(strconv.Atoi(string(found[1])))
}

func TestABusyClusterIsBackWithinAMinuteOfTwoOutages(t *testing.T) {
	needsFullLoad(t)
	if run := twoOutages(t); run.failure != nil {
		t.Errorf("%v: %s", run.failure, run.said)
	}
}

func TestTwoOutagesTakeNoNodeOverFourGiB(t *testing.T) {
	needsFullLoad(t)
	if run := twoOutages(t); run.figure(t, "reached") > 4096 {
		t.Errorf("%s", run.said)
	}
}

func TestNoSecondIsSkippedFromAMinuteAfterTwoOutages(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "K-25")
	if run := twoOutages(t); run.figure(t, "pictures were late for") > 60 {
		t.Errorf("%s", run.said)
	}
}

func TestAnOverloadedNodeGivesAnOldPictureWithin90Seconds(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "K-62")
	if err := twoOutages(t).oldPicture; err != nil {
		t.Error(err)
	}
}

func TestPicturesReturnAfterFaultsInQuickSuccession(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "K-23")
	if run := runOutages(t, "3:5:n1,n2 9:6:n2,n3", 15); run.figure(t, "pictures were late for") > 60 {
		t.Errorf("%s", run.said)
	}
}

func TestTheHardLoadsRevisionsComeWithinTwoSeconds(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "K-36")
	said := coastpic(t, "bench", "--scenario", "coast", "--hard", "--seconds", "60", "--cores-per-node", "4", "--in", t.TempDir())
	if !regexp.MustCompile(`(?m)^revision .* 1?\d{1,3} ms$`).MatchString(said) {
		t.Error(said)
	}
}

// Ten coasts on twenty machines, to the scale of one.
func TestSixNodesOfFourCoresCarryThreeCoasts(t *testing.T) {
	needsFullLoad(t)
	if runtime.NumCPU() < 32 {
		t.Skip("this needs 32 cores")
	}
	known.Bug(t, "K-41")
	requirePicturesOnTime(t, "--scenario", "three-coasts", "--nodes", "6", "--cores-per-node", "4")
}

func TestARollingUpgradeOfALargeSectorHardlyPausesThePicture(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "K-31")
	program, c := otherRules(t), rig.Start(t, sound, 3)
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	site, console, ships := c.Client(c.SiteTokens["west"]), c.Client(c.ConsoleToken), anchorage(12_000).Tracks
	tasks.Go(func() {
		for sleep.For(ctx, time.Second) {
			tasks.Go(func() { _, _ = site.Post(ctx, &api.Scan{Site: "west", TimeMs: time.Now().UnixMilli(), Tracks: ships}) })
		}
	})
	time.Sleep(15 * time.Second)
	tasks.Go(func() {
		last := time.Now()
		check := func() {
			if pause := time.Since(last); pause > 3*time.Second {
				t.Errorf("a console got nothing for %v", pause)
			}
			last = time.Now()
		}
		_ = console.View(ctx, client.Selection{Regions: []string{"r02"}}, func(compact.Header, []byte) { check() })
		check()
	})
	upgradeNodesInTurn(t, c, program)
	time.Sleep(15 * time.Second)
}

func TestTheHardLoadMeetsItsDeadlinesWithNoCoreToSpare(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "P-5")
	requirePicturesOnTime(t, "--scenario", "coast", "--hard", "--cores-per-node", "2")
}

func requirePicturesOnTime(t *testing.T, flags ...string) {
	said := coastpic(t, append([]string{"bench", "--seconds", "60", "--in", t.TempDir()}, flags...)...)
	if regexp.MustCompile(`(?m)^pictures took over`).MatchString(said) {
		t.Error(said)
	}
}
