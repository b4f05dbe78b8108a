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
	line   atomic.Pointer[line] // once the request has one that it shares with others
}

func (p *pulse) take() {
	if p.ctx.Err() != nil || !p.taking.CompareAndSwap(false, true) {
		return
	}
	defer p.taking.Store(false)
	signs, line := p.signs.Load(), p.line.Load()
	heard := line.heardSoFar() // on a thin link the question waits behind a scan, whose parts the node acknowledges meanwhile
	err := p.client.askAlive(p.ctx, p.node, time.Duration(p.client.wait.Load())/3)
	if errors.Is(err, errSilent) && p.signs.Load() == signs && signs%2 == 0 && line.heardSoFar() == heard {
		p.giveUp(errSilent)
	}
}

const alivePath = "/healthz"

func (c *Client) askAlive(ctx context.Context, node string, patience time.Duration) error {
	return c.send(ctx, request{node: node, path: alivePath, patience: patience}, func(io.Reader) error { return nil })
}

// checkLine is for when a request has ended. If it went unanswered, its connection may have died in silence.
func (p *pulse) checkLine(r request) {
	cause, line := context.Cause(p.ctx), p.line.Load()
	if line != nil && r.path != alivePath && (errors.Is(cause, errSilent) || errors.Is(cause, context.DeadlineExceeded)) {
		go line.closeIfSilent(func() error { return p.client.askAlive(context.Background(), p.node, p.client.config.Patience) })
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
