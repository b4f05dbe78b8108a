package process

import (
	"sync"
	"syscall"
	"time"

	"coastpic/internal/tracking/parallel"
)

// A process is busy from when it uses the larger share of its cores until it uses less than the smaller.
// Whatever it does to save time while it is busy must save less than the difference, or it would keep changing its mind.
const (
	busyAbove, busyDownTo = 0.42, 0.35
	busyJudgedOver        = 2 * time.Second
)

// Usage tells whether the process is using much of its cores. The zero value is ready for use.
type Usage struct {
	mu    sync.Mutex
	at    time.Time
	spent time.Duration
	busy  bool
}

// Busy says how things stood over the last few seconds.
func (u *Usage) Busy() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	var usage syscall.Rusage
	if time.Since(u.at) >= busyJudgedOver && syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		u.note(time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
	}
	return u.busy
}

func (u *Usage) note(now time.Time, spent time.Duration) {
	share := (spent - u.spent).Seconds() / now.Sub(u.at).Seconds() / float64(parallel.Cores)
	u.at, u.spent, u.busy = now, spent, share > busyAbove || u.busy && share > busyDownTo
}
