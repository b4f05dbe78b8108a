package replica

import (
	"fmt"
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
		if !known { // an overloaded sector puts its finals off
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

// CanCarry says why some of a sector's replicas could not do without the others, if they could not. Each must give verdicts on time,
// and one be nearly as far with its pictures as any. An overloaded sector can meet that, and only a move can relieve it.
func (s *Set) CanCarry(index int, nodes []string) error {
	statuses := s.Statuses(index)
	var newestMs, theirsMs int64
	if needsLiveOnly(statuses, nodes) {
		return fmt.Errorf("the replicas of %s on %v have yet to show the present", s.idOf(index), nodes)
	}
	for i := range statuses {
		if statuses[i].LiveOnly { // nothing can go on from a replica without finals
			statuses[i].PictureMs = 0
		}
		newestMs = max(newestMs, statuses[i].PictureMs)
	}
	for _, node := range nodes {
		at := slices.IndexFunc(statuses, func(s Status) bool {
			return s.Node == node && (s.Phase == Current || s.Phase == CatchingUp) && s.Applied > 0 && s.LagMs <= staleAfterMs
		})
		if at < 0 {
			return fmt.Errorf("%s's replica of %s gives no verdicts", node, s.idOf(index))
		}
		theirsMs = max(theirsMs, statuses[at].PictureMs)
	}
	if len(nodes) > 0 && theirsMs < newestMs-stepsBehindMs {
		return fmt.Errorf("the replicas of %s on %v have yet to catch up", s.idOf(index), nodes)
	}
	return nil
}

// Halves is as for the newest final of this node's replica of a sector. They are zero if there is none.
func (s *Set) Halves(index int) (shares [2]float64) {
	if r := s.local(index); r != nil {
		if final := r.final.Load(); final != nil {
			return final.Halves(s.Layout(), r.id)
		}
	}
	return shares
}
