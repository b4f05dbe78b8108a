package client

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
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
	// probesSince is from when an answered probe shows that the link works, if not from when the node fell silent.
	probesSince time.Time

	signs   atomic.Int64 // of life: parts of the answer. It is odd while the caller is busy with one.
	taking  atomic.Bool
	line    atomic.Pointer[line] // once the request has one
	written atomic.Bool          // all of the request is, to its line
}

// trace has a request tell the pulse how far it has got.
func (p *pulse) trace(r request) context.Context {
	return httptrace.WithClientTrace(p.client.noteDials(p.ctx, p.node), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if p.line.Store(lineOf(got.Conn)); r.connected != nil {
				r.connected()
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { p.written.Store(true) },
	})
}

func (p *pulse) take() { p.takeWithin(time.Duration(p.client.wait.Load())) }

// takeWithin returns once the node has the whole request and has shown that it is alive, or the request has ended.
// It gives the request up if nothing moves for a third of the wait, on a link that works.
func (p *pulse) takeWithin(wait time.Duration) {
	if !p.taking.CompareAndSwap(false, true) {
		return
	}
	defer p.taking.Store(false)
	var alive chan struct{}
	signs, moved := p.signs.Load(), progress{at: time.Now()}
	ticks := time.Tick(max(wait/24, time.Millisecond))
	for signs%2 == 0 && p.signs.Load() == signs && p.ctx.Err() == nil {
		if delivered := moved.look(p); delivered && alive == nil {
			alive = make(chan struct{})
			go func() {
				defer close(alive)
				// A refusal is not silence either.
				if took, err := p.client.askAlive(p.ctx, p.client.transport, p.node); err == nil {
					p.client.lulls.note(took)
				}
			}()
		}
		if p.client.isDead(p.ctx, p.node, cmp.Or(p.probesSince, moved.at), time.Since(moved.at), wait) {
			p.giveUp(errSilent)
			return
		}
		select {
		case <-alive:
			return
		case <-p.ctx.Done():
		case <-ticks:
		}
	}
}

// progress is what has crossed a request's line: anything inwards, and outwards only up to the request's end, since the
// machine of a frozen node goes on acknowledging whatever follows.
type progress struct {
	bytes, endBytes int64
	looked          bool
	at              time.Time // when it last moved
}

// look reports whether all of the request has been delivered.
func (g *progress) look(p *pulse) (delivered bool) {
	var bytes int64
	delivered = p.written.Load()
	if l := p.line.Load(); l != nil {
		if delivered && g.endBytes == 0 {
			g.endBytes = l.written.Load()
		}
		if bytes = l.delivered(); delivered {
			bytes, delivered = min(bytes, g.endBytes), bytes >= g.endBytes
		}
		bytes += l.heard.Load()
	}
	if g.looked && bytes != g.bytes {
		g.at = time.Now()
	}
	g.bytes, g.looked = bytes, true
	return delivered
}

// checkLine is for when a request has ended. If it went unanswered, its connection may have died in silence, as when a router
// restarts. HTTP/1.1 closes a connection when its request is given up, but HTTP/2 would go on using it for minutes.
func (p *pulse) checkLine(began time.Time) {
	cause, l := context.Cause(p.ctx), p.line.Load()
	unanswered := errors.Is(cause, errSilent) || errors.Is(cause, context.DeadlineExceeded)
	if !unanswered || l == nil || !l.shared.Load() || !l.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.checking.Store(false)
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		check := &pulse{client: p.client, node: p.node, ctx: ctx, giveUp: func(error) { l.drop() }, probesSince: began}
		check.line.Store(l)
		check.written.Store(true)
		check.takeWithin(3 * max(p.client.config.Patience, p.client.lulls.outlasted())) // so that a node that is only busy is spared a new handshake
	}()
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
