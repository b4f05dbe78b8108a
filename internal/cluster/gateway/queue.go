package gateway

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
)

// A node that took on all that it was offered would answer too late, be sent everything again, and
// spend its cores on scans that it then refused. So only so many reports are on their way to a verdict
// at once. The rest wait here unread, where they cost nothing and the most useful can go first.
//
// No bound goes by the answers. One that narrows when those are slow cannot tell overload from a slow disk
// or an election, and is still narrow when they are over. journal/overload.md has the measurements.
const (
	// A second of a node's share of the coast, while another node is down.
	mostInside = 65_536
	// Beside steps that are catching up, that many would take a second, and the sites would give up on half of them.
	insidePerCoreCatchingUp = 4096
	// Sites whose last scan met trouble share half, so a sector without a majority cannot shut the others out.
	mostTroubled = mostInside / 2
	// A site with a quarter gets no more, and one scan has at most half. So no site can fill the queue.
	mostOfOneSite, mostPerScan = mostInside / 4, mostInside / 2
	// Late scans change no picture. They get just enough to be worked off while answers are quick.
	// But in a storm each comes again and again, which soon costs more than to log it, and nothing else ends the storm.
	mostLate, mostLateInStorm = mostInside / 16, mostInside * 3 / 8
)

var errOverloaded = errors.New("the node is overloaded")

// load is a count of reports by the bounds that they fall under.
type load struct{ all, troubled, late int }

type queue struct {
	perSite    int // the most scans of one site inside
	nowMs      func() int64
	storm      *storm
	catchingUp func() bool

	mu      sync.Mutex
	inside  load
	waiting []*claim // in order of time
	oldest  bool     // which end goes next
}

// share is one site's part in the queue, which guards it.
type share struct {
	inside   int // scans
	reports  int // in them
	troubled bool
}

// claim is one scan's place in the queue.
type claim struct {
	share   *share
	timeMs  int64
	reports int

	granted chan struct{}
	counted load
	waited  bool
}

// enter waits for room. After nil, the caller must leave.
func (q *queue) enter(ctx context.Context, c *claim) error {
	c.granted = make(chan struct{})
	q.mu.Lock()
	q.waiting = slices.Insert(q.waiting, q.firstAfter(c.timeMs), c)
	q.grant()
	c.waited = c.counted == load{}
	q.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, c)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return errOverloaded
}

// leave gives a place back, and says whether any of the scan must be sent again.
func (q *queue) leave(c *claim, troubled bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.inside.add(c.counted, -1)
	c.share.inside--
	c.share.reports -= c.reports
	c.share.troubled = troubled
	q.grant()
}

func (q *queue) width() int {
	if q.storm.rages() && q.catchingUp() {
		return min(insidePerCoreCatchingUp*parallel.Cores, mostInside)
	}
	return mostInside
}

func (l *load) add(other load, sign int) {
	l.all, l.troubled, l.late = l.all+sign*other.all, l.troubled+sign*other.troubled, l.late+sign*other.late
}

func (q *queue) firstAfter(timeMs int64) int {
	return sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].timeMs > timeMs })
}

// grant lets in the freshest scan and the one that is nearest to being late, by turns: the live picture
// keeps half of the logs however long the backlog, and a short stall loses nothing. Late scans go last.
func (q *queue) grant() {
	for len(q.waiting) > 0 && q.inside.all < q.width() {
		late := q.firstAfter(q.nowMs() - sector.LateAfterMs - 1)
		next := q.choose(late, len(q.waiting), q.oldest)
		if next < 0 && (q.inside.late < mostLate || q.inside.late < mostLateInStorm && q.storm.rages()) {
			next = q.choose(0, late, false)
		}
		if next < 0 {
			return
		}
		c := q.waiting[next]
		q.waiting, q.oldest = slices.Delete(q.waiting, next, next+1), !q.oldest
		if c.counted.all = c.reports; next < late {
			c.counted.late = c.reports
		}
		if c.share.troubled {
			c.counted.troubled = c.reports
		}
		q.inside.add(c.counted, 1)
		c.share.inside++
		c.share.reports += c.reports
		close(c.granted)
	}
}

// choose returns a place in a stretch of the waiting scans, or -1. It is of a site with the fewest
// inside, so that no site can shut another out.
func (q *queue) choose(from, to int, oldest bool) int {
	best, fewest := -1, q.perSite
	for k := 0; k < to-from && fewest > 0; k++ {
		i := to - 1 - k
		if oldest {
			i = from + k
		}
		if s := q.waiting[i].share; s.inside < fewest && q.hasRoomFor(s) {
			best, fewest = i, s.inside
		}
	}
	return best
}

func (q *queue) hasRoomFor(s *share) bool {
	if s.troubled && q.inside.troubled >= mostTroubled {
		return false
	}
	return s.reports < mostOfOneSite
}
