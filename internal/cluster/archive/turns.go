package archive

import (
	"context"
	"errors"
	"time"
)

// ErrBusy says that history is being read by as many as it may be without delaying the present.
var ErrBusy = errors.New("this node is busy with other requests for history: ask again shortly, or ask another node")

const maxWaitForTurn = 3 * time.Second

// turns bounds how many requests work at once.
type turns chan struct{}

func newTurns(n int) turns { return make(turns, n) }

func (t turns) await() (done func()) {
	t <- struct{}{}
	return func() { <-t }
}

// take is await for a request, which gives up.
func (t turns) take(ctx context.Context) (done func(), err error) {
	select {
	case t <- struct{}{}:
		return func() { <-t }, nil
	case <-time.After(maxWaitForTurn):
		return nil, ErrBusy
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
