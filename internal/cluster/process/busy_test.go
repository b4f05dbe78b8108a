package process

import (
	"testing"
	"time"

	"coastpic/internal/tracking/parallel"
)

func TestBusyLastsThroughTheSavingThatItBrings(t *testing.T) {
	u := Usage{at: time.Now()}
	for i, step := range []struct {
		share float64
		busy  bool
	}{{0.4, false}, {0.45, true}, {0.38, true}, {0.3, false}, {0.4, false}} {
		u.note(u.at.Add(time.Second), u.spent+time.Duration(step.share*float64(parallel.Cores)*float64(time.Second)))
		if u.busy != step.busy {
			t.Fatalf("at step %d, with %v of the cores, busy is %v", i, step.share, u.busy)
		}
	}
}
