package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sleep"
)

// ErrBusy says that to read history now would delay the present.
var ErrBusy = errors.New("this node has no cores to spare for history: ask again shortly, or ask another node")

// A request waits this long for a place, and as long again for a core. An export waits longer for its place:
// those before it take seconds each, and one that was sent to the back again and again might never be served.
const maxWait, maxWaitToExport = 3 * time.Second, 20 * time.Second

// places bounds how many tasks of a kind hold their buffers at once. When they run is up to the node's deadline.Queue.
type places chan struct{}

func (p places) await() (leave func()) {
	p <- struct{}{}
	return func() { <-p }
}

// searchingFrom keeps apart the searches that reach into the store, so that one which hangs takes no place from the disk's.
func (a *Archive) searchingFrom(fromMs int64) places {
	if fromMs < a.lifeCycle().inForce[released] {
		return a.searchingStore
	}
	return a.searching
}

// admit is await for a request, which also needs a core that nothing else wants, and gives up.
func (h *History) admit(request context.Context, p places) (leave func(), err error) {
	patience := maxWait
	if p == h.exporting {
		patience = maxWaitToExport
	}
	select {
	case p <- struct{}{}:
		if h.awaitIdleCore(request) {
			return func() { <-p }, nil
		}
		<-p
	case <-time.After(patience):
	case <-request.Done():
	}
	h.turnedAway.Add(1)
	return nil, cmp.Or(request.Err(), ErrBusy)
}

// awaitIdleCore reports whether there was one soon enough. There is none while the writers are behind.
func (h *History) awaitIdleCore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for h.longestDelay() > behindAfter && sleep.For(ctx, lookAgainAfter) {
		continue
	}
	return h.config.Queue.GiveWay(ctx, deadline.In(overdueAfter)) == nil
}

// requestPace is for a request that has been admitted.
func (h *History) requestPace() *deadline.Pace {
	return h.config.Queue.Pace(func() time.Duration { return deadline.Past })
}
