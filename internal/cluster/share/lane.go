package share

import (
	"runtime"
	"sync"
)

// Lane makes one holder's many goroutines wait for the cores as one. Go runs goroutines in turn, so a step would
// otherwise wait for each of a thousand streams, every time that it needs a core. The zero value is ready for use.
type Lane struct{ head sync.Mutex }

// Pass comes before each short piece of work. Callers return one by one, each after yielding to whatever waits for a core.
// So none waits while nothing else does, and none is refused.
func (l *Lane) Pass() {
	l.head.Lock()
	defer l.head.Unlock()
	runtime.Gosched()
}
