package bubble_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func (a *anchorages) setStepCost(perVessel time.Duration) {
	for _, m := range a.Machines {
		m.SetStepCost(perVessel)
	}
}

// checkEverySecond asks two nodes for one revision of each second.
func (a *anchorages) checkEverySecond(from, to time.Time, revision int) {
	a.t.Helper()
	for second := from.Unix(); second < to.Unix(); second++ {
		request := fmt.Sprintf("GET /v1/regions/r01/pictures/%d?revision=%d", 1000*second, revision)
		if ask[api.Picture](a.t, a.Cluster, 0, request, "", http.StatusOK).Digest != ask[api.Picture](a.t, a.Cluster, 1, request, "", http.StatusOK).Digest {
			a.t.Fatalf("the nodes differ about %s", request)
		}
	}
}

func TestBeyondItsCapacityASectorSavesAllSaysSoAndLaterHasEverySecond(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, 3)
		began := time.Now()
		a.setStepCost(time.Second) // 6 s in each second
		time.Sleep(100 * time.Second)
		a.checkNoneRefused()
		if nodes, _ := get[node.Nodes](a.Cluster, 0, "/v1/nodes"); len(nodes.Stalled) != 1 {
			t.Errorf("consoles are told %+v", nodes.Stalled)
		}
		a.setStepCost(0)
		a.awaitOnTime(30 * time.Second)
		a.checkEverySecond(began, time.Now().Add(-2*time.Second), 0)
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

func TestASlowReplicaStartsAgainFromAnothersSnapshot(t *testing.T) { slowOneReplica(t) }

func TestASlowReplicaTakesTheSnapshotOfItsOnlyPeer(t *testing.T) { slowOneReplica(t, 1) }

func slowOneReplica(t *testing.T, dead ...int) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, 3)
		each(a.Cluster, (*virtual.Machine).Kill, dead...)
		a.Machines[0].SetStepCost(2 * time.Second)
		for range 20 {
			time.Sleep(3 * time.Second)
			_, metrics := a.Request(0, http.MethodGet, "/metrics", a.AdminToken, nil)
			if age := regexp.MustCompile(`coastpic_picture_age_seconds\S* ([2-9]\d|\d{3})`).Find(metrics); age != nil {
				t.Fatalf("it has %s", age)
			}
		}
		if a.awaitOnTime(0); dead == nil { // a scan that is sent to a dead node is not sent again
			a.checkNoneRefused()
		}
	})
}

func TestPicturesAreBackAsSoonAfterALongOutageAsAfterAShortOne(t *testing.T) {
	for _, length := range []time.Duration{35 * time.Second, 10 * time.Minute} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				a := startAnchorages(t, bubble.Plan{}, 3)
				a.setStepCost(100 * time.Millisecond) // 0.6 s in each second
				each(a.Cluster, (*virtual.Machine).CutPower, 0, 1, 2)
				time.Sleep(length)
				each(a.Cluster, (*virtual.Machine).Start, 0, 1, 2)
				back := time.Now()
				t.Log("on time after", a.awaitOnTime(10*time.Second))
				for time.Since(back) < time.Minute {
					a.awaitOnTime(0)
				}
				a.checkEverySecond(back.Add(-3*time.Second), back.Add(30*time.Second), 10)
			})
		})
	}
}

func TestPicturesStayOnTimeThroughAMinuteOfOverloadAndTheFinalsFollow(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, 3)
		began := time.Now()
		a.setStepCost(220 * time.Millisecond) // 1.3 s in each second
		time.Sleep(15 * time.Second)
		for a.awaitOnTime(25 * time.Second); time.Since(began) < 100*time.Second; {
			a.awaitOnTime(0)
		}
		a.setStepCost(0)
		time.Sleep(5 * time.Second)
		a.checkEverySecond(began, time.Now().Add(-12*time.Second), 10)
		a.checkNoneRefused()
	})
}

// ownStatus is that of a node's replica of the first sector.
func (a *anchorages) ownStatus(at int) (own replica.Status) {
	status, _ := get[node.Status](a.Cluster, at, "/v1/status")
	for _, s := range status.Sectors[:min(1, len(status.Sectors))] {
		for _, heard := range s.Heard {
			if heard.Node == a.Nodes[at].Name {
				return heard
			}
		}
	}
	return own
}
