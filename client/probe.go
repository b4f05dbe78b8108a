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
// It leaves only if one of those answers. journal/long-links.md has the alternatives.

// longestSilence ends a request though no probe is answered. It allows for two handshakes and an answer at a round trip of 8 s.
const longestSilence = 30 * time.Second

// path is one way to a node: over the connections in use, or over a new one. All requests share its probes.
type path struct {
	node  string
	fresh bool

	mu        sync.Mutex
	probing   bool
	dialledAt time.Time // of a fresh one: when the transport in use last called the node
	probedAt  time.Time
	workedAt  time.Time // when the last probe that was answered set out
	roundTrip time.Duration
}

// A new connection costs a node as much as twenty pictures. If thousands of consoles made some whenever it was slow, it would stay slow.
// So a client that has lately seen silences end by themselves makes none until one has lasted well beyond those.
const lullsKeptFor, longestLull = 30 * time.Second, 4 * time.Second

// lulls has the longest of those.
type lulls struct {
	mu      sync.Mutex
	longest time.Duration
	at      time.Time
}

func (l *lulls) note(silence time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if silence = min(silence, longestLull); silence >= l.longest || time.Since(l.at) > lullsKeptFor/2 {
		l.longest, l.at = silence, time.Now()
	}
}

func (l *lulls) outlasted() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.at) > lullsKeptFor {
		return 0
	}
	return 2 * l.longest
}

// noteDials makes a request's own new connection stand for a fresh probe of its node.
func (c *Client) noteDials(ctx context.Context, node string) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(_, _ string) {
		for _, p := range c.paths {
			if p.fresh && p.node == node {
				p.mu.Lock()
				p.dialledAt = time.Now()
				p.mu.Unlock()
			}
		}
	}})
}

// isDead reports whether a silent node should be left, by the probes sent since some time. Call it often: it also starts them.
func (c *Client) isDead(ctx context.Context, node string, since time.Time, silence, wait time.Duration) bool {
	least := wait / 3 // a slow link's usual silence only puts the probes off: one that is answered shows that the link is not to blame
	wait = max(wait, 3*c.window.usualSilence())
	allowed := wait / 3
	if c.window.isThin() { // but there a connection that has lost packets can be silent for long after a new one works
		least = allowed
	}
	var untried []*path
	works := false
	for _, p := range c.paths {
		switch roundTrip, answered := p.answeredSince(since); {
		case answered && silence >= max(least, withRetransmission(roundTrip)):
			return true
		case answered:
			works = true
		case p.fresh && silence >= max(allowed, c.lulls.outlasted()), !p.fresh && p.node != node && silence >= allowed/2:
			untried = append(untried, p)
		}
	}
	if !works {
		for _, p := range untried {
			p.probe(ctx, c, wait)
		}
	}
	return silence >= max(longestSilence, wait)
}

// withRetransmission is how long a working connection may be silent, if it loses a packet.
func withRetransmission(roundTrip time.Duration) time.Duration {
	return roundTrip + min(3*roundTrip, 3*time.Second)
}

func (p *path) answeredSince(since time.Time) (roundTrip time.Duration, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.roundTrip, p.workedAt.After(since)
}

// probe starts one, unless one is under way or has just been.
func (p *path) probe(ctx context.Context, c *Client, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.probing || time.Since(p.probedAt) < wait/6 || time.Since(p.dialledAt) < 2*wait {
		return
	}
	p.probing, p.probedAt = true, time.Now()
	go func() {
		transport, limit := c.transport, longestSilence
		if p.fresh { // it is soon made again, since one that set out while the link was down may never be answered
			transport, limit = c.spare.Clone(), 2*wait
			defer transport.CloseIdleConnections()
		} else {
			ctx = c.noteDials(ctx, p.node)
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		roundTrip, err := c.askAlive(ctx, transport, p.node)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.probing = false; err == nil {
			p.workedAt, p.roundTrip = p.probedAt, roundTrip
			c.lulls.note(time.Since(p.probedAt))
		}
	}()
}

// askAlive returns how long a node took to give any answer at all, without the time to connect.
func (c *Client) askAlive(ctx context.Context, transport *http.Transport, node string) (time.Duration, error) {
	asked := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { asked = time.Now() }})
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, node+"/healthz", http.NoBody)
	if err != nil {
		return 0, err
	}
	question.Header = c.header(request{})
	answer, err := transport.RoundTrip(question)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	roundTrip := time.Since(asked)
	if answer.ContentLength > 0 {
		_, _ = io.CopyN(io.Discard, answer.Body, 4<<10) // so that its connection can be used again
	}
	return roundTrip, nil
}
