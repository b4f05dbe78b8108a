package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A scan that is under way for this long has probably come too late to count.
	tooSlow = 10 * time.Second
	// An answer that takes this much longer than the link's best has waited in a queue.
	queuedAfter = time.Second
	// So much may always be under way. It takes 2 s at 64 kbit/s.
	leastWindowBytes = 16 << 10
)

// window limits the bytes of scans that are under way. A long link needs many at once. On a thin one they wait behind each other until
// all are late. Delay alone does not tell the two apart, so there is no limit until a scan takes too long to count.
type window struct {
	mu            sync.Mutex
	limitBytes    int
	underWayBytes int
	waiting       []*place      // the first to go is last
	best          time.Duration // of the answers since the limit last fell
	queued        bool          // the last answer was
	pacing        *pacing       // once the caller fits its scans to the link
}

// place is one scan's, in the window or in the queue for it.
type place struct {
	rank          int64
	bytes         int
	underWayBytes int // when it set out, with its own
	given         chan struct{}
}

// urgent is the rank of a scan that waits for nothing. That of any other is its time, so that the newest goes first, and then in the
// low turnBits how long its vessels have waited.
const urgent, turnBits = math.MaxInt64, 16

func newWindow() *window { return &window{limitBytes: math.MaxInt, best: tooSlow} }

// enter waits for room, but not beyond until, unless that is zero. If it succeeds, the caller must leave.
func (w *window) enter(ctx context.Context, until time.Time, rank int64, bytes int) (*place, error) {
	p := w.join(rank, bytes)
	select {
	case <-p.given:
		return p, nil
	default:
	}
	if !until.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, until)
		defer cancel()
	}
	select {
	case <-p.given:
		return p, nil
	case <-ctx.Done():
		w.leave(p, 0, false)
		return nil, errNoRoom
	}
}

func (w *window) join(rank int64, bytes int) *place {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &place{rank: rank, bytes: bytes, given: make(chan struct{})}
	at, _ := slices.BinarySearchFunc(w.waiting, rank, func(other *place, rank int64) int { return cmp.Compare(other.rank, rank) })
	w.waiting = slices.Insert(w.waiting, at, p)
	w.admit()
	return p
}

func (w *window) admit() {
	for len(w.waiting) > 0 {
		p := w.waiting[len(w.waiting)-1]
		if p.rank != urgent && (w.pacing.isConnecting() || w.underWayBytes > 0 && w.underWayBytes+p.bytes/2 > w.limitBytes) {
			return
		}
		w.waiting, w.underWayBytes = w.waiting[:len(w.waiting)-1], w.underWayBytes+p.bytes
		p.underWayBytes = w.underWayBytes
		close(p.given)
	}
}

// leave gives up a place, and learns from how long its scan was on the link.
func (w *window) leave(p *place, took time.Duration, answered bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.admit()
	if at := slices.Index(w.waiting, p); at >= 0 {
		w.waiting = slices.Delete(w.waiting, at, at+1)
		return
	}
	w.underWayBytes -= p.bytes
	switch {
	case w.pacing != nil:
		w.learnPace(p, took, answered)
	case took >= tooSlow: // keep what the link carries in a quarter of that time, so that it may double once in safety
		w.limitBytes = max(leastWindowBytes, int(float64(p.underWayBytes)*tooSlow.Seconds()/4/took.Seconds()))
		w.best, w.queued = tooSlow, true
	case answered:
		const answersToForget = 256 // the link may have grown longer
		w.best = min(took, w.best+(took-w.best)/answersToForget)
		if w.queued = took > w.best+queuedAfter; !w.queued && w.limitBytes < 2*p.underWayBytes {
			w.limitBytes = min(w.limitBytes+p.bytes, 2*p.underWayBytes)
		}
	}
}

// Congested reports whether scans wait for the link, here or on their way. A site should then hold back its backlog.
func (c *Client) Congested() bool {
	c.window.mu.Lock()
	defer c.window.mu.Unlock()
	return c.window.queued || len(c.window.waiting) > 0
}
