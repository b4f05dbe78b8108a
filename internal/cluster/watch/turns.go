package watch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/sleep"
	"coastpic/internal/tracking/parallel"
)

// spareWithin is how long an old picture waits for a core.
const spareWithin = 2 * time.Second

// A recent revision has a deadline too, so it waits for a spare core only for so long: until revision 0 should be out, or
// for as long as the last revision took. If acknowledgements or finals have just been late, it waits several times that.
// So however many are asked for, they get half of one thread's time on a full node, and a tenth on one that is behind.
const (
	firstTakes       = 250 * time.Millisecond
	behindRestFactor = 9
	// One that took longer was waiting for something else, as when the node was frozen.
	longestRevision = 300 * time.Millisecond
)

// A replica that is still at a revision this long after its cut leaves further ones to the others.
// Equal shares would all wait for the busiest, which is often the one that serves the reader.
const declineAfter = 150 * time.Millisecond

// ErrBusy says that to answer now would delay the live picture.
var ErrBusy = errors.New("there are no cores to spare for old pictures: ask again shortly")

// turns bounds how many pictures a node computes at once.
type turns struct {
	// Every region is wanted at the same moment. To work on all at once would finish no sooner, and
	// would leave no thread for the log.
	drawing chan struct{}
	// Revisions after the first have few turns, so that they never crowd out revision 0. Each spreads over the cores that are free.
	revising chan struct{}
	// Those that no stream awaits have their own, in which they may wait for long.
	recalling chan struct{}

	firstCut atomic.Pointer[time.Time] // when the newest revision 0 was cut
	// Of the last revision to have had a turn: when it was cut, and how long it took.
	revisionCut  atomic.Pointer[time.Time]
	revisionTook atomic.Int64
}

func newTurns() *turns {
	few := max(1, parallel.Cores/4)
	t := &turns{drawing: make(chan struct{}, parallel.Cores), revising: make(chan struct{}, few), recalling: make(chan struct{}, few)}
	t.firstCut.Store(new(time.Time))
	t.revisionCut.Store(new(time.Time))
	return t
}

// declines decides once for each revision, so that all the nodes that want it go on to the same replica.
func (t *turns) declines(c *held, may bool) bool {
	c.offered.Do(func() {
		c.declined = may && len(t.revising) == cap(t.revising) && time.Since(*t.revisionCut.Load()) > declineAfter
	})
	_, binary := c.parts()
	return may && c.declined && binary == nil
}

// awaitTurn returns once a cut may be computed. Every node asks for the same one at once, and they wait
// for each other first: side by side they would take all the turns, and hold up the node's other regions.
func (h *Hub) awaitTurn(ctx context.Context, c *held) (done func(), err error) {
	c.computing.Lock()
	if _, binary := c.parts(); binary != nil {
		return c.computing.Unlock, nil
	}
	var end func()
	switch {
	case c.eager():
		end, err = takeTurn(ctx, h.turns.drawing)
	case c.recalled || time.Since(c.added) > backlogMs*time.Millisecond:
		end, err = h.takeSpareTurn(ctx)
	default:
		end, err = h.turns.takeRevising(ctx, c.added)
	}
	if err != nil {
		c.computing.Unlock()
		return nil, err
	}
	return func() { end(); c.computing.Unlock() }, nil
}

func takeTurn(ctx context.Context, turns chan struct{}) (end func(), err error) {
	if ctx.Err() == nil {
		select {
		case turns <- struct{}{}:
			return func() { <-turns }, nil
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (t *turns) takeRevising(ctx context.Context, cutAt time.Time) (end func(), err error) {
	release, err := takeTurn(ctx, t.revising)
	if err != nil {
		return nil, err
	}
	t.revisionCut.Store(&cutAt)
	if t.giveWay(ctx); ctx.Err() != nil {
		release()
		return nil, ctx.Err()
	}
	began := time.Now()
	return func() { t.revisionTook.Store(int64(min(time.Since(began), longestRevision))); release() }, nil
}

func (t *turns) giveWay(ctx context.Context) {
	rest := time.Duration(t.revisionTook.Load())
	if process.Overloaded() { // a core that is free for a moment is not to spare then
		sleep.For(ctx, behindRestFactor*rest)
		return
	}
	if process.BehindLately() {
		rest *= behindRestFactor
	}
	resting, cancel := context.WithTimeout(ctx, max(rest, firstTakes-time.Since(*t.firstCut.Load())))
	defer cancel()
	_ = process.AwaitSpare(resting) // either way its time has come
}

func (h *Hub) takeSpareTurn(ctx context.Context) (end func(), err error) {
	if end, err = takeTurn(ctx, h.turns.recalling); err != nil {
		return nil, err
	}
	if err := h.awaitSpare(ctx); err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// awaitSpare comes before work that can wait, and refuses it if the node's cores stay full.
func (h *Hub) awaitSpare(ctx context.Context) error {
	briefly, cancel := context.WithTimeout(ctx, spareWithin)
	defer cancel()
	if process.AwaitSpare(briefly) == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	h.metrics.turnedAway.Inc()
	return ErrBusy
}
