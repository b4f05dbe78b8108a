package gateway

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coastpic/api/compact"
)

// A few kilobytes can unpack to megabytes, and two bytes make a report that needs a refusal of a hundred. So
// a request is charged for memory before it gets any, until its answer is written. What a site is charged in a
// second is bounded too, and with it the time spent on bodies that are then refused. journal/hostile-bodies.md says more.
const (
	leastAllowanceBytes = 32 << 20
	// A site may use its allowance once a second, and save up this many seconds of that.
	allowanceSeconds = 4
	// refusalBytes is what a report costs in an answer, besides its label.
	refusalBytes = 128
	// Only scans that are being received can be waiting for an allowance.
	lookEvery = 5 * time.Millisecond
)

var errOverAllowance = errors.New("this site is sending this node more bytes than its limit: wait for its answers, then send this scan again")

// allowance is the memory that one site's requests may have.
type allowance struct {
	mostBytes int64
	turnover  *rate.Limiter
	// unpacking lets one body grow at a time: eight would share the allowance, and none would fit.
	unpacking chan struct{}
	unpacked  debt // the time that it took, which bytes do not bound: a body can be slow to unpack to nothing
	bases     compact.Bases

	mu        sync.Mutex
	heldBytes int64
}

// newAllowance leaves room for the largest scan, and as much again for its packed form or its answer.
func newAllowance(scanBytes int64) *allowance {
	most := max(leastAllowanceBytes, 2<<sizeClass(int(scanBytes)))
	return &allowance{mostBytes: int64(most), unpacking: make(chan struct{}, 1), turnover: rate.NewLimiter(rate.Limit(most), most*allowanceSeconds)}
}

func (a *allowance) take(bytes int, mostHeld int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heldBytes+int64(bytes) > mostHeld {
		return false
	}
	if !a.turnover.AllowN(time.Now(), bytes) {
		return false
	}
	a.heldBytes += int64(bytes)
	return true
}

func (a *allowance) giveBack(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heldBytes -= bytes
}

// charge is one request's part of its site's allowance.
type charge struct {
	site  *allowance
	bytes int64
}

// add charges for more bytes, and may wait for them. A new request must leave a quarter of the allowance
// to those under way.
func (c *charge) add(bytes int) error {
	most, until := c.site.mostBytes, time.Now().Add(waitWithin)
	if c.bytes == 0 {
		most = most / 4 * 3
	}
	for !c.site.take(bytes, most) {
		if !time.Now().Before(until) {
			return errOverAllowance
		}
		time.Sleep(lookEvery)
	}
	c.bytes += int64(bytes)
	return nil
}

// reduceTo gives back all but some bytes.
func (c *charge) reduceTo(bytes int64) {
	if bytes < c.bytes {
		c.site.giveBack(c.bytes - bytes)
		c.bytes = bytes
	}
}
