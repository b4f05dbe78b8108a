package log

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceGrowsWithLateBeatsButNotWithFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lateness
		for _, step := range []struct{ gap, want time.Duration }{
			{beatInterval, leastPatience},
			{5 * time.Second, leastPatience},
			{250 * time.Millisecond, 500 * time.Millisecond},
			{time.Second, mostPatience},
			{beatInterval, mostPatience},
			{beatInterval, leastPatience},
		} {
			time.Sleep(patienceLasts * 2 / 3)
			if l.note(step.gap); l.patience() != step.want {
				t.Errorf("after a gap of %v it is %v, not %v", step.gap, l.patience(), step.want)
			}
		}
	})
}
