package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// To wait out its patience at a dead node would use most of the 2 s that a picture has, or a report that
// is 8 s old. To be less patient would abandon requests at a node that is only busy, and make it busier.
// So when something is overdue the client asks whether the node is alive at all, and leaves if it is not.

// pulse watches over one request. A busy node's is weak, so it is given longer while answers are slow.
type pulse struct {
	client *Client
	node   *node
	apart  bool // it is one of many scans, each on its own connection
	ctx    context.Context
	giveUp context.CancelCauseFunc
	// probesSince is from when an answered probe shows that the link works, if not from when the node fell silent.
	probesSince time.Time

	signs       atomic.Int64 // of life: parts of the answer. It is odd while the caller is busy with one.
	taking      atomic.Bool
	line        atomic.Pointer[line] // once the request has one
	connectedAt atomic.Pointer[time.Time]
	written     atomic.Bool // all of the request is, to its line
}

// trace has a request tell the pulse how far it has got.
func (p *pulse) trace(r request) context.Context {
	var greeted atomic.Pointer[time.Time]
	return httptrace.WithClientTrace(p.ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { greeted.Store(new(time.Now())) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil {
				p.client.link.noteHandshake(time.Since(*greeted.Load()))
			}
		},
		GotConn: func(got httptrace.GotConnInfo) {
			if p.connectedAt.Store(new(time.Now())); !got.Reused {
				p.node.noteWork()
			}
			if p.line.Store(lineOf(got.Conn)); r.connected != nil {
				r.connected()
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { p.written.Store(true) },
	})
}

func (p *pulse) take() { p.takeWithin(time.Duration(p.client.wait.Load())) }

// takeWithin is await, unless the pulse is being taken already.
func (p *pulse) takeWithin(wait time.Duration) {
	if p.taking.CompareAndSwap(false, true) {
		defer p.taking.Store(false)
		p.await(wait)
	}
}

// await returns once the node has the whole request and has shown that it is alive, or the request has ended.
// It gives the request up if nothing moves for a third of the wait, on a link that works.
func (p *pulse) await(wait time.Duration) {
	var alive chan struct{}
	signs, moved := p.signs.Load(), progress{from: time.Now(), at: time.Now()}
	ticks := time.Tick(max(wait/24, time.Millisecond))
	for signs%2 == 0 && p.signs.Load() == signs && p.ctx.Err() == nil {
		if delivered := moved.look(p); delivered && alive == nil {
			alive = make(chan struct{})
			go func() {
				defer close(alive)
				_, _ = p.client.askAlive(p.ctx, p.client.pool.Load().shared, p.node) // a refusal is not silence either
			}()
		}
		if p.leaveIfDead(&moved, wait) {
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

func (p *pulse) leaveIfDead(moved *progress, wait time.Duration) (left bool) {
	c := p.client
	if time.Since(moved.at) >= max(longestSilence, wait) {
		p.abandon()
		return true
	}
	heard := *moved
	if workedAt := p.node.lastWork(); p.apart && workedAt.After(heard.at) {
		heard.at = workedAt
	}
	since := heard.silentSince(c.link.roundTrip())
	living, e := c.findLife(p.ctx, p.node, cmp.Or(p.probesSince, since), time.Since(since), max(wait, c.window.patience()))
	if living == nil {
		return false
	}
	replaced := c.move(p.node, living, e)
	p.abandon()
	if l := p.line.Load(); l != nil && replaced {
		l.drop()
	}
	return true
}

// abandon gives the request up for its node's silence.
func (p *pulse) abandon() {
	if l := p.line.Load(); l != nil && !l.shared.Load() {
		l.forfeit()
	}
	p.giveUp(errSilent)
}

// progress is what has crossed a request's line: anything inwards, and outwards only up to the request's end, since the
// machine of a frozen node goes on acknowledging whatever follows.
type progress struct {
	count, endBytes int64
	lineTrip        time.Duration // as its TCP has it, with any queue
	looked          bool
	connected       bool
	from            time.Time // the first look, or the last that found no connection
	at              time.Time // when it last moved
}

// look reports whether all of the request has been delivered.
func (g *progress) look(p *pulse) (delivered bool) {
	var count int64
	delivered = p.written.Load()
	l := p.line.Load()
	if l != nil {
		written, t := l.written.Load(), l.transit()
		g.lineTrip = t.roundTrip
		if delivered && g.endBytes == 0 {
			g.endBytes = written
		}
		acknowledged := written - t.unacknowledgedBytes
		if delivered = delivered && acknowledged >= g.endBytes; delivered {
			count = g.endBytes
		} else {
			count = acknowledged + t.packetsOut
		}
		count += l.heard.Load() + t.packetsIn
	}
	if g.looked && count != g.count {
		g.at = time.Now()
	}
	if !g.connected {
		g.from, g.connected = time.Now(), l != nil || p.connectedAt.Load() != nil
	}
	g.count, g.looked = count, true
	return delivered
}

// silentSince is from when an answer is owed. What was heard last left the node half a round trip ago, and answered something still
// older. But the line is always allowed over a whole round trip of silence, as it has in TCP's slow start.
func (g *progress) silentSince(roundTrip time.Duration) time.Time {
	if !g.connected {
		return g.at.Add(2 * roundTrip) // for the handshakes
	}
	const betweenScans, mostEarlier = time.Second, 1500 * time.Millisecond
	repair := 3 * max(0, g.lineTrip-roundTrip) // a full queue drops packets, and TCP waits that much longer to send them again
	return g.at.Add(repair - max(0, min(roundTrip-betweenScans, mostEarlier, g.at.Sub(g.from))))
}

// checkLine is for when a request has ended. If it went unanswered, its connection may have died in silence, as when a router
// restarts. HTTP/1.1 closes a connection when its request is given up, but HTTP/2 would go on using it for minutes.
func (p *pulse) checkLine(began time.Time) {
	cause, l := context.Cause(p.ctx), p.line.Load()
	if l != nil && errors.Is(cause, errGaveWay) { // or the scan would still cross the link, if that line is shared
		l.drop()
	}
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
		check.await(3 * p.client.config.Patience) // so that a node that is only busy is spared a new handshake
	}()
}
