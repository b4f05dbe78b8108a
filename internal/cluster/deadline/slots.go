package deadline

import (
	"context"
	"sync/atomic"
	"time"
)

// A late stage has no deadline left to order it by, and each sector has several. If all ran at once, none would end sooner, every one
// would hold its memory meanwhile, and no thread would be left for the verdicts. So a node has as many slots for them as it has cores.
//
// A stage cannot be interrupted, so a light sector must not queue behind a heavy or endless one. Each waits for at most twice as long
// as the queue would take if all its stages were like that sector's own, and then runs without a slot. Those that do so use
// half as much again as the slots at most.

const (
	patienceOverFairWait = 2
	// longestSlot is how long a stage keeps its slot. One that takes longer may never end.
	longestSlot = 10 * time.Second
	// stagesInMean is about how many of a sector's last stages its mean length follows.
	stagesInMean = 16
)

// Stages is what a Queue knows of one sector's stages. The zero value is ready for use.
type Stages struct {
	meanLength atomic.Int64 // a time.Duration
}

func (s *Stages) run(work func() error) error {
	began := time.Now()
	err := work()
	length := int64(time.Since(began))
	if !s.meanLength.CompareAndSwap(0, length) {
		s.meanLength.Add((length - s.meanLength.Load()) / stagesInMean)
	}
	return err
}

type slots struct {
	taken   chan struct{}
	waiting atomic.Int64
}

// take returns once a stage may run, or ctx has ended.
func (s *slots) take(ctx context.Context, of *Stages) (release func()) {
	defer s.waiting.Add(-1)
	mean := time.Duration(of.meanLength.Load())
	if mean == 0 {
		mean = longestTurn // none has run yet, as when a node starts
	}
	patience := time.NewTimer(patienceOverFairWait * mean * time.Duration(s.waiting.Add(1)) / time.Duration(cap(s.taken)))
	defer patience.Stop()
	select {
	case s.taken <- struct{}{}:
		expiry := time.AfterFunc(longestSlot, func() { <-s.taken })
		return func() {
			if expiry.Stop() {
				<-s.taken
			}
		}
	case <-patience.C:
	case <-ctx.Done():
	}
	return func() {}
}
