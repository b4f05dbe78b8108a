package site

import (
	"sync"
	"time"
)

// latePace spreads the late fixes that are sent under new times. Any goroutine may use it.
type latePace struct {
	mutex  sync.Mutex
	free   time.Time // when the fixes that have been reserved for have gone
	lastMs int64
	clock  lateClock
}

// reserve returns how long so many fixes must wait.
func (p *latePace) reserve(fixes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wait := max(0, time.Until(p.free))
	p.free = time.Now().Add(wait + time.Duration(fixes)*time.Second/lateFixesPerSecond)
	return wait
}

// stamp returns a time that no other scan has, or two fixes of one vessel could conflict. New scans have whole seconds.
func (p *latePace) stamp() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastMs = max(p.lastMs+1, time.Now().UnixMilli()); p.lastMs%1000 == 0 {
		p.lastMs++
	}
	return p.lastMs
}
