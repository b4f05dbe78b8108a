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
	link *link

	mu                 sync.Mutex
	limitBytes         int
	underWayBytes      int
	reports            []*place        // all that are under way but calls, the oldest first
	tenure             context.Context // of those
	endTenure          context.CancelFunc
	behindAt, timelyAt time.Time
	evictions          int // by calls that are still under way
	connecting         []*place
	onLink             []*place      // those that have set out and that no later one has overtaken, the oldest first
	waiting            []*place      // the first to go is last
	best               time.Duration // of the answers since the limit last fell
	queued             bool          // the last answer was
	doubtful           bool          // the limit has fallen to its least, which may only mean that the link has grown longer
	pace               pace
}

// place is one scan's, in the window or in the queue for it.
type place struct {
	rank              int64
	bytes             int
	underWayBytes     int // when it set out, with its own
	given             chan struct{}
	joinedAt, givenAt time.Time
	held              context.Context // ends if it must give way to a call
	setOutAt          time.Time       // when it had a connection
	measures          bool            // it has the link to itself, and should measure the round trip first
	from              delivery        // when it set out
}

// urgent is the rank of a scan that waits for nothing. That of any other is its time, so that the newest goes first, and then in the
// low turnBits how long its vessels have waited.
const urgent, turnBits = math.MaxInt64, 16

const noLimit = math.MaxInt

func newWindow(over *link) *window {
	w := &window{link: over, limitBytes: noLimit, best: tooSlow}
	w.tenure, w.endTenure = context.WithCancel(context.Background())
	return w
}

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
		w.leave(p, false, false)
		return nil, errNoRoom
	}
}

func (w *window) join(rank int64, bytes int) *place {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &place{rank: rank, bytes: bytes, given: make(chan struct{}), held: context.Background(), joinedAt: time.Now()}
	at, _ := slices.BinarySearchFunc(w.waiting, rank, func(other *place, rank int64) int { return cmp.Compare(other.rank, rank) })
	w.waiting = slices.Insert(w.waiting, at, p)
	w.admit()
	return p
}

func (w *window) admit() {
	for len(w.waiting) > 0 {
		p := w.waiting[len(w.waiting)-1]
		if p.rank != urgent {
			if !w.hasRoom(p) {
				return
			}
			p.givenAt, p.held, w.reports = time.Now(), w.tenure, append(w.reports, p)
			w.space(p.bytes)
		}
		w.waiting, w.underWayBytes = w.waiting[:len(w.waiting)-1], w.underWayBytes+p.bytes
		p.underWayBytes = w.underWayBytes
		if w.doubtful && p.rank != urgent && w.underWayBytes == p.bytes {
			p.measures, w.doubtful, w.pace.probing = true, false, w.isNarrow()
		}
		w.connecting = append(w.connecting, p)
		close(p.given)
	}
}

// hasRoom lets no pile of scans loose on a shared connection. On a nearly full link their queue would make every new scan late for a minute.
func (w *window) hasRoom(p *place) bool {
	const mostConnecting, betweenScans = 2, time.Second
	switch {
	case w.evictions > 0, w.isMeasuring():
		return false
	case w.underWayBytes == 0:
		return true
	case w.isSpacing(), w.pace.probing:
		return false
	case w.doubtful && w.pace.fitted && !w.link.goesApart(): // its parts are too small ever to be alone otherwise
		return false
	case w.link.sharesLongLine() && (len(w.connecting) >= mostConnecting || (w.queued || w.best == tooSlow) && time.Since(p.joinedAt) >= betweenScans):
		return false
	}
	return w.underWayBytes+p.bytes/2 <= w.allowedBytes() && !w.isTooSlow(w.longestOnLink())
}

// evict ends the attempts of all reports, and admits no more until readmit is called.
func (w *window) evict() (readmit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.evictions++
	w.endTenure()
	w.tenure, w.endTenure = context.WithCancel(context.Background())
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.evictions--
		w.admit()
	}
}

// isBehind reports whether a report is under way for too long to count, with its wait for a connection, or one has lately been late or given up, and none is getting through.
func (w *window) isBehind() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.reports) > 0 && time.Since(w.timelyAt) > tooSlow/4 && (time.Since(w.reports[0].givenAt) > tooSlow || time.Since(w.behindAt) < tooSlow)
}

