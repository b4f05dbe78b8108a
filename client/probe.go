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
	probedAt  time.Time
	workedAt  time.Time // when the last probe that was answered set out
	roundTrip time.Duration
}

// isDead reports whether a silent node should be left, by the probes sent since some time. Call it often: it also starts them.
func (c *Client) isDead(ctx context.Context, node string, since time.Time, silence, wait time.Duration) bool {
	allowed := wait / 3
	var untried []*path
	works := false
	for _, p := range c.paths {
		switch roundTrip, answered := p.answeredSince(since); {
		case answered && silence >= max(allowed, withRetransmission(roundTrip)):
			return true
		case answered:
			works = true
		case p.fresh && silence >= allowed, !p.fresh && p.node != node && silence >= allowed/2:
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
	if p.probing || time.Since(p.probedAt) < wait/6 {
		return
	}
	p.probing, p.probedAt = true, time.Now()
	go func() {
		transport, limit := c.transport, longestSilence
		if p.fresh { // it is soon made again, since one that set out while the link was down may never be answered
			transport, limit = c.spare.Clone(), 2*wait
			defer transport.CloseIdleConnections()
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		roundTrip, err := c.askAlive(ctx, transport, p.node)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.probing = false; err == nil {
			p.workedAt, p.roundTrip = p.probedAt, roundTrip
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
