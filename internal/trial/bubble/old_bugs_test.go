package bubble

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/rig"
)

var putBack = flag.Bool("old-bugs", false, "put old bugs back, one at a time, and sweep until each is caught")

// oldBugs each take the fix of a bug in journal/bugs out of one file under internal. Some test must then say what is wrong.
var oldBugs = []struct{ id, file, fixed, broken, test, says string }{
	{"L-3", "cluster/log/clock/clock.go", "return ahead <= longestStep && !disputed", "return !disputed", "Drawn", breach(promises.TrueVerdicts)},
	{"L-4", "cluster/log/store/seal.go", ", e.superseded, e.unwitnessed && hasHadWitness:", ":", "RestoredVolume", "the report was forgotten"},
	{"S-14", "tracking/state/gone.go", "GoneKeptMs = 30 * 60_000", "GoneKeptMs = 0", "KnownAgain", "the id was lost"},
	{"S-24", "sector/before_barring.go", "needed := set.Value", "needed := false && set.Value", "Drawn", breach(promises.NoLabelLeftOut)},
	{"S-35", "cluster/archive/cursor.go", "skipped != nil {", "skipped != nil && false {", "EmptySector", "the second has no final"},
}

func breach(of promises.Promise) string { return "BROKEN: " + string(of) + ", [1-9]" }

func TestTheSimulationCatchesOldBugs(t *testing.T) {
	if !*putBack {
		t.Skip("it builds the simulation once for each bug: run `make simulate-old-bugs`")
	}
	for _, bug := range oldBugs {
		t.Run(bug.id, func(t *testing.T) {
			path, _ := filepath.Abs(filepath.Join("../..", bug.file))
			source, err := os.ReadFile(path)
			if bytes.Count(source, []byte(bug.fixed)) != 1 {
				t.Fatalf("%s no longer has %q just once: %v", path, bug.fixed, err)
			}
			overlay := rig.Overlay(t, map[string][]byte{path: bytes.Replace(source, []byte(bug.fixed), []byte(bug.broken), 1)})
			sweep := filepath.Join(t.TempDir(), "sweep")
			if said, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", sweep).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, said)
			}
			sweepUntil(t, sweep, bug.test, regexp.MustCompile(bug.says+".*"))
		})
	}
}

func sweepUntil(t *testing.T, sweep, test string, says *regexp.Regexp) {
	const mostRuns = 40
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := 1; seed <= mostRuns && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			said, _ := child(ctx, sweep, "-test.run="+test, fmt.Sprint("-seed=", seed), "-runs=1").CombinedOutput()
			if found := says.Find(said); found != nil {
				return fmt.Errorf("seed %d: %s", seed, found)
			}
			return nil
		})
	}
	caught := runs.Wait()
	if t.Log(caught); caught == nil {
		t.Errorf("none of %d runs matched %v", mostRuns, says)
	}
}
