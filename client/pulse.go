package client

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"coastpic/api/compact"
)

// To wait out its patience at a dead node would use most of the 2 s that a picture has, or a report that
// is 8 s old. To be less patient would abandon requests at a node that is only busy, and make it busier.
// So when something is overdue the client asks whether the node is alive at all, and leaves if it is not.

// pulse watches over one request. A busy node's is weak, so it is given longer while answers are slow.
type pulse struct {
	client *Client
	node   string
	ctx    context.Context
	giveUp context.CancelCauseFunc

	signs  atomic.Int64 // of life: parts of the answer. It is odd while the caller is busy with one.
	taking atomic.Bool
}

func (p *pulse) take() {
	if p.ctx.Err() != nil || !p.taking.CompareAndSwap(false, true) {
		return
	}
	defer p.taking.Store(false)
	signs, alive := p.signs.Load(), request{node: p.node, path: "/healthz", patience: time.Duration(p.client.wait.Load()) / 3}
	err := p.client.send(p.ctx, alive, func(io.Reader) error { return nil })
	if errors.Is(err, errSilent) && p.signs.Load() == signs && signs%2 == 0 {
		p.giveUp(errSilent)
	}
}

// overdue takes a stream's pulse when any of its regions is late with a picture. The stream as a whole
// may be far from silent: its node can die between one region's picture of a second and the next's.
type overdue struct {
	after   time.Duration
	pulse   atomic.Pointer[pulse] // of the present request
	regions map[string]*time.Timer
}

func (c *Client) newOverdue() *overdue {
	return &overdue{after: c.config.Patience * 4 / 5, regions: map[string]*time.Timer{}}
}

func (o *overdue) hear(header compact.Header) {
	if timer := o.regions[header.Region]; timer == nil {
		o.regions[header.Region] = time.AfterFunc(o.after, func() { o.pulse.Load().take() })
	} else if header.Revision == 0 {
		timer.Reset(o.after)
	}
}

// takeWhileSilent takes a stream's pulse whenever it has been silent for a while, until ctx ends. A late
// report has spent half of its 2 s before its revision is even cut, so a reader of revisions cannot wait to miss a picture.
func (o *overdue) takeWhileSilent(ctx context.Context, every time.Duration) {
	for signs, ticks := int64(0), time.Tick(every); ctx.Err() == nil; <-ticks {
		if p := o.pulse.Load(); p != nil {
			if p.signs.Load() == signs {
				p.take()
			}
			signs = p.signs.Load()
		}
	}
}
