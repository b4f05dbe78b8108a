package client

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// The first scans wait so long for a link to be measured, and as long again if a node has been heard by then.
const longestMeasure = 4 * time.Second

// Measure connects to a node, so that [Client.Fit] knows something of the link before the first scan. Run it on a goroutine of its own.
func (c *Client) Measure(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestSilence)
	defer cancel()
	c.window.beginMeasuring()
	var dialled atomic.Pointer[line]
	ctx = context.WithValue(ctx, dialledKey{}, &dialled)
	defer time.AfterFunc(longestMeasure, func() {
		l := dialled.Load()
		heard := l != nil && l.heard.Load() > 0 // so it is no frozen node's machine that has taken the connection
		if heard {
			pause(ctx, longestMeasure)
		}
		c.window.endMeasuring(heard && ctx.Err() == nil)
	}).Stop()
	var greetedAt, greeting atomic.Int64
	began := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { greetedAt.Store(int64(time.Since(began))) },
		TLSHandshakeDone:  func(tls.ConnectionState, error) { greeting.Store(int64(time.Since(began)) - greetedAt.Load()) },
	})
	via, first := c.pool.Load().shared, c.node(c.current.Load())
	roundTrip, err := c.askAlive(ctx, via, first)
	if err == nil && roundTrip >= pacedUpTo { // perhaps by a lost packet
		roundTrip, err = c.askAlive(ctx, via, first)
	}
	// TLS's handshake is a round trip with some 3 kB, which takes this much longer than the probe below about 100 kbit/s.
	c.window.endMeasuring(err == nil && time.Duration(greeting.Load()) > roundTrip+slowFrom)
}

func (w *window) beginMeasuring() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pace.connectingSince = time.Now()
}

func (w *window) endMeasuring(thin bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if thin && !w.pace.narrow {
		w.pace.begin(firstBytes)
	}
	w.pace.connectingSince = time.Time{}
	w.admit()
}

// isMeasuring holds the first scans back while a node that has taken the connection is timed. With them, a thin link would seem long.
func (w *window) isMeasuring() bool {
	return !w.pace.connectingSince.IsZero() && w.link.roundTrip() > 0
}
