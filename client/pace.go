package client

import (
	"slices"
	"time"
)

// A site that fits its scans to the link can keep the queue on it short, since its parts are small. While the link is in doubt, the
// window is what it has lately carried in a round trip and a little more, as in BBR. journal/thin-links.md has the trials.
const (
	// From this round trip on, reports are rounded. So they are for slowFor after one has been under way for heldAfter.
	slowFrom, heldAfter, slowFor = 250 * time.Millisecond, 750 * time.Millisecond, time.Minute
	// On a longer link each lost packet would pass for a queue, so there the window keeps its own limit.
	pacedUpTo    = apartFrom / 3
	allowedQueue = 500 * time.Millisecond
	// firstBytes may be under way on a new link. The thinnest queue little more.
	firstBytes = 3 << 10
	// A part that has waited this long for room has missed its turn.
	missedAfter = tooSlow / 2
	// A link that has had no queue for this long is no longer paced.
	calmFor = 30 * time.Second
)

// pace is guarded by its window's lock.
type pace struct {
	fitted     bool // the caller uses Fit
	narrow     bool // limitBytes stands in for the window's own
	probing    bool // a part measures the round trip, and the others wait
	limitBytes int

	rates      [64]float64 // in bytes a second, by the last answers
	answers    int
	delivered  delivery
	overdueAt  time.Time // since when every answer has been overdue, or zero
	overdueRun int

	connectingSince               time.Time // or zero
	slowUntil, queuedAt, missedAt time.Time
	begunAt, nextAt, measuredAt   time.Time
}

// delivery is how much had been answered at some time, and when the last of that had set out.
type delivery struct {
	bytes        int
	at, setOutAt time.Time
}

// linkState says how to fit a scan.
type linkState struct {
	slow, thinned bool
	windowBytes   int // or 0 if parts need not be small
}

func (w *window) isFitted() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.pace.fitted
}

func (w *window) isNarrow() bool {
	return w.pace.narrow && w.link.roundTrip() < pacedUpTo && !w.link.goesApart()
}

// patience is for a link that is full, or may be. It is silent while TCP repairs a loss, and probes' handshakes would only prolong that.
func (w *window) patience() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isNarrow() && min(time.Since(w.pace.missedAt), time.Since(w.pace.begunAt)) < calmFor {
		return 12 * time.Second
	}
	return 0
}

// isSpacing reports whether the next part must wait for the link to carry the last. The thinnest queue two packets, and drop a burst.
func (w *window) isSpacing() bool { return time.Now().Before(w.pace.nextAt) }

// space is told of each part that is admitted. It allows a little more than the link has carried, so that the rate can grow.
func (w *window) space(bytes int) {
	const gain, leastBytesPerS, mostBytesPerS = 1.25, 1000, 8000
	rate := max(leastBytesPerS, gain*slices.Max(w.pace.rates[:]))
	if !w.isNarrow() || rate > mostBytesPerS {
		return
	}
	wait := min(time.Duration(float64(bytes)/rate*float64(time.Second)), queuedAfter)
	w.pace.nextAt = time.Now().Add(wait)
	time.AfterFunc(wait, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.admit()
	})
}

func (w *window) allowedBytes() int {
	if w.isNarrow() {
		return w.pace.limitBytes
	}
	return w.limitBytes
}

