package client

import (
	"sync"
	"time"
)

// Whatever the client waits for, it allows for the link's round trip. journal/long-links.md has the design and its figures.
const (
	// From this round trip on, a new connection or a wait for another scan's answer takes much of a scan's 10 s.
	farFrom = 500 * time.Millisecond
	// From this one on, scans cannot share a connection, since a lost packet would make all behind it late.
	apartFrom = 5500 * time.Millisecond
	// A new connection carries so much in its second round trip. To widen further takes too long on a long link.
	soonCarriedBytes = 32 << 10
)

// link knows the round trip to the cluster, without queues or the nodes' own time.
type link struct {
	mu               sync.Mutex
	least            time.Duration
	answered         bool
	apartUntil       time.Time
	promptAt, slowAt time.Time // when a small exchange last was
}

// hasQueue reports whether some small exchange has been slow of late, or none prompt. It means something only while scans are being sent.
func (l *link) hasQueue() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.slowAt) < tooSlow || time.Since(l.promptAt) > tooSlow/2
}

// noteSmall is told how long a probe or TCP's handshake took.
func (l *link) noteSmall(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if took < l.least+queuedAfter {
		l.promptAt = time.Now()
	} else {
		l.slowAt = time.Now()
	}
}

func (l *link) roundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.least
}

// goesApart reports whether each scan under way should have its own connection. Otherwise they share one,
// since on a thin link many would spend what room there is on handshakes, and overflow its queue.
func (l *link) goesApart() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.least >= apartFrom || time.Now().Before(l.apartUntil)
}

func (l *link) sharesLongLine() bool { return l.roundTrip() >= farFrom && !l.goesApart() }

// noteSize is told of each scan.
func (l *link) noteSize(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.least >= apartFrom/3 && float64(bytes)*l.least.Seconds() > soonCarriedBytes && time.Until(l.apartUntil) < tooSlow {
		l.apartUntil = time.Now().Add(tooSlow)
	}
}

// noteLine is told of a line's state as a scan is answered. On a wide link that loses packets, its TCP holds scans back though there is no queue.
func (l *link) noteLine(took time.Duration, t transit) {
	const leastQueue, heldAfter, leastTrip = 700 * time.Millisecond, 3 * time.Second, 100 * time.Millisecond
	l.mu.Lock()
	defer l.mu.Unlock()
	if took > 3*l.least+heldAfter && t.unsentBytes > soonCarriedBytes && t.roundTrip > leastTrip && t.roundTrip < l.least+leastQueue {
		l.apartUntil = time.Now().Add(time.Hour)
	}
}

// noteHandshake serves until the first answer. The longest counts, since a proxy on the way may answer TCP's at once.
func (l *link) noteHandshake(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.answered {
		l.least = max(l.least, took)
	}
}

// noteAnswer never lengthens the round trip, or a full link would pass for a long one, and be filled further.
func (l *link) noteAnswer(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.answered || took < l.least {
		l.least, l.answered = took, true
	}
}

// measured starts afresh from a probe that had the link to itself.
func (l *link) measured(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.least, l.answered = took, true
}
