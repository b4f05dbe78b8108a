package bubble_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// startBusy returns a sector of ten vessels, whose steps take some share of each node's one core.
func startBusy(t *testing.T, share float64) *anchorages {
	a := startAnchorages(t, bubble.Plan{Configure: movingNothingUnasked}, 10)
	setStepCost(a.Cluster, costAt(share))
	return a
}

func costAt(share float64) time.Duration {
	return time.Duration(share * float64(time.Second) / (2 * 10))
}

func (a *anchorages) stopAllFor(length time.Duration) {
	each(a.Cluster, (*virtual.Machine).Kill, 0, 1, 2)
	time.Sleep(length)
	each(a.Cluster, (*virtual.Machine).Start, 0, 1, 2)
}

// checkFinals asks each node for those of some seconds in a span.
func (a *anchorages) checkFinals(from, until time.Time) {
	a.t.Helper()
	for s := from.Unix(); s < until.Unix(); s += 1 + (until.Unix()-from.Unix())/12 {
		var digests []string
		for at := range a.Nodes {
			picture := ask[api.Picture](a.t, a.Cluster, at, fmt.Sprint("GET /v1/regions/r01/pictures/", s*1000), "", http.StatusOK)
			if digests = append(digests, picture.Digest); !picture.Final {
				a.t.Errorf("n%d has no final of %d", at+1, s)
			}
		}
		if len(slices.Compact(digests)) != 1 || strings.Contains(a.Trace(), "replicas differ") {
			a.t.Fatalf("the replicas differ by %d", s)
		}
	}
}

func TestAfterAnOutageThePresentIsBackInTenSecondsAndEverySecondGetsItsFinal(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{35 * time.Second, 10 * time.Minute} {
		t.Run(length.String(), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				a := startBusy(t, 0.7)
				time.Sleep(15 * time.Second)
				sleepIntoStretch(14_000)
				from := time.Now().Add(-15 * time.Second)
				a.stopAllFor(length)
				t.Log("on time after", a.awaitOnTime(10*time.Second))
				until := time.Now()
				for time.Since(until) < time.Minute {
					a.awaitOnTime(0)
				}
				a.AwaitReady()
				a.checkFinals(from, until)
				for at := range a.Nodes {
					path := fmt.Sprint("/v1/regions/r01/pictures/", (from.Unix()+30)*1000, "?revision=0")
					if _, said := a.Request(at, http.MethodGet, path, a.ConsoleToken, nil); !strings.Contains(string(said), "never published") {
						t.Errorf("of a revision 0 in the outage, n%d says %.200s", at+1, said)
					}
				}
			})
		})
	}
}

func TestThePresentStaysOnTimeThroughAMinuteWithoutCoresForTheFinals(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, from := startBusy(t, 1.3), time.Now()
		time.Sleep(15 * time.Second)
		t.Log("on time after", a.awaitOnTime(30*time.Second))
		for range 6 {
			a.awaitOnTime(0)
		}
		if nodes, _ := get[node.Nodes](a.Cluster, 0, "/v1/nodes"); len(nodes.Stalled) > 0 {
			t.Errorf("consoles are told %+v", nodes.Stalled)
		}
		setStepCost(a.Cluster, costAt(0.4))
		until := time.Now()
		for range 4 {
			a.awaitOnTime(0)
		}
		a.AwaitReady()
		a.checkNoneRefused()
		a.checkFinals(from, until)
		if strings.Contains(a.Trace(), "never published") {
			t.Error("a second has no revision 0")
		}
	})
}

// The foremost replica is itself far from the present, and so is its bookmark.
func TestReplicasThatAreSlowerThanOneWithABacklogDoNotBeginAgainAndAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startBusy(t, 4)
		a.Machines[0].SetStepCost(costAt(1.6))
		sleepIntoStretch(8000)
		a.stopAllFor(35 * time.Second)
		time.Sleep(4 * time.Minute)
		if count := strings.Count(a.Trace(), "to=recovering"); count > 2 {
			t.Errorf("the replicas began again %d times", count)
		}
		setStepCost(a.Cluster, costAt(0.2))
		a.awaitOnTime(time.Minute)
		time.Sleep(time.Minute)
		awaitPhases(t, a.Cluster, 0, 0, replica.Current, replica.Current, replica.Recording)
	})
}

func TestFarBeyondCapacityVerdictsGoOnAndConsolesAreTold(t *testing.T) {
	t.Parallel()
	for name, down := range map[string][]int{"all are up": nil, "the recorder is down": {2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				a, from := startBusy(t, 6), time.Now()
				each(a.Cluster, (*virtual.Machine).Kill, down...)
				time.Sleep(5 * time.Second)
				a.takeRefusals() // of the election
				for range 80 {
					time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(3250 * time.Millisecond)))
					began := time.Now()
					a.send(0, rowOf(1).Sites[0], 10)
					refusals := slices.DeleteFunc(a.takeRefusals(), func(said string) bool { return down != nil && strings.HasSuffix(said, "connection refused") })
					if time.Since(began) > time.Second || len(refusals) > 0 {
						t.Fatalf("after %v, a scan's answer took %v, and these were refused: %v", time.Since(from), time.Since(began), refusals)
					}
				}
				if nodes, _ := get[node.Nodes](a.Cluster, 0, "/v1/nodes"); len(nodes.Stalled) != 1 {
					t.Errorf("consoles are told %+v", nodes.Stalled)
				}
				until := time.Now()
				setStepCost(a.Cluster, costAt(0.1))
				each(a.Cluster, (*virtual.Machine).Start, down...)
				t.Log("on time after", a.awaitOnTime(time.Minute))
				time.Sleep(time.Minute)
				a.AwaitReady()
				a.checkFinals(from, until)
				a.checkAllKept()
			})
		})
	}
}

