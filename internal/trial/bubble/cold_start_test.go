package bubble_test

import (
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/replica"
	"coastpic/internal/trial/bubble"
)

// A coast's first steps cost two or three times what later ones do, and no two machines work that off at the same moment.
func TestARecorderIsNotRecalledForAReplicaThatCatchesUpLaterThanAnother(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startBusy(t, 0.3)
		awaitPhases(t, a.Cluster, 0, 0, replica.Current, replica.Current, replica.Recording)
		setStepCost(a.Cluster, costAt(1.4))
		time.Sleep(30 * time.Second)
		setStepCost(a.Cluster, costAt(0.3))
		a.Machines[1].SetStepCost(costAt(0.8))
		time.Sleep(80 * time.Second)
		a.awaitOnTime(0)
		if strings.Contains(a.Trace(), "needed to compute") {
			t.Error("the recorder was recalled")
		}
	})
}

func TestARecorderIsRecalledForAReplicaThatGoesOnLosingGround(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startBusy(t, 0.3)
		awaitPhases(t, a.Cluster, 0, 0, replica.Current, replica.Current, replica.Recording)
		a.Machines[1].SetStepCost(costAt(2))
		time.Sleep(25 * time.Second)
		if phase := phasesOf(t, a.Cluster, 0, 0)[2]; phase != replica.Current {
			t.Errorf("the third replica is %s", phase)
		}
	})
}