// setOut starts a scan's time on the link.
func (w *window) setOut(p *place) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.setOutAt.IsZero() {
		w.pace.probing = w.pace.probing && !p.measures
		p.from = w.pace.setOut(len(w.onLink) == 0)
		p.setOutAt, w.onLink = time.Now(), append(w.onLink, p)
		w.connecting = without(w.connecting, p)
		w.admit()
	}
}

// resize is for a scan that has its place, and has been encoded again.
func (w *window) resize(p *place, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.underWayBytes, p.underWayBytes, p.bytes = w.underWayBytes+bytes-p.bytes, p.underWayBytes+bytes-p.bytes, bytes
	w.admit()
}

func without(places []*place, p *place) []*place {
	return slices.DeleteFunc(places, func(other *place) bool { return other == p })
}

// waitsBeforeNewer reports whether both a scan and a newer one have yet to get a connection.
func (w *window) waitsBeforeNewer(p *place) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return p.setOutAt.IsZero() && slices.ContainsFunc(w.connecting, func(other *place) bool { return other.rank > p.rank })
}

func (w *window) open() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.limitBytes = noLimit
	w.admit()
}

func (w *window) longestOnLink() time.Duration {
	if len(w.onLink) == 0 {
		return 0
	}
	return time.Since(w.onLink[0].setOutAt)
}

// isTooSlow allows for TCP's slow start, which ends by itself, and the sooner the more is sent.
func (w *window) isTooSlow(took time.Duration) bool {
	slowStartTrips := 3
	if w.link.goesApart() {
		slowStartTrips = 5
	}
	return took >= max(tooSlow, time.Duration(slowStartTrips)*w.link.roundTrip())
}

// leave gives up a place, and learns from how long its scan was on the link.
func (w *window) leave(p *place, answered, judged bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.admit()
	if at := slices.Index(w.waiting, p); at >= 0 {
		w.waiting = slices.Delete(w.waiting, at, at+1)
		return
	}
	w.pace.probing = w.pace.probing && !p.measures
	w.underWayBytes, w.connecting, w.reports = w.underWayBytes-p.bytes, without(w.connecting, p), without(w.reports, p)
	switch took := time.Since(p.givenAt); {
	case p.rank == urgent:
	case answered && took < w.link.roundTrip()+queuedAfter:
		w.timelyAt = time.Now()
	case took > tooSlow || !answered && took > w.link.roundTrip()+queuedAfter:
		w.behindAt = time.Now()
	}
	if judged && w.pace.fitted && p.rank != urgent && !p.setOutAt.IsZero() {
		w.learnPace(p)
	}
	at := slices.Index(w.onLink, p)
	if at < 0 {
		return
	}
	w.onLink = slices.Delete(w.onLink, at, at+1)
	switch took := time.Since(p.setOutAt); {
	case w.isTooSlow(took) && (answered || !w.link.goesApart()):
		keepBytes := min(w.limitBytes, p.underWayBytes) // an outage says nothing of the link's width, but what has waited must not all go at once
		if answered {                                   // keep a queue of a quarter of a scan's time, so that it may double once in safety
			keepBytes = int(float64(p.underWayBytes) * (w.link.roundTrip() + tooSlow/4).Seconds() / took.Seconds())
			if !w.isNarrow() {
				w.doubtful = keepBytes < max(leastWindowBytes, 2*p.bytes)
			}
		}
		w.limitBytes, w.best, w.queued = max(leastWindowBytes, keepBytes), tooSlow, true
	case judged:
		if p.rank != urgent { // those before it have met a loss, and no queue
			w.onLink = slices.Delete(w.onLink, 0, at)
		}
		const answersToForget = 256 // the link may have grown longer
		w.best = min(took, w.best+(took-w.best)/answersToForget)
		if w.queued = took > w.best+queuedAfter; !w.queued && w.limitBytes < 2*p.underWayBytes {
			w.limitBytes = min(w.limitBytes+p.bytes, 2*p.underWayBytes)
		}
	}
}

// Congested reports whether scans wait for the link, here or on their way. A site should then hold back its backlog.
func (c *Client) Congested() bool {
	full, connecting := c.window.state()
	return full || connecting > 1
}

func (w *window) state() (full bool, connecting int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.queued || len(w.waiting) > 0 || w.longestOnLink() > w.best+queuedAfter, len(w.connecting)
}
