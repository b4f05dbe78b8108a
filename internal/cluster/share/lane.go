package share

import (
	"runtime"
	"sync"
	"time"
)

// Lane makes one holder's many goroutines wait for the cores as one. Go runs goroutines in turn, so a step would
// otherwise wait for each of a thousand streams, every time that it needs a core.
type Lane struct {
	// Budget is what the holder may use beside a step. Between steps it may use all that is to spare.
	Budget *Budget
	// Stepping returns a channel that is closed once no step is under way, or nil if none is.
	Stepping func() <-chan struct{}

	head sync.Mutex
}

// Pass comes before each short piece of work. Callers return one by one, each after yielding to whatever waits for a core.
// So none waits while nothing else does, and none is refused.
func (l *Lane) Pass(work time.Duration) {
	if wait, ended := l.Budget.Spend(work), l.Stepping(); wait > 0 && ended != nil {
		select {
		case <-ended:
		case <-time.After(wait):
		}
	}
	l.head.Lock()
	defer l.head.Unlock()
	runtime.Gosched()
}
