package bubble_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/promises"
)

// centreShapes are dealt out by seed. A node in the centre "third" is a witness.
var centreShapes = []struct{ scenario, centres string }{
	{"one-sector", "north south"},
	{"one-sector", "north south third"},
	{"one-sector", "north north south"},
	{"two-sectors", "north north south south third"},
	{"one-sector", "north north south south"},
	{"four-sectors", "north north north south south south"},
}

func TestTheLossOfEachCentreBreaksNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*runs; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				dealt := centreShapes[seed%uint64(len(centreShapes))]
				plan := inCentres(dealt.centres)
				// Each centre is struck twice, and a takeover counts as a fault of its own.
				o := faults.Options{Seed: seed, Faults: 8 - 2*plan.Witnesses, Centres: true, RoundTrip: 50 * time.Millisecond}
				result := strikePlan(t, plan, shape{dealt.scenario, plan.Nodes, 0}, o)
				t.Logf("%s:\n%s", dealt.centres, promises.Text(result))
			})
		})
	}
}

func inCentres(centres string) bubble.Plan {
	return bubble.Plan{Coast: bay, Nodes: len(strings.Fields(centres)), Centres: strings.Fields(centres), Witnesses: strings.Count(centres, "third")}
}

func TestDrawnFaultsBesideAWitnessBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*runs+3)/4; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				dealt := []shape{{"two-sectors", 3, 3}, {"one-sector", 3, 3}, {"one-sector", 3, 3}, {"one-sector", 5, 5}}[seed%4]
				strikePlan(t, bubble.Plan{Witnesses: 1}, dealt, faults.Options{Seed: seed, Faults: *faultsEach})
			})
		})
	}
}
