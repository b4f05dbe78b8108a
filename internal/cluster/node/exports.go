package node

import (
	"net/http"
	"sync"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
)

const (
	// A node has places for twice this many exports of each kind. So exports that one holder leaves unread delay nobody else's.
	exportsPerHolder = 2
	exportWaits      = 20 * time.Second
)

// inTurn lets only a few of each credential's requests through at once.
func inTurn(next http.HandlerFunc) http.HandlerFunc {
	var turns sync.Map // of chan struct{}, by credential id
	return func(w http.ResponseWriter, r *http.Request) {
		own, _ := turns.LoadOrStore(credential.Caller(r.Context()).ID, make(chan struct{}, exportsPerHolder))
		select {
		case own.(chan struct{}) <- struct{}{}:
			defer func() { <-own.(chan struct{}) }()
			next(w, r)
		case <-time.After(exportWaits):
			answer.Errorf(w, http.StatusServiceUnavailable, "this credential has %d exports under way at this node: try again when they have been read", exportsPerHolder)
		case <-r.Context().Done():
			answer.Errorf(w, http.StatusServiceUnavailable, "the request ended while it waited for its turn")
		}
	}
}
