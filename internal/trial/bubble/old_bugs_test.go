package bubble

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/rig"
)

var putBack = flag.Bool("old-bugs", false, "put old bugs back, one at a time, and sweep until each is caught")

// oldBugs each take the fix of a bug in journal/bugs out of one file under internal.
var oldBugs = []struct {
	id, file, fixed, broken string
	breaks                  promises.Promise
}{
	{"L-3", "cluster/log/clock/clock.go", "return ahead <= longestStep && !disputed", "return !disputed", promises.TrueVerdicts},
	{"L-4", "cluster/log/store/seal.go", "case !e.untouched, e.superseded, e.unwitnessed && hasHadWitness:", "case !e.untouched:", promises.NoneLost},
	{"S-14", "tracking/gone.go", "goneKeptMs = 30 * 60_000", "goneKeptMs = 0", promises.IDsLast},
	{"S-24", "sector/before_barring.go", "needed := set.Value", "needed := false && set.Value", promises.NoLabelLeftOut},
	{"S-35", "cluster/archive/cursor.go", "skipped != nil {", "skipped != nil && false {", promises.Recovers},
}

func TestTheSweepCatchesOldBugs(t *testing.T) {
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
			sweepUntil(t, sweep, regexp.MustCompile("BROKEN: "+regexp.QuoteMeta(string(bug.breaks))+", [1-9].*"))
		})
	}
}

// sweepUntil uses slow links, and gives up on a run that takes long: replicas whose commits differ contest them at each round trip.
func sweepUntil(t *testing.T, sweep string, breach *regexp.Regexp) {
	const mostRuns, longestRun = 200, 90 * time.Second
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := 1; seed <= mostRuns && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, longestRun)
			defer cancel()
			said, _ := child(ctx, sweep, "-test.run=Drawn", fmt.Sprint("-seed=", seed), "-runs=1", "-delay=10ms").CombinedOutput()
			if found := breach.Find(said); found != nil {
				return fmt.Errorf("seed %d: %s", seed, found)
			}
			return nil
		})
	}
	caught := runs.Wait()
	if t.Log(caught); caught == nil {
		t.Errorf("none of %d runs matched %v", mostRuns, breach)
	}
}
