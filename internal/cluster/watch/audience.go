package watch

import (
	"sync"

	"coastpic/internal/sleep"
)

// audience is the streams that follow one region.
type audience struct {
	mu        sync.Mutex
	followers map[*follower]struct{}
}

func (a *audience) join(f *follower) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.followers == nil {
		a.followers = map[*follower]struct{}{}
	}
	a.followers[f] = struct{}{}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.followers, f)
	}
}

// wake says that a version has come, or is ready to send. Most streams want only each new second.
func (a *audience) wake(newSecond bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for f := range a.followers {
		if newSecond || f.revisions {
			notify(f.woken)
		}
	}
}

func (a *audience) isEmpty() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.followers) == 0
}

// watchReach wakes the streams of a region that has died, which nothing else would. So no stream needs a timer of its own.
func (h *Hub) watchReach() {
	for sleep.About(h.running, heartbeat) {
		for region := range h.audiences {
			if a := &h.audiences[region]; !a.isEmpty() && !h.alive(region) {
				a.wake(true)
			}
		}
	}
}