// judgeLink is called for each scan that is fitted.
func (w *window) judgeLink() (s linkState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p, now, roundTrip := &w.pace, time.Now(), w.link.roundTrip()
	p.fitted = true
	connecting := !p.connectingSince.IsZero() && now.Sub(p.connectingSince) > slowFrom/2
	if p.narrow || connecting || roundTrip >= slowFrom || len(w.reports) > 0 && now.Sub(w.reports[0].givenAt) > heldAfter {
		p.noteSlow(now)
	}
	s.slow = now.Before(p.slowUntil)
	for _, waiting := range w.waiting {
		if waited := now.Sub(waiting.joinedAt); waited > missedAfter {
			p.queuedAt, p.missedAt = now, now
		} else if waited > queuedAfter/2 {
			p.queuedAt = now
		}
	}
	s.thinned = now.Sub(p.missedAt) < tooSlow
	if w.isNarrow() || s.thinned && !w.link.goesApart() {
		s.windowBytes = w.allowedBytes()
	} else if connecting && roundTrip < pacedUpTo {
		s.windowBytes = firstBytes
	}
	if w.isNarrow() && s.thinned && now.Sub(p.measuredAt) > calmFor { // the link may only have grown longer
		w.doubtful, p.measuredAt, p.limitBytes = true, now, p.limitBytes/2
	}
	if p.narrow && p.answers > 0 && now.Sub(p.queuedAt) > calmFor {
		w.endPacing()
	}
	return s
}

// noteSlow rounds for longer if exact reports have just been tried, and have filled the link again.
func (p *pace) noteSlow(now time.Time) {
	until := now.Add(slowFor)
	if now.After(p.slowUntil) && now.Sub(p.slowUntil) < tooSlow {
		until = now.Add(time.Hour)
	}
	if until.After(p.slowUntil) {
		p.slowUntil = until
	}
}

func (w *window) endPacing() {
	if w.isNarrow() {
		w.doubtful, w.limitBytes = false, noLimit
	}
	w.pace.narrow = false
}

func (p *pace) begin(limitBytes int) {
	now := time.Now()
	p.narrow, p.limitBytes, p.begunAt, p.queuedAt, p.measuredAt = true, limitBytes, now, now, now
}

// setOut returns what a scan's answer is to be measured from.
func (p *pace) setOut(alone bool) delivery {
	if alone {
		p.delivered.at, p.delivered.setOutAt = time.Now(), time.Now()
	}
	return p.delivered
}

// learnPace takes an answer. A stall lowers no rate, since the greatest counts, and the burst of answers that ends one raises none.
func (w *window) learnPace(sent *place) {
	p, now, roundTrip := &w.pace, time.Now(), w.link.roundTrip()
	took, aim := now.Sub(sent.setOutAt), roundTrip+allowedQueue
	p.delivered = delivery{p.delivered.bytes + sent.bytes, now, sent.setOutAt}
	over := max(now.Sub(sent.from.at), sent.setOutAt.Sub(sent.from.setOutAt), time.Millisecond)
	p.rates[p.answers%len(p.rates)] = float64(p.delivered.bytes-sent.from.bytes) / over.Seconds()
	p.answers++
	p.noteOverdue(took > min(2*aim, tooSlow))
	fits := int(slices.Max(p.rates[:]) * aim.Seconds())
	if !p.narrow && w.isTooSlow(took) {
		p.begin(fits)
	}
	const largeBytes, wideBytesPerS = 1500, 16_000
	if w.isNarrow() && sent.bytes >= largeBytes && (took-roundTrip).Seconds() < float64(sent.bytes)/wideBytesPerS { // it only lost packets
		w.endPacing()
	}
	if !p.narrow && roundTrip < slowFrom && sent.bytes > 1000 && took < roundTrip+slowFrom/4 { // it was a node that stalled
		p.slowUntil = time.Time{}
	}
	if took > aim {
		p.queuedAt, p.limitBytes = now, fits
	}
	p.limitBytes = max(p.limitBytes, fits)
}

// noteOverdue forgets the rates from before a lasting run of overdue answers, which means that the link has narrowed.
func (p *pace) noteOverdue(overdue bool) {
	if !overdue {
		p.overdueRun = 0
		return
	}
	if p.overdueRun == 0 {
		p.overdueAt = time.Now()
	}
	p.overdueRun++
	if time.Since(p.overdueAt) > missedAfter {
		for back := p.overdueRun; back < min(p.answers, len(p.rates)); back++ {
			p.rates[(p.answers-1-back)%len(p.rates)] = 0
		}
	}
}
