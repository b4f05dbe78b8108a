// Package clock keeps the time that the nodes agree on.
//
// A log's clock is the running maximum of its stamps, so one stamp an hour ahead would make every
// report late for an hour. No stamp is therefore read from a wall clock. It is read from the
// machine's monotonic clock, which cannot step, plus an offset that a majority of wall clocks confirm.
// That majority corrects it by small steps. A leap either way needs a witness besides.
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

	mu       sync.Mutex
	set      bool
	offset   time.Duration // Unix time minus Elapsed
	lastMs   int64
	lag      time.Duration // of the voters' readings, and so perhaps of offset
	recalled Memory        // matters until it is set
	compared time.Duration // its own wall clock's offset, as the last round with a majority had it
	leap     *leap         // nil unless one is held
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
		return c.Wall().Milliseconds(), c.whyUnset()
	}
	c.lastMs = max(c.lastMs, (c.Elapsed() + c.offset).Milliseconds())
	return c.lastMs, nil
}

// StampMs is NowMs, or while a leap is held after a reboot, the least that the time can be. A node must log something
// before it can take the scans that settle the matter, and a stamp that is behind does no harm.
func (c *Clock) StampMs() (int64, error) {
	nowMs, unset := c.NowMs()
	c.mu.Lock()
	defer c.mu.Unlock()
	if unset != nil && c.leap != nil {
		return (c.Elapsed() + min(c.leap.from, c.leap.to)).Milliseconds(), nil
	}
	return nowMs, unset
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

// Adjust takes each answering voter's wall clock minus Elapsed, and their memories. It follows the median of a
// majority that agrees, unless that is a leap. Otherwise the clock runs on as it was.
func (c *Clock) Adjust(offsets []time.Duration, voters int, memories ...Memory) {
	agreeing := largestAgreement(offsets)
	c.mu.Lock()
	defer c.mu.Unlock()
	if own := c.ownOffset(); len(agreeing) > voters/2 && slices.ContainsFunc(offsets, func(o time.Duration) bool { return (o - own).Abs() <= Tolerance }) {
		c.compared = own
	}
	if len(agreeing) <= voters/2 {
		c.keepBehind(unbroken(memories), voters)
		return
	}
	median := agreeing[(len(agreeing)-1)/2]
	present, known := c.present(memories)
	disputed := slices.ContainsFunc(offsets, func(offset time.Duration) bool {
		return !slices.Contains(agreeing, offset) && (offset < median) == (present.Offset < median) && present.allows(offset)
	})
	if known && !c.mayFollow(median, present, disputed, memories) {
		c.hold(median, present, disputed)
		c.keepBehind(unbroken(memories), voters)
		return
	}
	c.leap = nil
	c.setTo(median)
}

// present returns the time that has been kept: by this clock, or until that is set, by the voters.
func (c *Clock) present(memories []Memory) (present Memory, known bool) {
	if c.set {
		return Memory{c.offset, true}, true
	}
	if kept := unbroken(memories); len(kept) > 0 {
		return Memory{kept[(len(kept)-1)/2], true}, true
	}
	for _, m := range memories {
		present.Offset = max(present.Offset, m.Offset)
	}
	return present, len(memories) > 0
}

// allows reports whether a wall clock fits a memory. Only one that does may dispute the others.
func (m Memory) allows(offset time.Duration) bool {
	return offset >= m.Offset-Tolerance && (offset <= m.Offset+Tolerance || !m.Unbroken)
}

func (c *Clock) mayFollow(to time.Duration, present Memory, disputed bool, memories []Memory) bool {
	ahead := to - present.Offset
	switch {
	case -longestStepBack <= ahead && ahead <= Tolerance:
		return true
	case c.leap.isTo(to) && c.leap.confirmed:
		return true
	case slices.ContainsFunc(unbroken(memories), func(kept time.Duration) bool { return (to - kept).Abs() <= Tolerance }):
		return true // another voter has followed it, or this machine was suspended
	case ahead < 0:
		return false
	case !present.Unbroken:
		return ahead <= longestStop
	}
	return ahead <= longestStep && !disputed
}

// hold goes on with the time that has been kept, if that is unbroken. A node that starts takes up no time that is later than every wall clock.
func (c *Clock) hold(to time.Duration, present Memory, disputed bool) {
	if !c.leap.isTo(to) {
		c.leap = &leap{since: c.Elapsed(), quietSince: c.Elapsed(), sites: map[string]sighting{}}
	}
	c.leap.from, c.leap.to, c.leap.disputed = present.Offset, to, disputed
	if present.Unbroken && (disputed || !c.leap.back()) {
		c.setTo(present.Offset)
	}
}

// keepBehind is for a clock that runs on by itself, and may run fast. It stays no later than a majority of the voters'.
func (c *Clock) keepBehind(kept []time.Duration, voters int) {
	if c.set && len(kept) > voters/2 {
		if most := kept[len(kept)-1-voters/2]; c.offset-most > Tolerance {
			c.setTo(most)
		}
	}
}

func (c *Clock) setTo(offset time.Duration) {
	if c.offset-offset > Tolerance {
		c.lastMs = 0
	}
	c.set, c.offset = true, offset
}

// unbroken returns the offsets of such memories, in order.
func unbroken(memories []Memory) (offsets []time.Duration) {
	for _, m := range memories {
		if m.Unbroken {
			offsets = append(offsets, m.Offset)
		}
	}
	slices.Sort(offsets)
	return offsets
}

func (c *Clock) whyUnset() error {
	if c.leap != nil {
		return c.leap.explain()
	}
	return ErrUnset
}

// SetLag takes how long the voters' answers are on their way. The clock may be behind by that much, through no fault of this machine's.
func (c *Clock) SetLag(lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lag = lag
}

// Error returns how far this machine's wall clock is ahead of the agreed time, and says so if too far. One that
// has leapt with the majority is excused: the nodes must serve on, or no scan could tell them who is right.
func (c *Clock) Error() (time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.set {
		return 0, c.whyUnset()
	}
	own := c.ownOffset()
	ahead := own - c.offset
	if (ahead < -Tolerance || ahead > Tolerance+c.lag) && (c.leap == nil || (own-c.leap.to).Abs() > Tolerance) {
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
