package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// A log that is offered more than it can take would queue it all, until every answer came too late
// and was asked for again. So each region has a window: the reports that this node may have on their
// way to a verdict. It narrows when verdicts are slow, and the rest wait here, where the freshest can
// go first and a refusal costs the log nothing.
const (
	widestWindow, narrowestWindow = 32_768, 2048
	// As near to the deadline as it can be: a log that is slow for another reason needs a wide window.
	slowVerdict = time.Second
	// The window falls to a quarter at a slow verdict, and regains an eighth of each quick record.
	narrowing, widening = 4, 8
)

var errOverloaded = errors.New("its log is behind: it is overloaded, or has no majority")

type window struct {
	mu       sync.Mutex
	width    int // 0 until it is first used
	used     int
	bySite   map[string]int // records inside
	waiting  []*claim
	narrowed time.Time
}

// claim is one record's place in a window.
type claim struct {
	site    string
	timeMs  int64
	reports int
	granted chan struct{}
	began   time.Time
}

// enter waits for room. After nil, the caller must leave.
func (w *window) enter(ctx context.Context, c *claim) error {
	c.granted = make(chan struct{})
	w.mu.Lock()
	if w.width == 0 {
		w.width, w.bySite = widestWindow, map[string]int{}
	}
	w.waiting = append(w.waiting, c)
	w.grant()
	w.mu.Unlock()
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.waiting, c)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	w.waiting = slices.Delete(w.waiting, i, i+1)
	return errOverloaded
}

func (w *window) leave(c *claim) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used -= c.reports
	w.bySite[c.site]--
	if time.Since(c.began) < slowVerdict {
		w.width = min(widestWindow, w.width+c.reports/widening)
	} else if c.began.After(w.narrowed) { // one that entered earlier says nothing of the present width
		w.width, w.narrowed = max(narrowestWindow, w.width/narrowing), time.Now()
	}
	w.grant()
}

// grant fills the window: first from the site with the least in it, so that no site can shut another
// out, and then with the freshest, so that the live picture recovers before the backlog.
func (w *window) grant() {
	for len(w.waiting) > 0 && w.used < w.width {
		next := slices.MinFunc(w.waiting, func(a, b *claim) int {
			return cmp.Or(cmp.Compare(w.bySite[a.site], w.bySite[b.site]), cmp.Compare(b.timeMs, a.timeMs))
		})
		w.waiting = slices.DeleteFunc(w.waiting, func(c *claim) bool { return c == next })
		w.used += next.reports
		w.bySite[next.site]++
		next.began = time.Now()
		close(next.granted)
	}
}
