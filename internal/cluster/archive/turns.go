package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/sleep"
)

// ErrBusy says that to read history now would delay the present.
var ErrBusy = errors.New("this node has no cores to spare for history: ask again shortly, or ask another node")

// A request waits this long for a turn, and as long again for a core. An export keeps its place in the queue for longer while
// the node keeps up: those before it take seconds each, and one that was sent to the back again and again might never be served.
const maxWaitForTurn, maxWaitToExport = 3 * time.Second, 20 * time.Second

// turns bounds how many requests work at once.
type turns chan struct{}

func newTurns(n int) turns { return make(turns, n) }

func (t turns) await() (done func()) {
	t <- struct{}{}
	return func() { <-t }
}

// admit is await for a request, which also needs a core that the writers can spare, and gives up.
func (h *History) admit(request context.Context, t turns) (done func(), err error) {
	if h.queueFor(request, t) {
		ctx, cancel := context.WithTimeout(request, maxWaitForTurn)
		defer cancel()
		for h.longestDelay() > behindAfter && sleep.For(ctx, lookAgainAfter) {
			continue
		}
		if ctx.Err() == nil && process.AwaitSpare(ctx) == nil {
			return func() { <-t }, nil
		}
		<-t
	}
	h.turnedAway.Add(1)
	return nil, cmp.Or(request.Err(), ErrBusy)
}

func (h *History) queueFor(request context.Context, t turns) (hasTurn bool) {
	ctx, giveUp := context.WithTimeout(request, maxWaitToExport)
	defer giveUp()
	defer time.AfterFunc(maxWaitForTurn, func() {
		if t != h.exporting || process.Behind() || h.longestDelay() > behindAfter {
			giveUp()
		}
	}).Stop()
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
