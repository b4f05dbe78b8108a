package limits

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/share"
)

// A client chooses how many connections and requests it has, how long their heads and bodies are, and when it reads the
// answers. None of that need cost it more than a few bytes. So all that a node keeps for its clients is in one account,
// and when a bound is passed, whoever holds most loses the connection that has got nowhere for longest.
const (
	// defaultHolderBytes is over a thousand consoles that connect at once. Those that are reading have seats.
	defaultHolderBytes = 96 << 20
	// mostHolders is how many can have that much at once. It leaves room for every site's backlog after an outage.
	mostHolders = 10
	// A reader that has not taken a piece of its answer for this long is not waited for.
	stalledAfter = 5 * time.Second
	// A reader that waits for room keeps its place in line while it asks this often.
	askedWithin = 2 * time.Second
	// The node keeps a live picture for a moment anyway, so a quick reader pays for it only if it takes longer than this.
	unchargedFor = time.Second
	// A holder that has lost a connection for holding too much is paced for this long.
	pacedFor = 10 * time.Second
)

// holder is a credential, a person, or else a stranger's address.
type holder struct {
	name  string
	known bool
}

// memory is the account. The lock of the connections guards it, and their charges.
type memory struct {
	// Addresses are easy to come by, so all strangers together may have no more than one holder.
	strangers, known share.Account[*charge]
	readers          map[sharedBuffer]map[*charge]bool
	line             []waiter // for room, the earliest first
	overdrawnAt      map[holder]time.Time
}

// pacedBytes is how much of a request in a flood must wait its turn. An overdrawn holder could otherwise replace its connections
// as fast as they are closed. Of strangers' only the heads count, since a proxy may load the page for a whole watch on one connection.
func (m *memory) pacedBytes(h holder, headBytes int) int {
	switch {
	case !h.known:
		return headBytes
	case time.Since(m.overdrawnAt[h]) < pacedFor:
		return headBytes + exchangeBytes
	}
	return 0
}

func (m *memory) noteOverdraft(h holder) {
	if m.overdrawnAt == nil {
		m.overdrawnAt = map[holder]time.Time{}
	}
	maps.DeleteFunc(m.overdrawnAt, func(_ holder, at time.Time) bool { return time.Since(at) > pacedFor })
	if h.known {
		m.overdrawnAt[h] = time.Now()
	}
}

type waiter struct {
	*charge
	askedAt time.Time
}

// sharedBuffer is part of an answer, such as a picture, for which its holder pays once however many are being sent it.
type sharedBuffer struct {
	holder holder
	end    *byte // which all slices of it have in common
}

// charge is what one connection, or one of its requests, holds.
type charge struct {
	conn   *connection
	holder holder
	claim  *share.Claim[*charge] // nil once it is released
	bytes  int
	seated bool

	buffer      sharedBuffer              // zero unless it waits for the client to read one
	bufferBytes int                       // 0 if another of the buffer's readers pays for it
	movedAt     atomic.Pointer[time.Time] // when the client last took a piece of it
	quick       atomic.Bool               // its next long answer is a live picture, for a reader that has been quick
}

func sharedBufferOf(h holder, buffer []byte) sharedBuffer {
	return sharedBuffer{h, &buffer[:cap(buffer)][cap(buffer)-1]}
}

// newCharge returns one that is released already if the connection has been closed.
func (conn *connection) newCharge(bytes int) *charge {
	ch := &charge{conn: conn, bytes: bytes}
	if conn.charges != nil {
		conn.charges[ch] = true
		ch.enter(holder{name: conn.address})
	}
	return ch
}

func (ch *charge) enter(h holder) {
	account := &ch.conn.owner.memory.strangers
	if h.known {
		account = &ch.conn.owner.memory.known
	}
	ch.holder, ch.claim = h, account.Claim(h.name, ch, ch.bytes-ch.coveredBytes())
}

func (ch *charge) moveTo(h holder) {
	if ch.claim != nil {
		ch.dropBuffer()
		ch.claim.Release()
		ch.enter(h)
	}
}

func (ch *charge) resize(bytes int) {
	ch.bytes = bytes
	if ch.claim != nil {
		ch.claim.Resize(ch.bytes - ch.coveredBytes() + ch.bufferBytes)
	}
}

// noteProgress makes the charge, and its connection's own, the last that their holders give up.
func (ch *charge) noteProgress() {
	if ch.claim != nil {
		ch.claim.Keep()
		ch.conn.own.claim.Keep()
	}
}

