package deadline_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/deadline"
)

// shareOf returns how much of a minute a rank runs, beside steps that are on time and take some of each second.
func shareOf(t *testing.T, rank deadline.Rank, onTimeTakes time.Duration) (share float64) {
	synctest.Test(t, func(t *testing.T) {
		const stage = 50 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		q, tasks := deadline.NewQueue(2), new(sync.WaitGroup)
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second - onTimeTakes) {
				began := time.Now()
				_ = q.InRank(ctx, deadline.OnTime, new(deadline.Stages), func() error { time.Sleep(onTimeTakes); return nil })
				if time.Since(began) > onTimeTakes {
					t.Error("a step that is on time has waited")
				}
			}
		})
		for q.InRank(ctx, rank, new(deadline.Stages), func() error { time.Sleep(stage); return nil }) == nil {
			share += stage.Minutes()
		}
		tasks.Wait()
	})
	return share
}

func TestABacklogTakesTheTimeThatIsLeftAndAShareIfNoneIs(t *testing.T) {
	for _, rank := range []deadline.Rank{deadline.Late, deadline.Overtaken} {
		if share := shareOf(t, rank, time.Second); share < 0.15 || share > 0.18 {
			t.Errorf("beside steps that never pause, rank %d runs for %.2f of the time", rank, share)
		}
		if share := shareOf(t, rank, 400*time.Millisecond); share < 0.6 || share > 0.72 {
			t.Errorf("beside steps that take 0.4 of the time, rank %d runs for %.2f of it", rank, share)
		}
	}
}
