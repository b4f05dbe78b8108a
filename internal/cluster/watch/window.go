package watch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
)

// A cut pins its reports, and once computed its picture too: several times the size of its binary
// form. So a window keeps cuts briefly and binary forms for longer, as its budget allows.
const (
	windowBudgetBytes = 96 << 20 // of binary forms, over all of a node's regions
	shortestWindowMs  = 14_000   // outlasts a second's final, with time to read it
	longestWindowMs   = 300_000
	cutsPartOfWindow  = 8 // cuts stay for an eighth of the window, or for the shortest
	// A computed cut stays at least this long, for the readers that its announcement wakes.
	shortestHold = 2 * time.Second
)

// window holds the recent cuts of this node's replica of one region.
type window struct {
	pictureBytes atomic.Int64 // the size of a recent binary form

	mu       sync.Mutex
	cuts     []*held
	unbroken int64 // no version above this one was passed over
	keepMs   int64
	replica  bool // this node has, or had, a replica
	current  bool
	advanced chan struct{} // closed and replaced with each new cut
}

// held is a cut, or what is left of it.
type held struct {
	stamp
	added    time.Time
	recalled bool // from history
	taking   bool // belongs to the sweep

	mu     sync.Mutex
	cut    *Cut   // nil once released
	binary []byte // nil until computed

	offered  sync.Once // guards declined
	declined bool

	computing sync.Mutex
	tiling    sync.Mutex // guards the frame
	frame     []byte
}

func newWindow() *window {
	return &window{keepMs: shortestWindowMs, advanced: make(chan struct{})}
}

func hold(cut Cut) *held {
	return &held{stamp: stamp{cut.TimeMs, cut.Version, cut.Revision, cut.Final}, added: time.Now(), cut: &cut}
}

func (w *window) add(cut Cut) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.replica = true
	if len(w.cuts) > 0 && cut.Version <= last(w.cuts).version {
		return // a replica that starts again repeats itself
	}
	c := hold(cut)
	if c.dueMs() > last(w.cuts).dueMs()+1000 {
		w.unbroken = c.version // the replica leapt to a checkpoint
	}
	w.cuts = append(w.cuts, c)
	if cut.Revision == 0 {
		w.cuts = slices.DeleteFunc(w.cuts, func(c *held) bool { return c.timeMs < cut.TimeMs-w.keepMs })
	}
	close(w.advanced)
	w.advanced = make(chan struct{})
}

func (w *window) setCurrent(current bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.replica, w.current = true, current
}

// news returns the stamps that the window's node should announce, if it has a replica at all.
func (w *window) news() (stamps []stamp, replica bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range slices.Backward(w.cuts) {
		ageMs := last(w.cuts).dueMs() - c.dueMs()
		if !w.current || ageMs > backlogMs {
			break
		}
		if ageMs <= announcedMs || c.revision == 0 {
			stamps = append(stamps, c.stamp)
		}
	}
	slices.Reverse(stamps)
	return stamps, w.replica
}

// reach waits until the replica has cut a version or the context ends, and returns its newest stamp.
func (w *window) reach(ctx context.Context, version int64) stamp {
	for {
		w.mu.Lock()
		newest, advanced := last(w.cuts), w.advanced
		w.mu.Unlock()
		if newest.version >= version {
			return newest
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return newest
		}
	}
}

// find returns a cut if the window has it. If it has not, absent says that there is no such cut anywhere, yet.
func (w *window) find(timeMs int64, revision int) (c *held, absent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c, ok := find(w.cuts, timeMs, revision); ok {
		if revision == Newest && !c.final && c.version < w.unbroken {
			return nil, false
		}
		return c, false
	}
	first, ok := find(w.cuts, timeMs, 0)
	return nil, ok && first.version >= w.unbroken
}

// affordableMs is how long a node can keep a first and a final picture of every second.
func affordableMs(windows []*window) int64 {
	bytesPerS := int64(0)
	for _, w := range windows {
		bytesPerS += 2 * w.pictureBytes.Load()
	}
	if bytesPerS == 0 {
		return shortestWindowMs
	}
	return max(shortestWindowMs, min(longestWindowMs, 1000*windowBudgetBytes/bytesPerS))
}

// sweep releases the cuts that have had their time.
func (w *window) sweep(now time.Time, keepMs int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.keepMs = keepMs
	holdMs := keepMs / cutsPartOfWindow
	oldestMs := last(w.cuts).dueMs() - max(shortestWindowMs, holdMs)
	newest := map[int64]*held{} // by time
	for _, c := range w.cuts {
		newest[c.timeMs] = c
	}
	for _, c := range w.cuts {
		cut, binary := c.parts()
		// An unread revision pins ten seconds of reports from before it was cut.
		unwanted := now.Sub(c.added) > time.Duration(max(backlogMs, holdMs))*time.Millisecond
		passedOver := unwanted && c != newest[c.timeMs]
		read := now.Sub(c.added) > max(shortestHold, time.Duration(holdMs)*time.Millisecond)
		switch {
		case passedOver && !c.eager():
			c.forget()
		case cut == nil:
		case binary != nil && read, !c.eager() && c.timeMs < oldestMs:
			c.release()
		case binary == nil && c.eager() && w.current && !c.taking && now.Sub(c.added) > shortestHold:
			c.taking = true
			go c.compute() // to keep what the replica computes anyway, though it may still be busy with it
		}
		if binary != nil && c.eager() {
			w.pictureBytes.Store(int64(len(binary)))
		}
	}
}

func (c *held) parts() (*Cut, []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cut, c.binary
}

func (c *held) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = nil
}

// forget leaves only the stamp. Read or not, a revision that has been passed over comes from history.
func (c *held) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut, c.binary = nil, nil
}

// compute returns the binary form, and the picture if it is at hand. Both are nil if the cut was released unread.
func (c *held) compute() (*api.Picture, []byte) {
	cut, binary := c.parts()
	if cut == nil {
		return nil, binary
	}
	picture, binary := cut.Picture()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.binary = binary
	return picture, binary
}
