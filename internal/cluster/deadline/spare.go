package deadline

import (
	"math"
	"sync"
	"time"
)

// loadMemory is the time constant of the mean load.
const loadMemory = 10 * time.Second

// stepLoad is the share of the recent past in which some step was running. Steps overlap, so their durations cannot be summed.
type stepLoad struct {
	mu      sync.Mutex
	share   float64 // up to since
	since   time.Time
	running int
	clock   time.Duration // up to since: see StepClock
}

func (l *stepLoad) now() float64 {
	kept := math.Exp(-time.Since(l.since).Seconds() / loadMemory.Seconds())
	if l.running > 0 {
		return 1 - kept*(1-l.share)
	}
	return kept * l.share
}

func (l *stepLoad) clockNow() time.Duration {
	if l.running == 0 {
		return l.clock
	}
	return l.clock + time.Since(l.since)/time.Duration(l.running)
}

func (l *stepLoad) add(steps int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.share, l.clock = l.now(), l.clockNow()
	l.since, l.running = time.Now(), l.running+steps
}

// Spare returns the share of the last ten seconds or so in which no step was running. Near zero, pictures are late.
func (q *Queue) Spare() float64 {
	q.load.mu.Lock()
	defer q.load.mu.Unlock()
	return 1 - q.load.now()
}

// IsStepping reports whether a step is running.
func (q *Queue) IsStepping() bool {
	q.load.mu.Lock()
	defer q.load.mu.Unlock()
	return q.load.running > 0
}

// StepClock runs slower by the number of steps that are running. So the steps' times by it add up to the time in which any was.
func (q *Queue) StepClock() time.Duration {
	q.load.mu.Lock()
	defer q.load.mu.Unlock()
	return q.load.clockNow()
}
