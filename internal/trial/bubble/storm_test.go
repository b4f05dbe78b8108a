package bubble_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "of the first run; the others take the next ones")
	runs       = flag.Uint64("runs", 4, "how many clusters are struck")
	faultsEach = flag.Int("faults", 20, "how many strike each cluster, at least")
	variants   = flag.String("variants", "", "laid over each run's scenario, such as +real")
	stepCost   = flag.Duration("step-cost", 0, "how long each vessel takes in a step, so that replicas fall behind")
	traceDir   = flag.String("traces", "", "the `folder` in which each run that fails leaves its trace")
)

type shape struct {
	scenario        string
	nodes, replicas int
}

// shapes are dealt out by seed.
var shapes = []shape{
	{"one-sector", 3, 3},
	{"two-sectors", 3, 3},
	{"one-sector", 3, 3},
	{"two-sectors", 4, 3},
	{"one-sector", 3, 3},
	{"one-sector", 5, 5},
	{"one-sector", 3, 3},
	{"two-sectors", 3, 3},
	{"one-sector", 3, 3},
	{"four-sectors", 5, 3},
}

func TestDrawnFaultsBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*runs; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { strike(t, seed, stillBroken...) })
		})
	}
}

// stillBroken are the rows that open bugs break in a few runs. The marked tests below fail on them.
var stillBroken = []promises.Promise{promises.NoneDropped, promises.FinalsHearAll}

func TestNoFinalDropsAVesselUnderDrawnFaults(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { strike(t, 71031, promises.FinalsHearAll) })
}

func TestNoFinalSaysUnheardAfterABriefOutageOfAllNodes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { strike(t, 71154, promises.NoneDropped) })
}

func TestRevisionsHoldWhatWasSavedBetweenADivisionAndAnOutage(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { strike(t, 75053, stillBroken...) })
}

// strike fails on a breach of any row but those that it is only to show.
func strike(t *testing.T, seed uint64, onlyShown ...promises.Promise) {
	strikePlan(t, bubble.Plan{}, shapes[seed%uint64(len(shapes))], faults.Options{Seed: seed, Faults: *faultsEach}, onlyShown...)
}

// strikePlan keeps the plan's centres and witnesses.
func strikePlan(t *testing.T, plan bubble.Plan, shape shape, o faults.Options, onlyShown ...promises.Promise) *promises.Result {
	seed := o.Seed
	sea, err := scenario.Load("testdata/one-sector.yaml+testdata/" + shape.scenario + ".yaml" + *variants)
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(sea, simulate.Options{})
	if err != nil {
		t.Fatal(err)
	}
	plan.Coast, plan.Nodes, plan.Edition, plan.Seed = simulator.Coast(), shape.nodes, "-first", seed
	configure := plan.Configure
	plan.Configure = func(c *settings.Node) {
		c.Replicas = shape.replicas
		if configure != nil {
			configure(c)
		}
	}
	if *traceDir != "" {
		plan.TraceFile = filepath.Join(*traceDir, fmt.Sprint("seed-", seed, ".log"))
	}
	began := time.Now()
	c := bubble.Start(t, plan)
	setStepCost(c, *stepCost)
	o.Scenario, o.Replicas = sea, shape.replicas
	result, err := c.Strike(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v: %d faults in %v", shape, len(result.Faults), time.Since(began).Round(time.Second))
	c.Note(promises.Text(result))
	for _, f := range result.Findings {
		if f.Broken > 0 && slices.Contains(onlyShown, f.Promise) {
			t.Logf("STILL BROKEN: %s, %d times in %d: %s", f.Promise, f.Broken, f.Examined, f.Examples[0])
		} else if !f.Kept() {
			t.Errorf("BROKEN: %s, %d times in %d: %s", f.Promise, f.Broken, f.Examined, strings.Join(f.Examples, "\n"))
		}
	}
	if strings.Contains(c.Trace(), "different pictures from a stretch of history") {
		t.Error("no replica miscomputes, and a stretch of history is disputed")
	}
	for _, f := range result.Counted {
		if f.Broken > 0 {
			t.Logf("COUNTED: %s, %d times in %d: %s", f.Promise, f.Broken, f.Examined, f.Examples[0])
		}
	}
	return result
}

var farRuns = flag.Uint64("far-runs", 1, "how many clusters with sectors that are far from each other are struck")

func TestDrawnFaultsBreakNoPromiseAmongFarSectors(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*farRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				strikePlan(t, bubble.Plan{}, shape{"far-sectors", 3 + int(seed%4), 3}, faults.Options{Seed: seed, Faults: 5}, stillBroken...)
			})
		})
	}
}

var recorderRuns = flag.Uint64("recorder-runs", 1, "how many clusters are struck only while a replica records")

func TestFaultsWhileAReplicaRecordsBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*recorderRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				o := faults.Options{Seed: seed, Faults: *faultsEach / 4, Roles: true, RoundTrip: time.Duration(seed%3) * 20 * time.Millisecond}
				strikePlan(t, bubble.Plan{}, shapes[seed%uint64(len(shapes))], o, stillBroken...)
			})
		})
	}
}

func TestEveryFinalOfABlackoutIsGivenAmongFarSectors(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		strikePlan(t, bubble.Plan{}, shape{"far-sectors", 4, 3}, faults.Options{Seed: 133005, Faults: 5}, stillBroken...)
	})
}
