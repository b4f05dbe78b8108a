package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"coastpic/internal/sector"
)

// A console that replays history asks for one second after another. Starting each from a
// checkpoint would cost up to twenty steps and 23 s of records, so the replays that have just answered
// are kept a little while, and the next second costs two steps.

const (
	cursorLife = 15 * time.Second
	// cursorsPerSector consoles can replay different times of a sector without evicting each other.
	cursorsPerSector = 3
)

// cursor is a replay that has stopped just after a cut.
type cursor struct {
	*replay
	reachedMs int64 // the newest stamp that it has applied
	answer    *sector.Cut
	// answerCutMs is the log's clock when it made that cut, which after an outage is later than the cut was due.
	answerCutMs int64
	used        time.Time
}

type cursors struct {
	mutex sync.Mutex
	idle  []*cursor // least recently used first
}

// take removes and returns the cursor that is nearest before a wanted cut, if one is nearer than a checkpoint.
func (cs *cursors) take(index int, want wanted) (best *cursor) {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	dueMs := sector.CutMs(want.timeMs, want.first)
	for _, c := range cs.idle {
		usable := c.reachedMs < dueMs && dueMs-c.reachedMs <= 2*checkpointEveryMs ||
			c.answer != nil && want.first == want.last && want.matches(c.answer)
		if c.index == index && usable && (best == nil || c.reachedMs > best.reachedMs) {
			best = c
		}
	}
	cs.idle = slices.DeleteFunc(cs.idle, func(c *cursor) bool { return c == best })
	return best
}

func (cs *cursors) put(c *cursor) {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	c.used = time.Now()
	cs.idle = append(cs.idle, c)
	alike := 0
	for i, other := range slices.Backward(cs.idle) {
		if other.index == c.index {
			if alike++; alike > cursorsPerSector {
				cs.idle = slices.Delete(cs.idle, i, i+1)
				return
			}
		}
	}
}

func (cs *cursors) dropIdle(context.Context) {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	cs.idle = slices.DeleteFunc(cs.idle, func(c *cursor) bool { return time.Since(c.used) > cursorLife })
}

func (cs *cursors) dropAll() {
	cs.mutex.Lock()
	defer cs.mutex.Unlock()
	cs.idle = nil
}
