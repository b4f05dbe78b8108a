package gateway

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// debt limits a cost that is known only once it has been spent. A site that is in debt waits until that has worn off.
type debt struct {
	mu      sync.Mutex
	clearAt time.Time
}

// add takes a cost, as the time in which the site earns it. One below 0 is given back.
func (d *debt) add(cost time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.clearAt.Before(now) {
		d.clearAt = now
	}
	d.clearAt = d.clearAt.Add(cost)
}

func (d *debt) over(credit time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Until(d.clearAt) > credit
}

// spend runs some work, and adds the processor's time. By the clock, an honest site would pay for a node that is short of cores.
func (d *debt) spend(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	work()
	d.add(decodingShare * (threadTime() - before))
}

func threadTime() time.Duration {
	var spent unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent) // every kernel that Go runs on has that clock
	return time.Duration(spent.Nano())
}
