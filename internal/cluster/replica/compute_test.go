package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/tracking/parallel"
)

func farBehind() (*replica, []step) {
	r, steps := new(replica), stepsOf(backlogOf(int64(20+parallel.Cores), 1))
	r.doneMs.Store(steps[0][0].DueMs())
	r.clockMs.Store(steps[len(steps)-1][0].DueMs())
	return r, steps
}

func TestABacklogHasNoMoreStepsUnderWayThanCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, steps := farBehind()
		in, begun := make(chan step, len(steps)), make(chan step, len(steps))
		for _, s := range steps {
			in <- s
		}
		go r.letIn(t.Context(), new(lane), in, begun)
		if time.Sleep(time.Second); len(begun) < 2 || len(begun) > min(3, max(2, parallel.Cores)) {
			t.Errorf("%d have begun", len(begun))
		}
	})
}
