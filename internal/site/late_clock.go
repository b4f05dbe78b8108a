package site

import "sync"

// A late fix has a sound time of its own, so a wrong clock must not lose it. Only its scan's time is the agent's, and the cluster
// accepts that within a window of 12 s. So the agent seeks that window by the verdicts: in steps that double, and halve once past it.

const (
	leastClockStepMs = 4000
	// A clock that is further off is for a person to set.
	mostClockOffsetMs = 600_000
)

// lateClock is what must be added to the agent's clock for the scans of late fixes. Any goroutine may use it.
type lateClock struct {
	mutex            sync.Mutex
	offsetMs, stepMs int64
	passed           bool // some step has gone past the window
}

func (c *lateClock) offset() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.offsetMs
}

// correct takes the verdict on a scan that had some offset: 1 if it was too old, and -1 if it was too new.
// It reports whether there is another offset to try. If not, the search begins again.
func (c *lateClock) correct(usedMs, sign int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if usedMs != c.offsetMs { // another scan has corrected it
		return true
	}
	sizeMs := 2 * max(c.stepMs, -c.stepMs)
	if c.passed = c.passed || sign*c.stepMs < 0; c.passed {
		sizeMs /= 4
	}
	c.stepMs = sign * max(sizeMs, leastClockStepMs)
	if c.offsetMs += c.stepMs; max(c.offsetMs, -c.offsetMs) > 2*mostClockOffsetMs {
		c.offsetMs, c.stepMs, c.passed = 0, 0, false
		return false
	}
	return true
}
