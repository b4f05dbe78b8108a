package deadline

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpareIsTheTimeInWhichNoStepRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(4)
		for _, each := range []time.Duration{0, 300 * time.Millisecond, time.Second, 600 * time.Millisecond} {
			for range 60 {
				var steps sync.WaitGroup
				for range 2 {
					steps.Go(func() { _ = q.Spread(t.Context(), In(time.Second), func() { time.Sleep(each) }) })
				}
				steps.Wait()
				time.Sleep(time.Second - each)
			}
			if spare := q.Spare(); math.Abs(spare-(1-each.Seconds())) > 0.02 {
				t.Errorf("two steps of %v at once in each second leave %.2f", each, spare)
			}
		}
	})
}