func TestAnOverloadedSectorLeavesAnotherOnItsNodesOnTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Configure: movingNothingUnasked}, 3, 3)
		a.divide()
		time.Sleep(20 * time.Second)
		setStepCost(a.Cluster, 100*time.Millisecond) // 0.6 s in each second, for the second
		a.vessels[0].Store(20)
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(500 * time.Millisecond) {
			picture, _ := get[api.Picture](a.Cluster, 0, "/v1/regions/r02/pictures/latest")
			if age := time.Since(time.UnixMilli(picture.TimeMs)); age > 3*time.Second {
				t.Fatalf("after %v, its newest picture is %v old", time.Since(began), age)
			}
		}
		if nodes, _ := get[node.Nodes](a.Cluster, 0, "/v1/nodes"); len(nodes.Stalled) != 1 || nodes.Stalled[0].Sector != "s1" {
			t.Errorf("consoles are told %+v", nodes.Stalled)
		}
		a.checkNoneRefused()
	})
}

// Each node has cores for one sector and a half, and computes two.
func TestNodesThatAreShortOfCoresComputeEachSectorOnceAndStayOnTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchoragesOn(t, bubble.Plan{Coast: rowOf(3), Configure: movingNothingUnasked}, 5, 5, 5)
		from := time.Now()
		setStepCost(a.Cluster, 70*time.Millisecond)
		time.Sleep(50 * time.Second)
		for time.Since(from) < 8*time.Minute { // in which finals that were put off would fill their queue
			a.awaitOnTime(0)
		}
		for region := 1; region <= 3; region++ { // the pictures would not show that the finals lose ground slowly
			path := fmt.Sprintf("GET /v1/regions/r%02d/pictures/%d", region, (time.Now().Unix()-15)*1000)
			if !ask[api.Picture](t, a.Cluster, 0, path, "", http.StatusOK).Final {
				t.Errorf("the finals of region %d are behind", region)
			}
		}
		if status, _ := a.Request(0, http.MethodGet, "/readyz", "", nil); status == http.StatusOK {
			t.Error("a node is ready, though no other may be stopped")
		}
		setStepCost(a.Cluster, 10*time.Millisecond)
		until := time.Now()
		for time.Since(until) < time.Minute {
			a.awaitOnTime(0)
		}
		a.AwaitReady()
		for index := range 3 {
			if phases := slices.Sorted(slices.Values(phasesOf(t, a.Cluster, 0, index))); phases[1] != replica.Current {
				t.Errorf("with cores to spare again, the replicas of s%d are %v", index+1, phases)
			}
		}
		a.checkNoneRefused()
		a.checkFinals(from, until)
	})
}

func TestNoReplicaGivesUpForTheTimeThatItWasCutOff(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchoragesOn(t, bubble.Plan{Coast: rowOf(2), Configure: movingNothingUnasked}, 5, 5)
		setStepCost(a.Cluster, 20*time.Millisecond)
		for _, cutOff := range a.Machines {
			for _, link := range []virtual.Link{{Cut: true}, {}} {
				for _, other := range slices.DeleteFunc(slices.Clone(a.Machines), func(m *virtual.Machine) bool { return m == cutOff }) {
					a.Network.SetLink(cutOff, other, link)
					a.Network.SetLink(other, cutOff, link)
				}
				time.Sleep(13 * time.Second)
			}
			a.AwaitReady()
		}
		if strings.Contains(a.Trace(), "short of cores") {
			t.Error("one has")
		}
	})
}

// While a log stands still its replicas fall behind the present, though they have nothing to do.
func TestNoReplicaTakesAnOutageForALackOfCores(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchoragesOn(t, bubble.Plan{Coast: rowOf(3), Configure: movingNothingUnasked}, 2, 2, 2)
		setStepCost(a.Cluster, 20*time.Millisecond)
		for survivor := range a.Nodes {
			time.Sleep(10 * time.Second)
			others := []int{(survivor + 1) % 3, (survivor + 2) % 3}
			each(a.Cluster, (*virtual.Machine).Pause, others...)
			time.Sleep(20 * time.Second)
			each(a.Cluster, (*virtual.Machine).Resume, others...)
			a.awaitOnTime(10 * time.Second)
		}
		if count := strings.Count(a.Trace(), "its node is short of cores"); count > 0 {
			t.Errorf("replicas gave up %d times", count)
		}
	})
}
