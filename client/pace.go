package client

import (
	"context"
	"time"
)

// A site that fits its scans to the link can keep the queue on it short, since its parts are small. The window is then what the link
// carries in its own round trip and a little more, as in FAST TCP. journal/thin-links.md has the trials.
const (
	thinnestBytesPerS = 1000 // most of 9.6 kbit/s
	allowedQueue      = 1500 * time.Millisecond
	longRoundTrip     = 100 * time.Millisecond
	// After an answer this slow, reports are rounded for a while.
	slowAnswer, slowFor = 500 * time.Millisecond, time.Minute
)

type pacing struct {
	freeAt         time.Time     // when the link should have carried what has set out
	measuringSince time.Time     // or zero
	newest         *line         // of those that have been made
	quickest       time.Duration // of its answers
	roundTrip      time.Duration // of the quickest connection to be made. Behind a proxy it is too short
	// own is how long an answer may take with no queue. It follows the link's worst, or one whose delay varies would seem full.
	own                               time.Duration
	answeredAt                        time.Time
	slowUntil, narrowUntil, thinUntil time.Time
}

// linkState is what a link has shown lately.
type linkState struct {
	slow    bool // its answers are
	narrow  bool // its window is small, and has been full
	thinned bool // some parts have missed their turns
}

// Measure connects to a node, so that [Client.Fit] knows something of the link before the first scan. Run it on a goroutine of its own.
func (c *Client) Measure(ctx context.Context) {
	w, began := c.window, time.Now()
	w.mu.Lock()
	w.beginPacing().measuringSince = began
	w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, longestSilence)
	defer cancel()
	index := c.current.Load()
	go func() {
		for ticks := time.Tick(longRoundTrip); ctx.Err() == nil; <-ticks {
			if w.isFirstNodeFrozen() {
				c.current.CompareAndSwap(index, index+c.step)
				cancel()
			}
		}
	}()
	_, err := c.askAlive(ctx, c.transport, c.node(index))
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.admit()
	if w.pacing.measuringSince = (time.Time{}); err == nil && time.Since(began) > 3*slowAnswer {
		w.pacing.slowUntil = time.Now().Add(slowFor)
		w.pacing.narrowUntil = w.pacing.slowUntil
	}
}

// isFirstNodeFrozen reports whether the scans wait for a connection that a machine has taken, and on which its node has long said nothing.
func (w *window) isFirstNodeFrozen() bool {
	allowed := max(w.usualSilence()/2, 3*allowedQueue) // the thinnest link must first carry a packet or two each way
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pacing
	return p.isConnecting() && p.newest.heard.Load() == 0 && time.Since(p.measuringSince) > p.roundTrip+allowed
}

func (w *window) beginPacing() *pacing {
	if w.pacing == nil {
		w.pacing = &pacing{own: tooSlow, quickest: tooSlow}
		w.limitBytes = w.pacing.leastBytes()
	}
	return w.pacing
}

// pace says how to fit a scan of some time.
func (w *window) pace(timeMs int64) linkState {
	const missedMs = 2500
	w.mu.Lock()
	defer w.mu.Unlock()
	p, now := w.beginPacing(), time.Now()
	if len(w.waiting) > 0 || !p.measuringSince.IsZero() && now.Sub(p.measuringSince) > slowAnswer {
		if p.slowUntil = now.Add(slowFor); w.limitBytes < 2*leastWindowBytes {
			p.narrowUntil = p.slowUntil
		}
	}
	for _, waiting := range w.waiting {
		if ageMs := timeMs - waiting.rank>>turnBits; ageMs > missedMs && ageMs < tooSlow.Milliseconds() {
			p.thinUntil = now.Add(tooSlow)
		}
	}
	return linkState{now.Before(p.slowUntil), now.Before(p.narrowUntil), now.Before(p.thinUntil)}
}

// isConnecting reports whether a long link is making its first connection. Each scan that set out meanwhile would make one more.
func (p *pacing) isConnecting() bool {
	return p != nil && !p.measuringSince.IsZero() && p.roundTrip >= longRoundTrip
}

