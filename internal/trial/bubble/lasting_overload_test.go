package bubble_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// overloadForGood returns once the third node runs only the live steps.
func (a *anchorages) overloadForGood(perVessel time.Duration) {
	a.t.Helper()
	a.setStepCost(perVessel)
	for began := time.Now(); !a.ownStatus(2).LiveOnly; time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			a.t.Fatal("no replica has left its finals")
		}
	}
}

// watchOnTime returns some of the pictures that came meanwhile.
func (a *anchorages) watchOnTime(length time.Duration) (shown []api.Picture) {
	a.t.Helper()
	for began := time.Now(); time.Since(began) < length; a.awaitOnTime(0) {
		shown = append(shown, ask[api.Picture](a.t, a.Cluster, 0, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK))
	}
	return shown
}

func (a *anchorages) checkHistoryHas(shown []api.Picture) {
	a.t.Helper()
	for _, p := range shown {
		request := fmt.Sprintf("GET /v1/regions/%s/pictures/%d?revision=%d", p.Region, p.TimeMs, p.Revision)
		if ask[api.Picture](a.t, a.Cluster, 0, request, "", http.StatusOK).Digest != p.Digest {
			a.t.Fatalf("%s differs from what was shown", request)
		}
	}
}

func TestPicturesAndNotesStayOnTimeHoweverLongAnOverloadLasts(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, began := startAnchorages(t, bubble.Plan{}, 3), time.Now()
		a.overloadForGood(250 * time.Millisecond) // 1.5 s in each second
		shown := a.watchOnTime(4 * time.Minute)
		if nodes, _ := get[node.Nodes](a.Cluster, 0, "/v1/nodes"); len(nodes.Stalled) != 1 || !nodes.Stalled[0].Live {
			t.Errorf("consoles are told %+v", nodes.Stalled)
		}
		path := "/v1/tracks/" + shown[0].Tracks[0].ID + "/note"
		ask[any](t, a.Cluster, 0, "PUT "+path, `{"text": "boarded"}`, http.StatusOK)
		for at := range 3 {
			if _, said := a.Request(at, http.MethodGet, path, a.ConsoleToken, nil); !strings.Contains(string(said), "boarded") {
				t.Errorf("node %d gives the note as %s", at, said)
			}
		}
		a.setStepCost(0)
		shown = append(shown, a.watchOnTime(40*time.Second)...)
		if a.AwaitReady(); a.ownStatus(2).LiveOnly {
			t.Error("it has not taken up the finals again")
		}
		a.checkHistoryHas(shown)
		a.checkEverySecond(began, time.Now().Add(-12*time.Second), 10)
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

func TestTheOnlyReplicaWhoseFinalsAdvanceDoesNotLeaveThem(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, 3)
		a.setStepCost(time.Minute)
		a.Machines[2].SetStepCost(250 * time.Millisecond)
		if time.Sleep(2 * time.Minute); a.ownStatus(2).LiveOnly || time.Since(time.UnixMilli(a.ownStatus(2).FinalMs)) > 100*time.Second {
			t.Errorf("its status is %+v", a.ownStatus(2))
		}
	})
}

func TestALastingOverloadOutlivesARestartAndAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, 3)
		a.overloadForGood(250 * time.Millisecond)
		a.Machines[2].Kill()
		a.Machines[2].Start()
		time.Sleep(5 * time.Second)
		a.overloadForGood(250 * time.Millisecond)
		t.Log("on time after", a.awaitOnTime(6*time.Minute))
		each(a.Cluster, func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start(); time.Sleep(5 * time.Second) }, 0, 1)
		time.Sleep(time.Minute)
		a.setStepCost(0)
		a.AwaitReady(0, 1)
		each(a.Cluster, func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start() }, 2)
		a.AwaitReady()
		a.checkAllKept()
	})
}

func TestPicturesStayOnTimeWhileASectorDividesInALastingOverload(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Nodes: 6, Configure: withoutPlanner}, 5, 5)
		a.overloadForGood(70 * time.Millisecond) // 1.4 s in each second
		a.divide()
		time.Sleep(2 * time.Second) // by when the halves' first pictures are due
		shown := a.watchOnTime(3 * time.Minute)
		if nodes := a.placement(); fmt.Sprint(nodes) != "[[n1 n2 n3] [n4 n5 n6]]" {
			t.Errorf("the halves are on %v", nodes)
		}
		a.AwaitReady()
		a.checkHistoryHas(shown)
		a.checkNoneRefused()
		a.checkAllKept()
	})
}
