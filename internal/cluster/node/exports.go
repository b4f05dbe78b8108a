package node

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
)

const (
	// A node has more places than this for exports and searches of each kind. So those of one holder delay nobody else's.
	exportsPerHolder = 2
	exportWaits      = 20 * time.Second
)

// turns lets only a few of each holder's requests of one kind through at once.
type turns struct {
	byHolder sync.Map // of chan struct{}
}

func (t *turns) take(request context.Context) (done func(), err error) {
	found, _ := t.byHolder.LoadOrStore(credential.Caller(request).Holder(), make(chan struct{}, exportsPerHolder))
	own := found.(chan struct{})
	select {
	case own <- struct{}{}:
		return func() { <-own }, nil
	case <-time.After(exportWaits):
		return nil, fmt.Errorf("this credential has %d such requests under way at this node: try again when they have been read", exportsPerHolder)
	case <-request.Done():
		return nil, fmt.Errorf("the request ended while it waited for its turn: %w", request.Err())
	}
}

func inTurn(next http.HandlerFunc) http.HandlerFunc {
	var t turns
	return func(w http.ResponseWriter, r *http.Request) {
		done, err := t.take(r.Context())
		if err != nil {
			answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
			return
		}
		defer done()
		next(w, r)
	}
}
