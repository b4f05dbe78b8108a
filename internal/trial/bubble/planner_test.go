package bubble_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/faults"
)

// startCostly has machines that can each carry twenty vessels.
func startCostly(t *testing.T, plan bubble.Plan, vessels ...int64) *anchorages {
	a := startAnchorages(t, plan, vessels...)
	setStepCost(a.Cluster, 25*time.Millisecond)
	return a
}

func (a *anchorages) checkPlacement(want, warning string) {
	a.t.Helper()
	status, _ := get[node.Status](a.Cluster, 1, "/v1/status")
	shortages := slices.DeleteFunc(status.Warnings, func(w string) bool { return !strings.Contains(w, "short of cores") })
	if got := fmt.Sprint(len(status.Sectors), slices.Sorted(slices.Values(slices.Concat(a.placement()...)))); got != want || len(shortages) != min(1, len(warning)) || !strings.Contains(fmt.Sprint(shortages), warning) {
		a.t.Errorf("the sectors and the regions' nodes are %s, want %s; status says %q", got, want, shortages)
	}
}

func TestWhenACrowdFormsTheQuietWaterIsCutOffAndMoved(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startCostly(t, bubble.Plan{Nodes: 5, Centres: []string{"north", "south", "west", "west", "south"}}, 1, 9)
		time.Sleep(20 * time.Second)
		a.vessels[0].Store(13)
		time.Sleep(20 * time.Second)
		t.Log("on time after", 20*time.Second+a.awaitOnTime(time.Minute))
		time.Sleep(50 * time.Second)
		a.checkPlacement("2 [n1 n1 n2 n3 n4 n5]", "") // the north has no other node
		if moves := strings.Count(a.Trace(), `progress="moved `); moves != 2 {
			t.Errorf("%d replicas moved", moves)
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

func TestNothingMovesForAStallOrAnOutageAndStatusSaysWhenOnlyMachinesWillDo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const unchanged = "1 [n1 n1 n2 n2 n3 n3]"
		a := startCostly(t, bubble.Plan{Nodes: 4}, 4, 4)
		time.Sleep(15 * time.Second)
		for _, cost := range []time.Duration{time.Second, 25 * time.Millisecond} { // a step or two take 8 s each
			setStepCost(a.Cluster, cost)
			time.Sleep(time.Second)
		}
		a.awaitOnTime(2 * time.Minute)
		blackOut(a.Cluster, 30*time.Second)
		time.Sleep(45 * time.Second)
		a.checkPlacement(unchanged, "")

		a.Machines[3].Kill()
		a.vessels[0].Store(12)
		time.Sleep(50 * time.Second)
		a.checkPlacement(unchanged, "no other node has room for a part of it: add nodes")
	})
}

func TestFaultsAmidThePlannersWorkBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*divisionRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				var trace func() string
				strikeShape(t, shape{"long-sea", 4 + int(seed%3), 3}, faults.Options{Seed: seed, Faults: 2, Planned: true}, func(c *bubble.Cluster) {
					trace = c.Trace
					setStepCost(c, 30*time.Millisecond)
				})
				actions := strings.Count(trace(), " action=")
				if t.Log("the planner acted", actions, "times"); actions == 0 && seed == 1 { // other seeds may put a vessel on the seam
					t.Error("so the faults met none of its work")
				}
			})
		})
	}
}
