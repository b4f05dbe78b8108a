package limits

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/share"
	"coastpic/internal/sleep"
)

const (
	// ExportsPerHolder is fewer than a node's places for exports and searches of each kind. So those of one holder delay nobody else's.
	ExportsPerHolder = 2
	turnWithin       = 20 * time.Second

	// An answer takes cores and memory while it is being made, and can be charged only once it is. So one holder has only a few
	// in the making at each route. One that is not quick is probably waiting for another node or the disk, and makes way, up to a bound.
	quickAtOnce, makingAtOnce = 16, 128
	quickWithin               = 250 * time.Millisecond

	// Each request to another node takes a connection, and so a file, until its answer has been passed on.
	peerRequestsAtOnce = 64
)

// Turns lets only a few of each holder's requests of one kind through at once.
type Turns struct {
	AtOnce   int      // 0 for exportsPerHolder
	byHolder sync.Map // of chan struct{}
}

// Take waits for a turn. It is safe to call done again.
func (t *Turns) Take(request context.Context) (done func(), err error) {
	found, _ := t.byHolder.LoadOrStore(credential.Caller(request).Holder(), make(chan struct{}, cmp.Or(t.AtOnce, ExportsPerHolder)))
	own := found.(chan struct{})
	select {
	case own <- struct{}{}:
		return sync.OnceFunc(func() { <-own }), nil
	case <-time.After(turnWithin):
		return nil, fmt.Errorf("this credential has %d such requests under way at this node: try again when they have been read", cap(own))
	case <-request.Done():
		return nil, fmt.Errorf("the request ended while it waited for its turn: %w", request.Err())
	}
}

// Run has a request take a turn, which it may end early.
func (t *Turns) Run(w http.ResponseWriter, r *http.Request, next func(endTurn func())) {
	done, err := t.Take(r.Context())
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	defer done()
	next(done)
}

// InTurn is for an export, which keeps its turn until it has been read.
func InTurn(next http.HandlerFunc) http.HandlerFunc {
	var t Turns
	return func(w http.ResponseWriter, r *http.Request) {
		t.Run(w, r, func(func()) { next(w, r) })
	}
}

// MadeInTurn is for any read, which keeps its turn until its answer begins. A write mostly waits for the log, and its answer is short.
func MadeInTurn(next http.HandlerFunc) http.HandlerFunc {
	var turns readTurns
	turns.making.AtOnce, turns.quick.AtOnce, turns.overdrawn.AtOnce = makingAtOnce, quickAtOnce, 1
	return func(w http.ResponseWriter, r *http.Request) {
		if !IsRead(r) {
			next(w, r)
			return
		}
		// The budgets are looked at in turn, or all of a flood would be let in before any had been charged.
		if made := turns.makeIf(w, r, func() bool { return share.Overdrawn(r.Context()) == 0 }, func() {}, next); !made {
			turns.overdrawn.Run(w, r, func(endTurn func()) {
				sleep.For(r.Context(), share.Overdrawn(r.Context())) // what follows sees that it has ended
				turns.makeIf(w, r, func() bool { return true }, endTurn, next)
			})
		}
	}
}

// readTurns are one route's. Reads that have had to wait for their budgets go one by one, so that each pays before the next begins.
type readTurns struct{ making, quick, overdrawn Turns }

// makeIf reports whether the request was answered. It calls makeWay when the answer begins, or proves slow.
func (t *readTurns) makeIf(w http.ResponseWriter, r *http.Request, allowed func() bool, makeWay func(), next http.HandlerFunc) (answered bool) {
	answered = true
	t.making.Run(w, r, func(endMaking func()) {
		t.quick.Run(w, r, func(endQuick func()) {
			if answered = allowed(); !answered {
				return
			}
			share.Charge(r.Context(), workOf(r))
			defer time.AfterFunc(quickWithin, func() { endQuick(); makeWay() }).Stop()
			begun := sync.OnceFunc(func() { endQuick(); endMaking(); makeWay() })
			beforeEachWrite(r, func(bytes int) {
				share.Charge(r.Context(), writeWork+time.Duration(bytes)*answerByteWork)
				begun()
			})
			next(w, r)
		})
	})
	return answered
}

// PeersInTurn lets each holder have only so many requests under way to each other node.
type PeersInTurn struct {
	Next   http.RoundTripper
	byHost sync.Map // of *turns
}

// RoundTrip keeps its turn until the answer has been closed.
func (p *PeersInTurn) RoundTrip(r *http.Request) (*http.Response, error) {
	host, _ := p.byHost.LoadOrStore(r.URL.Host, &Turns{AtOnce: peerRequestsAtOnce})
	done, err := host.(*Turns).Take(r.Context())
	if err != nil {
		return nil, err
	}
	response, err := p.Next.RoundTrip(r)
	if err != nil {
		done()
		return nil, err
	}
	response.Body = bodyInTurn{response.Body, done}
	return response, nil
}

type bodyInTurn struct {
	io.ReadCloser
	done func()
}

func (b bodyInTurn) Close() error {
	defer b.done()
	return b.ReadCloser.Close()
}

// IsRead reports whether a request changes nothing.
func IsRead(r *http.Request) bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }
