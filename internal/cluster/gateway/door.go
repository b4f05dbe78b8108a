package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/throttle"
)

// longestWait is how long a scan waits at its door. By then most sites have given up on it.
const longestWait = 4 * time.Second

// door bounds how many of a site's scans are read and unanswered. The rest wait unread, where they cost next to nothing.
// The last to come goes first: its site will wait longest for the answer, and a scan that is logged after its site has left comes again.
type door struct {
	width func() int

	mu      sync.Mutex
	inside  int
	waiting []chan struct{}
}

// pass lets a request in, or refuses it. Either way the caller must call leave.
func (d *door) pass(r *http.Request) (leave func(), _ *unusable) {
	if d.isFull() {
		throttle.Narrow(r)
	}
	if !d.enter(r.Context(), throttle.CanWait(r)) {
		return func() {}, &unusable{http.StatusServiceUnavailable, errLaneFull}
	}
	return d.leave, nil
}

func (d *door) isFull() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inside >= d.width()
}

// enter reports whether a scan got in. If so the caller must leave. One that cannot wait gets in at once.
func (d *door) enter(ctx context.Context, canWait bool) bool {
	d.mu.Lock()
	if !canWait || d.inside < d.width() {
		d.inside++
		d.mu.Unlock()
		return true
	}
	letIn := make(chan struct{})
	d.waiting = append(d.waiting, letIn)
	d.mu.Unlock()
	select {
	case <-letIn:
		return true
	case <-time.After(longestWait):
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	place := slices.Index(d.waiting, letIn)
	if place >= 0 {
		d.waiting = slices.Delete(d.waiting, place, place+1)
	}
	return place < 0
}

func (d *door) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.inside--; len(d.waiting) > 0 && d.inside < d.width(); d.inside++ {
		last := len(d.waiting) - 1
		close(d.waiting[last])
		d.waiting = slices.Delete(d.waiting, last, last+1)
	}
}
