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

const maxWaitForTurn = 3 * time.Second

// turns bounds how many requests work at once.
type turns chan struct{}

func newTurns(n int) turns { return make(turns, n) }

func (t turns) await() (done func()) {
	t <- struct{}{}
	return func() { <-t }
}

// admit is await for a request, which also needs a core that the writers can spare, and gives up.
func (h *History) admit(request context.Context, t turns) (done func(), err error) {
	ctx, cancel := context.WithTimeout(request, maxWaitForTurn)
	defer cancel()
	select {
	case t <- struct{}{}:
		for h.longestDelay() > behindAfter && sleep.For(ctx, lookAgainAfter) {
			continue
		}
		if ctx.Err() == nil && process.AwaitSpare(ctx) == nil {
			return func() { <-t }, nil
		}
		<-t
	case <-ctx.Done():
	}
	h.turnedAway.Add(1)
	return nil, cmp.Or(request.Err(), ErrBusy)
}
