package bubble_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/trial/bubble"
)

// startCostly has machines that can each carry twenty vessels.
func startCostly(t *testing.T, plan bubble.Plan, vessels ...int64) *anchorages {
	a := startAnchorages(t, plan, vessels...)
	setStepCost(a.Cluster, 25*time.Millisecond)
	return a
}

func (a *anchorages) unaskedMoves() int { return strings.Count(a.Trace(), ` action="{`) }

func (a *anchorages) status() node.Status {
	status, _ := get[node.Status](a.Cluster, 1, "/v1/status")
	return status
}

func (a *anchorages) checkShortage(want string) {
	a.t.Helper()
	said := slices.DeleteFunc(a.status().Warnings, func(w string) bool { return !strings.Contains(w, "short of cores") })
	if len(said) != min(1, len(want)) || !strings.Contains(fmt.Sprint(said), want) {
		a.t.Errorf("status says %q, want %q", said, want)
	}
}

func TestSectorsThatOutgrowTheirNodesMoveToSpareOnesAndStay(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startCostly(t, bubble.Plan{Nodes: 6}, 1, 1)
		a.divide()
		time.Sleep(5 * time.Second)
		for slices.ContainsFunc(a.status().Sectors, func(s node.SectorStatus) bool { return s.Parting }) {
			time.Sleep(time.Second)
		}
		for i := range 3 {
			if err := endOf(t, direct(t, a.Cluster, fmt.Sprintf("/v1/move?sector=s2&from=n%d&to=n%d", i+4, i+1))); err != nil {
				t.Fatal(err)
			}
		}
		a.vessels[0].Store(8)
		a.vessels[1].Store(8)
		time.Sleep(70 * time.Second)
		moves := a.unaskedMoves()
		a.awaitOnTime(0)
		time.Sleep(30 * time.Second)
		loads := map[string]float64{}
		for _, s := range a.status().Sectors {
			for _, r := range s.Heard {
				loads[r.Node] += r.Load
			}
		}
		t.Log(a.unaskedMoves(), "moves leave", a.placement(), loads)
		if moves == 0 || moves != a.unaskedMoves() || slices.Max(slices.Collect(maps.Values(loads))) > 0.5 {
			t.Errorf("it had not settled after %d", moves)
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

func TestASectorThatFillsDividesUnaidedAndIsSoonOnTimeAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startCostly(t, bubble.Plan{Nodes: 6}, 3, 3, 2)
		time.Sleep(time.Until(time.Now().Truncate(30 * time.Second).Add(55 * time.Second))) // it can divide 35 s after that

		for range 10 { // from 0.4 of a machine to 1.4
			a.vessels[1].Add(1)
			a.vessels[2].Add(1)
			time.Sleep(3 * time.Second)
		}
		t.Log("on time after", a.awaitOnTime(30*time.Second))
		if sectors := len(a.status().Sectors); sectors < 2 {
			t.Error("it has not divided")
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

// Its finals have then been put off, and both its load and its seams are weighed by old ones.
func TestASectorThatHasLongBeenOverloadedDividesOnceThereAreSpareNodes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Nodes: 5}, 11, 11)
		a.Machines[4].Kill() // so the planner waits
		setStepCost(a.Cluster, 30*time.Millisecond)
		time.Sleep(20 * time.Second)
		a.Machines[4].Start()
		time.Sleep(80 * time.Second)
		if sectors := len(a.status().Sectors); sectors != 2 {
			t.Fatalf("there are %d sectors", sectors)
		}
		a.awaitOnTime(time.Minute)
		a.checkAllKept()
	})
}

// Each cut of power comes soon after the planner has acted, and strikes any node.
func TestThePlannersWorkOutlastsCutsOfPower(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*divisionRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				a := startCostly(t, bubble.Plan{Nodes: 4 + int(seed%3)}, 6, 6)
				for range 2 {
					for before, began := a.unaskedMoves(), time.Now(); a.unaskedMoves() == before && time.Since(began) < time.Minute; {
						time.Sleep(250 * time.Millisecond)
					}
					time.Sleep(time.Duration(random.ExpFloat64() * float64(10*time.Second)))
					struck := a.Machines[random.IntN(len(a.Machines))]
					struck.CutPower()
					time.Sleep(time.Duration(2+random.IntN(15)) * time.Second)
					struck.Start()
				}
				time.Sleep(130 * time.Second)
				a.awaitOnTime(0)
				status := a.status()
				for _, s := range status.Sectors {
					computing := slices.DeleteFunc(s.Heard, func(r replica.Status) bool { return r.Phase != replica.Current })
					if len(computing) < 2 || s.Parting {
						t.Errorf("%s has not settled: %+v", s.ID, s)
					}
				}
				if t.Log(a.unaskedMoves(), "changes leave", a.placement()); len(status.Sectors) != 2 {
					t.Errorf("there are %d sectors", len(status.Sectors))
				}
				a.checkAllKept()
			})
		})
	}
}

func TestNothingMovesForAStallAndStatusSaysWhatAShortSectorNeeds(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startCostly(t, bubble.Plan{Nodes: 4}, 7, 1)
		time.Sleep(15 * time.Second)
		for _, cost := range []time.Duration{time.Second, 25 * time.Millisecond} { // a step or two take 8 s each
			setStepCost(a.Cluster, cost)
			time.Sleep(time.Second)
		}
		a.awaitOnTime(2 * time.Minute)
		a.checkShortage("")
		if a.unaskedMoves() != 0 {
			t.Error("the planner has acted on a stall")
		}

		a.vessels[0].Store(15)
		time.Sleep(50 * time.Second)
		a.checkShortage("its work is one crowd")
		a.Machines[3].Kill()
		time.Sleep(10 * time.Second)
		a.checkShortage("no other node has room for a part of it: add nodes")
		if nodes := a.placement(); fmt.Sprint(nodes) != "[[n1 n2 n3] [n1 n2 n3]]" || len(a.status().Sectors) != 1 {
			t.Errorf("the sector has divided, or moved to %v", nodes)
		}
	})
}
