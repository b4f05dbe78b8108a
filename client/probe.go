package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// Silence alone cannot tell a dead node from a long, thin or stalled link, and to send a scan again over such a link only makes it
// later. So the client measures the link while it waits: it probes the other nodes, and then all of them over new connections.
// It leaves only if one of those answers, and goes on over that probe's connection.

const (
	// longestSilence ends a request though no probe is answered. It allows for two handshakes and an answer at a round trip of 8 s.
	longestSilence = 30 * time.Second
	// On a long link there is no time to connect and probe once an answer is overdue. So the next node is probed this often beforehand.
	standbyEvery = 2 * time.Second
	// keepEvery keeps an idle connection open, at the node and in routers.
	keepEvery = 30 * time.Second
	// Neither end closes an idle connection sooner than this.
	idleKeptFor = 80 * time.Second
)

// path is one way to a node. All requests share its probes.
type path struct {
	mu       sync.Mutex
	probing  int
	probedAt time.Time
	last     echo
}

// echo is a probe that was answered.
type echo struct {
	setOut    time.Time
	roundTrip time.Duration
	via       *pool
}

// findLife returns a node whose probe shows that a silence is not the link's, or nil. Only probes that set out
// after a time count. Call it often: it also starts them.
func (c *Client) findLife(ctx context.Context, silent *node, after time.Time, silence, wait time.Duration) (*node, echo) {
	allowed, works := wait/3, false
	for _, fresh := range []bool{false, true} {
		for n := range c.after(silent) {
			e := n.path(fresh).lastEcho()
			if !e.setOut.After(after) || e.via.inUse.Err() != nil {
				continue
			}
			if works = true; silence >= max(allowed, withRetransmission(e.roundTrip)) {
				return n, e
			}
		}
	}
	if !works {
		c.probeAround(ctx, silent, silence, wait)
	}
	return nil, echo{}
}

func (c *Client) probeAround(ctx context.Context, silent *node, silence, wait time.Duration) {
	roundTrip, standby := c.link.roundTrip(), true
	overdue, atOnce := silence-roundTrip, 1+int(roundTrip/standbyEvery)
	for n := range c.after(silent) {
		every := wait / 6
		if overdue < wait/6 {
			every = standbyEvery
		}
		if n != silent && (overdue >= wait/6 || standby && silence >= wait/6) && n.pooled.begin(every, atOnce) {
			go c.probe(context.WithoutCancel(ctx), n, &n.pooled, c.pool.Load(), longestSilence) // later requests need its answer
		}
		if overdue >= wait/3 && n.fresh.begin(every, 1) {
			via := newPool(c.model)
			context.AfterFunc(ctx, func() { c.discard(via) })
			// It is soon made again, since one that set out while the link was down may never be answered.
			go c.probe(ctx, n, &n.fresh, via, 2*wait+3*roundTrip)
		}
		standby = false
	}
}

// openSpare opens a connection for requests that go apart.
func (c *Client) openSpare(ctx context.Context, n *node) {
	if n.spare.begin(0, mostSpare) {
		go c.probe(ctx, n, &n.spare, c.pool.Load(), longestSilence)
	}
}

// withRetransmission is how long a working connection may be silent, if it loses a packet.
func withRetransmission(roundTrip time.Duration) time.Duration {
	return roundTrip + min(3*roundTrip, 2*time.Second)
}

func (p *path) lastEcho() echo {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// isIdle reports whether the last probe has left a connection open in a pool.
func (p *path) isIdle(in *pool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.probing == 0 && p.last.via == in && !p.last.setOut.Before(p.probedAt) && time.Since(p.probedAt) < idleKeptFor
}

// begin reports whether another probe is due. If so the caller must make it.
func (p *path) begin(every time.Duration, atOnce int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.probing >= atOnce || time.Since(p.probedAt) < every {
		return false
	}
	p.probing, p.probedAt = p.probing+1, time.Now()
	return true
}

func (c *Client) probe(ctx context.Context, n *node, p *path, via *pool, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer context.AfterFunc(via.inUse, cancel)()
	setOut := time.Now()
	roundTrip, err := c.askAlive(ctx, via.client(p == &n.spare, p == &n.reserve), n)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.probing--; err == nil && setOut.After(p.last.setOut) {
		p.last = echo{setOut, roundTrip, via}
	}
}

// askAlive returns how long a node took to give any answer at all, without the time to connect.
func (c *Client) askAlive(ctx context.Context, via *http.Client, n *node) (time.Duration, error) {
	asked := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { asked = time.Now() }})
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/healthz", http.NoBody)
	if err != nil {
		return 0, err
	}
	question.Header = c.header(request{})
	answer, err := via.Transport.RoundTrip(question)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	defer drain(answer)
	roundTrip := time.Since(asked)
	c.link.noteAnswer(roundTrip)
	c.link.noteSmall(roundTrip)
	return roundTrip, nil
}

// drain reads a short answer to its end, so that its connection can be used again.
func drain(answer *http.Response) {
	if answer.ContentLength > 0 {
		_, _ = io.CopyN(io.Discard, answer.Body, 4<<10)
	}
}
