package webhook

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
)

const (
	deliverEvery = 50 * time.Millisecond
	longestPause = 10 * time.Second
	// So many posts of one kind are under way at once. A pager may answer one at a time, so other kinds must put no long queue before a call.
	// As many again are kept for the first tries of calls.
	callsAtOnce, othersAtOnce = 64, 4
	// After a pager has asked for a pause, it gets one post of each kind at a time for this long, and none while a call waits.
	pacedFor = time.Minute
	// A post that takes longer may have stood in the pager's queue.
	promptWithin = time.Second
)

// pace is what the pager has asked of all the lanes.
type pace struct {
	mu                 sync.Mutex
	resumeAt, pacedEnd time.Time
	callWaits          atomic.Bool
	// A pager goes on working at a post that has timed out, so retries could lengthen its queue for ever.
	// For pacedFor after one, each lane may have only window posts under way: one, and one more for each prompt answer.
	window    int64
	windowEnd time.Time
}

func (p *pace) noteOutcome(took time.Duration, delivered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if prompt := took < promptWithin; prompt && delivered {
		p.window++
	} else if !prompt && !delivered {
		p.window, p.windowEnd = 1, time.Now().Add(pacedFor)
	}
}

func (p *pace) pause(length time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if until := now.Add(min(length, longestPause)); until.After(p.resumeAt) {
		p.resumeAt = until
	}
	p.pacedEnd = now.Add(pacedFor)
}

// room returns how many of its lane's posts may be under way once an event is. A new call is tried at once, whatever the pager has asked.
func (p *pace) room(e *event) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, most := time.Now(), int64(callsAtOnce)
	if now.Before(p.windowEnd) {
		most = min(most, p.window)
	}
	switch {
	case e.isCall() && e.dueAt.IsZero():
		return 2 * callsAtOnce
	case now.Before(p.resumeAt):
		return 0
	case e.isCall():
		return most
	case now.Before(p.pacedEnd) && p.callWaits.Load():
		return 0
	case now.Before(p.pacedEnd):
		return 1
	case e.Alert.Kind == api.AlertDistress:
		return most
	}
	return min(most, othersAtOnce)
}

// courier posts one lane's events: several alerts' at once, and each alert's in order.
type courier struct {
	state    *state
	pace     *pace
	post     func(context.Context, event) error
	underWay atomic.Int64
	posting  sync.WaitGroup
	answered chan struct{} // of capacity 1
	failure  atomic.Pointer[error]
}

// deliver begins the posts that are due, and returns the last failure of any. It soon stops, so that a new call waits for no long list.
func (c *courier) deliver(ctx context.Context) error {
	events, now, began := c.state.pending(), time.Now(), false
	if c.state.kind == api.AlertDistress {
		c.pace.callWaits.Store(len(events) > 0 && events[0].isCall() && !now.Before(events[0].dueAt))
	}
	looking, stop := context.WithTimeout(ctx, 2*deliverEvery)
	defer stop()
	for _, e := range events {
		if e.underWay || now.Before(e.dueAt) {
			continue
		}
		if began && !e.isCall() || !c.awaitRoom(looking, &e) { // the calls get a start on the rest
			break
		}
		began = e.isCall()
		c.begin(ctx, e)
	}
	if failure := c.failure.Swap(nil); failure != nil {
		return *failure
	}
	return nil
}

func (c *courier) awaitRoom(ctx context.Context, e *event) bool {
	for ctx.Err() == nil && c.underWay.Load() >= c.pace.room(e) {
		select {
		case <-c.answered:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (c *courier) begin(ctx context.Context, e event) {
	c.underWay.Add(1)
	c.state.noteUnderWay(e)
	c.posting.Go(func() {
		began := time.Now()
		err := c.post(ctx, e)
		c.pace.noteOutcome(time.Since(began), err == nil)
		refusal, refused := errors.AsType[*refusal](err)
		paused := refused && refusal.pause > 0
		if paused {
			c.pace.pause(refusal.pause)
		}
		if c.state.noteAttempt(e, began, err == nil, paused); err != nil {
			c.failure.Store(&err)
		}
		c.underWay.Add(-1)
		select {
		case c.answered <- struct{}{}:
		default:
		}
	})
}
