// Package clock keeps the time that the nodes agree on.
//
// A log's clock is the running maximum of its stamps, so one stamp an hour ahead would make every
// report late for an hour. No stamp is therefore read from a wall clock. It is read from the
// machine's monotonic clock, which cannot step, plus an offset that a majority of wall clocks confirm.
package clock

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Tolerance is how far apart two clocks may be and still agree.
const Tolerance = 500 * time.Millisecond

// ErrUnset means that no majority of clocks has agreed since the node started.
var ErrUnset = errors.New("no majority of the nodes has agreed on the time yet: start them, and check their clocks")

// Clock is safe for concurrent use.
type Clock struct {
	wall  func() time.Time
	start time.Time

	mu     sync.Mutex
	set    bool
	offset time.Duration // Unix time minus Elapsed
	lastMs int64
}

// New returns a clock that is not yet set.
func New(wall func() time.Time) *Clock { return &Clock{wall: wall, start: time.Now()} }

// Elapsed reads the monotonic clock.
func (c *Clock) Elapsed() time.Duration { return time.Since(c.start) }

// Wall reads this machine's wall clock, as time since the Unix epoch.
func (c *Clock) Wall() time.Duration { return time.Duration(c.wall().UnixNano()) }

// NowMs returns the agreed time, or with ErrUnset the wall clock's. Small corrections never turn it back.
func (c *Clock) NowMs() (int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.set {
		return c.Wall().Milliseconds(), ErrUnset
	}
	c.lastMs = max(c.lastMs, (c.Elapsed() + c.offset).Milliseconds())
	return c.lastMs, nil
}

// Offset returns a voter's wall clock minus Elapsed, given a reading made at some time between two. Of the
// offsets that fit, it is the nearest to the present one, or at first the lowest. To take the middle would
// put the clock ahead whenever a question is held up, and one stamp that is ahead cuts a picture early.
func (c *Clock) Offset(wall, asked, answered time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.set {
		return wall - answered
	}
	return min(max(c.offset, wall-answered), wall-asked)
}

// Adjust takes each answering voter's wall clock minus Elapsed, and follows the median of a majority
// that agrees. Once set, the clock leaps only if no voter objects; otherwise it runs on as it was.
func (c *Clock) Adjust(offsets []time.Duration, voters int) {
	agreeing := largestAgreement(offsets)
	if len(agreeing) <= voters/2 {
		return
	}
	median := agreeing[(len(agreeing)-1)/2]
	c.mu.Lock()
	defer c.mu.Unlock()
	if leaps := (median - c.offset).Abs() > Tolerance; leaps {
		if c.set && len(agreeing) < len(offsets) {
			return
		}
		c.lastMs = 0
	}
	c.set, c.offset = true, median
}

// Error returns how far this machine's wall clock is ahead of the agreed time, and says so if too far.
func (c *Clock) Error() (time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.set {
		return 0, ErrUnset
	}
	ahead := c.ownOffset() - c.offset
	if ahead.Abs() > Tolerance {
		return ahead, fmt.Errorf("this machine's clock is %+.1f s from the other nodes': set it right, and the node resumes by itself", ahead.Seconds())
	}
	return ahead, nil
}

// ownOffset reads both clocks again if the process was paused between the two.
func (c *Clock) ownOffset() time.Duration {
	for {
		before := c.Elapsed()
		if wall := c.Wall(); c.Elapsed()-before < Tolerance/10 {
			return wall - before
		}
	}
}

func largestAgreement(offsets []time.Duration) (largest []time.Duration) {
	sorted := slices.Sorted(slices.Values(offsets))
	for low, high := 0, 0; high < len(sorted); high++ {
		for sorted[high]-sorted[low] > Tolerance {
			low++
		}
		if high-low >= len(largest) {
			largest = sorted[low : high+1]
		}
	}
	return largest
}