// leastBytes may always be under way, since the thinnest link carries them in time. So their delay is the link's own.
func (p *pacing) leastBytes() int {
	return int(thinnestBytesPerS * (p.roundTrip + allowedQueue).Seconds())
}

func (w *window) isThin() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.isSpaced() && time.Now().Before(w.pacing.thinUntil)
}

func (w *window) isSpaced() bool {
	return w.pacing != nil && w.pacing.roundTrip >= longRoundTrip && w.limitBytes <= leastWindowBytes/2
}

// spacing returns how long a part should wait before it sets out. The thinnest links queue only a packet or two, and drop the rest of a burst.
func (w *window) spacing(part *place, bytes int) time.Duration {
	const headBytes = 300 // of HTTP/2, TLS and TCP
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pacing
	if !w.isSpaced() {
		return 0
	}
	// Parts that were admitted together set out in any order, and the first one's answer must speak for the whole window.
	part.underWayBytes = max(part.underWayBytes, w.underWayBytes)
	wait, bytesPerS := min(max(0, time.Until(p.freeAt)), 2*allowedQueue), max(thinnestBytesPerS, thinnestBytesPerS*w.limitBytes/p.leastBytes())
	p.freeAt = time.Now().Add(wait + min(allowedQueue, time.Second*time.Duration(bytes+headBytes)/time.Duration(bytesPerS)))
	return wait
}

// connected takes the time that a connection took to make.
func (w *window) connected(l *line, roundTrip time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pacing != nil {
		w.pacing.newest = l
	}
	if p := w.pacing; p != nil && (p.roundTrip == 0 || roundTrip < p.roundTrip) {
		p.roundTrip = roundTrip
		w.limitBytes = max(w.limitBytes, p.leastBytes())
		w.admit()
	}
}

// usualSilence is how long a slow link may carry nothing that shows. Probes would fill a thin one, and so prolong the silence.
func (w *window) usualSilence() time.Duration {
	const roundTrips = 16 // enough to lose a packet three times
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pacing == nil || w.pacing.roundTrip < longRoundTrip {
		return 0
	}
	return min(roundTrips*w.pacing.roundTrip, 2*tooSlow)
}

func (w *window) learnPace(sent *place, took time.Duration, answered bool) {
	const forgetIn = 2 * time.Minute
	p := w.pacing
	switch alone := sent.underWayBytes <= 3*p.leastBytes()/2; {
	case !answered:
		if took >= tooSlow && p.roundTrip >= longRoundTrip { // one at a time, or each would make a connection of its own
			w.limitBytes = 0
		}
		return
	case p.answeredAt.IsZero() && !alone:
		p.own = min(took, p.roundTrip+slowAnswer)
	case p.answeredAt.IsZero(), alone && took > p.own:
		p.own = min(took, tooSlow-allowedQueue)
	case took < p.own:
		p.own -= time.Duration(float64(p.own-took) * min(1, time.Since(p.answeredAt).Seconds()/forgetIn.Seconds()))
	}
	// A full window makes every answer as slow as it allows, so what a stall taught would last, and half of all reports be late.
	p.own = min(p.own, max(tooSlow/2, p.quickest+slowAnswer))
	if p.roundTrip >= longRoundTrip { // it is then the whole link's, and far longer delays come of packets that a full queue dropped
		p.own, p.quickest = min(p.own, 2*p.roundTrip), p.roundTrip+slowAnswer/2
	}
	if p.answeredAt = time.Now(); took > slowAnswer {
		p.slowUntil = p.answeredAt.Add(slowFor)
	}
	room := (p.own + allowedQueue).Seconds() / max(took.Seconds(), 0.1)
	if p.quickest = min(p.quickest, took); took <= p.quickest+p.quickest/16 { // no queue at all: a long link would take minutes to fill
		room = max(room, 2)
	}
	if room > 1 && w.isSpaced() && took > p.roundTrip+slowAnswer { // even spaced out, its parts take time
		room = float64(w.limitBytes) / float64(max(1, sent.underWayBytes))
	}
	fits := max(p.leastBytes(), int(float64(sent.underWayBytes)*room))
	if w.queued = took > p.own+queuedAfter; room < 1 || fits > w.limitBytes {
		w.limitBytes = fits
	}
}