func (ch *charge) holdBuffer(buffer []byte) {
	if ch.claim == nil {
		return
	}
	c := ch.conn.owner
	ch.buffer = sharedBufferOf(ch.holder, buffer)
	ch.noteMove()
	if c.memory.readers[ch.buffer] == nil {
		c.memory.readers[ch.buffer] = map[*charge]bool{}
		ch.payForBuffer(min(cap(buffer), c.limits.HolderBytes/2)) // one answer may be of any size
	}
	c.memory.readers[ch.buffer][ch] = true
}

func (ch *charge) noteMove() { ch.movedAt.Store(new(time.Now())) }

// hasRoom is a share.Room. Slow readers take it in turn, or those that have it would take it again before another could ask.
func (ch *charge) hasRoom(answer []byte, reader share.Pace) bool {
	if cap(answer) <= pieceBytes {
		return true
	}
	if ch.quick.Store(reader == share.Quick); reader == share.Quick {
		return true
	}
	c := ch.conn.owner
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &c.memory
	m.line = slices.DeleteFunc(m.line, func(w waiter) bool { return w.claim == nil || time.Since(w.askedAt) > askedWithin })
	place := slices.IndexFunc(m.line, func(w waiter) bool { return w.charge == ch })
	if place < 0 {
		place, m.line = len(m.line), append(m.line, waiter{charge: ch})
	}
	m.line[place].askedAt = time.Now()
	behind := reader == share.Slow && slices.ContainsFunc(m.line[:place], func(w waiter) bool { return w.holder == ch.holder })
	if m.readers[sharedBufferOf(ch.holder, answer)] == nil && (behind || !ch.canAfford(answer, reader)) {
		return false
	}
	m.line = slices.Delete(m.line, place, place+1)
	return true
}

// canAfford lets a holder's slow readers have half of what its connections and requests leave, and with the untried three quarters.
func (ch *charge) canAfford(answer []byte, reader share.Pace) bool {
	c := ch.conn.owner
	held := c.memory.known.Held(ch.holder.name)
	if held+cap(answer) <= c.limits.HolderBytes/2 {
		return true
	}
	moving, stalled := c.memory.reviewBuffers(ch.holder)
	room := c.limits.HolderBytes - (held - moving - stalled)
	if reader == share.Slow {
		return moving == 0 || moving+cap(answer) <= room/2
	}
	return moving == 0 || moving+cap(answer) <= room/4*3
}

// reviewBuffers returns the bytes of a holder's long answers that somebody is reading, and of the rest.
// It makes the readers that have stalled the first to be given up.
func (m *memory) reviewBuffers(h holder) (moving, stalled int) {
	for buffer, readers := range m.readers {
		if buffer.holder != h {
			continue
		}
		bytes, read := 0, false
		for reader := range readers {
			if bytes += reader.bufferBytes; time.Since(*reader.movedAt.Load()) > stalledAfter {
				reader.claim.Offer()
			} else {
				read = true
			}
		}
		if read {
			moving += bytes
		} else {
			stalled += bytes
		}
	}
	return moving, stalled
}

func (ch *charge) payForBuffer(bytes int) {
	ch.bufferBytes = bytes
	ch.resize(ch.bytes)
}

func (ch *charge) dropBuffer() {
	all := ch.conn.owner.memory.readers
	others := all[ch.buffer]
	if delete(others, ch); len(others) == 0 {
		delete(all, ch.buffer)
	}
	for heir := range others {
		heir.payForBuffer(heir.bufferBytes + ch.bufferBytes)
		break
	}
	ch.buffer = sharedBuffer{}
	ch.payForBuffer(0)
}

func (ch *charge) release() {
	if ch.claim != nil {
		ch.dropBuffer()
		ch.unseat()
		ch.claim.Release()
		ch.claim = nil
		delete(ch.conn.charges, ch)
	}
}

// update makes some changes to charges, and then closes connections until all are within their bounds.
func (c *Connections) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	for payer := c.memory.overdrawn(c.limits.HolderBytes); payer != nil; payer = c.memory.overdrawn(c.limits.HolderBytes) {
		c.memory.noteOverdraft(payer.holder)
		c.close(payer.conn)
	}
}

// overdrawn returns the charge to give up, or nil if none need be.
func (m *memory) overdrawn(holderBytes int) *charge {
	if first, held := m.known.Greatest(); held > holderBytes || m.known.Total() > mostHolders*holderBytes {
		return first
	}
	if first, _ := m.strangers.Greatest(); m.strangers.Total() > holderBytes {
		return first
	}
	return nil
}

// HoardedBytes is what the strangers and the greatest other holder have.
func (c *Connections) HoardedBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, held := c.memory.known.Greatest()
	return held + c.memory.strangers.Total()
}
