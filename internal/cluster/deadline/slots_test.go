package deadline_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/deadline"
)

// lateSectors runs two lanes of late stages for each sector, for a minute. It returns how many stages each has ended, and the most that ran at once.
func lateSectors(t *testing.T, cores int, stageLengths ...time.Duration) (ended []int, mostAtOnce int) {
	ended = make([]int, len(stageLengths))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var mu sync.Mutex
		var running atomic.Int64
		q, lanes := deadline.NewQueue(cores), new(sync.WaitGroup)
		for index, length := range stageLengths {
			stages := new(deadline.Stages)
			stage := func() error {
				atOnce := running.Add(1)
				time.Sleep(length)
				running.Add(-1)
				mu.Lock()
				defer mu.Unlock()
				ended[index], mostAtOnce = ended[index]+1, max(mostAtOnce, int(atOnce))
				return nil
			}
			for range 2 {
				lanes.Go(func() {
					for q.InRank(ctx, deadline.Late, stages, stage) == nil {
						continue
					}
				})
			}
		}
		lanes.Wait()
	})
	return ended, mostAtOnce
}

// P-1000
func TestANodeRunsAsManyLateStagesAsItHasCoresHoweverManySectorsAreLate(t *testing.T) {
	const cores, stage = 3, 300 * time.Millisecond
	lengths := make([]time.Duration, 20)
	for i := range lengths {
		lengths[i] = stage
	}
	ended, mostAtOnce := lateSectors(t, cores, lengths...)
	if mostAtOnce != cores {
		t.Errorf("%d ran at once", mostAtOnce)
	}
	for index, count := range ended {
		if fair := cores * int(time.Minute/stage) / len(lengths); count < fair-2 {
			t.Errorf("sector %d ended %d stages, and its share is %d", index, count, fair)
		}
	}
}

func TestALightSectorThatIsLateDoesNotQueueBehindAHeavyOrEndlessOne(t *testing.T) {
	const light = 20 * time.Millisecond
	for _, heavy := range []time.Duration{2 * time.Second, time.Hour} {
		ended, _ := lateSectors(t, 1, heavy, light)
		if share := (time.Duration(ended[1]) * light).Minutes(); share < 0.25 {
			t.Errorf("beside stages of %v it runs for %.2f of the time", heavy, share)
		}
	}
}
