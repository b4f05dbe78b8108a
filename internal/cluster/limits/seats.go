package limits

import (
	"fmt"
	"net/http"
	"time"

	"coastpic/internal/cluster/answer"
)

// Thousands of consoles may share a token, and together they take more than a holder may. To close one for each newcomer
// would only bring it straight back. So a stream that is being read has a seat, which covers its request and its connection,
// though not the answers that it leaves unread. Once a holder's seats are taken, its new streams are refused.
const (
	// defaultStreams lets either of two nodes take all the consoles of a third, when there are 4,000.
	defaultStreams = 3000
	// mostSeatedHolders can fill their seats at once. Further streams are served, but count as their holders' memory.
	mostSeatedHolders = 4
	// refusalToldFor is how long `status` mentions a refused stream, and how often the log does.
	refusalToldFor = time.Minute
)

// seating is guarded by the lock of the connections.
type seating struct {
	taken map[string]int // by holder; none is 0
	total int

	refusedAt, loggedAt time.Time
	refused             string // the holder of the last stream that was
}

// seat gives a stream a seat, if one is free.
func (ch *charge) seat() {
	c := ch.conn.owner
	s := &c.seating
	if ch.claim == nil || ch.seated || s.taken[ch.holder.name] >= c.limits.Streams || s.total >= mostSeatedHolders*c.limits.Streams {
		return
	}
	ch.countSeat(1)
}

func (ch *charge) unseat() {
	if ch.seated {
		ch.countSeat(-1)
	}
}

func (ch *charge) countSeat(change int) {
	s := &ch.conn.owner.seating
	s.total += change
	s.taken[ch.holder.name] += change
	if s.taken[ch.holder.name] == 0 {
		delete(s.taken, ch.holder.name)
	}
	ch.seated = change > 0
	ch.conn.seats += change
	ch.resize(ch.bytes)
	ch.conn.own.resize(ch.conn.own.bytes)
}

// coveredBytes is the part of a charge that a seat pays for.
func (ch *charge) coveredBytes() int {
	const usualHeadBytes = 2 << 10
	switch {
	case ch.seated:
		return min(ch.bytes, exchangeBytes+usualHeadBytes)
	case ch == ch.conn.own && ch.conn.seats > 0:
		return min(ch.bytes, secureConnectionBytes)
	}
	return 0
}

// Seated refuses a stream whose holder has no seat left. Any other takes one when its client has read something.
func Seated(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		x, charged := r.Context().Value(exchangeKey{}).(*exchange)
		if charged && !x.conn.owner.admitStream(x.caller) {
			answer.Errorf(w, http.StatusTooManyRequests, "this credential has %d streams at this node, which is its limit: "+
				"use another node or another token, or raise limits.streams", x.conn.owner.limits.Streams)
			return
		}
		if charged {
			x.streams = true
		}
		next(w, r)
	}
}

func (c *Connections) admitStream(holder string) bool {
	c.mu.Lock()
	s := &c.seating
	full := s.taken[holder] >= c.limits.Streams
	untold := full && time.Since(s.loggedAt) > refusalToldFor
	if full {
		s.refused, s.refusedAt = holder, time.Now()
	}
	if untold {
		s.loggedAt = time.Now()
	}
	c.mu.Unlock()
	if untold {
		c.logger.Warn("consoles are refused: raise limits.streams, or issue more tokens", "credential", holder, "streams", c.limits.Streams)
	}
	return !full
}

// Warnings says whether a node has lately refused a stream.
func (c *Connections) Warnings(node string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.seating.refusedAt) > refusalToldFor {
		return nil
	}
	return []string{fmt.Sprintf("%s has refused consoles, since the credential %s has %d streams there: "+
		"raise limits.streams, or issue more tokens", node, c.seating.refused, c.limits.Streams)}
}
