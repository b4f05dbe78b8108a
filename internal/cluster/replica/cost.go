package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/sector"
)

// costedSteps of each memory are kept. Their median is moved neither by a stall nor by a backlog, which has more steps but no longer ones.
const costedSteps, fewestCosted = 7, 3

// cost is how long a replica's newest steps have taken.
type cost struct {
	mu          sync.Mutex
	live, final stepTimes
	second      atomic.Int64 // a time.Duration: that of a step of each
}

type stepTimes []stepTime

type stepTime struct {
	timeMs int64
	took   time.Duration
}

// add takes the time of one stage of a cut's step.
func (c *cost) add(cut *sector.Cut, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cut.Final {
		c.final = c.final.with(cut.TimeMs, took)
	} else {
		c.live = c.live.with(cut.TimeMs, took)
	}
	if live, known := c.live.median(); known {
		final, known := c.final.median()
		if !known { // none has been cut yet
			final = live
		}
		c.second.Store(int64(max(time.Millisecond, live+final)))
	}
}

func (c *cost) load() float64 {
	return time.Duration(c.second.Load()).Round(time.Millisecond).Seconds()
}

func (steps stepTimes) with(timeMs int64, took time.Duration) stepTimes {
	if at := slices.IndexFunc(steps, func(s stepTime) bool { return s.timeMs == timeMs }); at >= 0 {
		steps[at].took += took
		return steps
	}
	return append(steps[max(0, len(steps)+1-costedSteps):], stepTime{timeMs, took})
}

func (steps stepTimes) median() (_ time.Duration, known bool) {
	var times [costedSteps]time.Duration
	for i, s := range steps {
		times[i] = s.took
	}
	slices.Sort(times[:len(steps)])
	return times[len(steps)/2], len(steps) >= fewestCosted
}
