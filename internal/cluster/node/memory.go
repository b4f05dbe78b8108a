package node

import (
	"coastpic/internal/cluster/share"
)

// A client chooses how many connections and requests it has, how long their heads and bodies are, and when it reads the
// answers. None of that need cost it more than a few bytes. So all that a node keeps for its clients is in one account,
// and when a bound is passed, whoever holds most loses the connection that has got nowhere for longest.
const (
	// defaultHolderBytes is over a thousand consoles.
	defaultHolderBytes = 96 << 20
	// mostHolders is how many can have that much at once. It leaves room for every site's backlog after an outage.
	mostHolders = 10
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

	buffer      sharedBuffer // zero unless it waits for the client to read one
	bufferBytes int          // 0 if another of the buffer's readers pays for it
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
	ch.holder, ch.claim = h, account.Claim(h.name, ch, ch.bytes)
}

func (ch *charge) moveTo(h holder) {
	if ch.claim != nil {
		ch.dropBuffer()
		ch.claim.Release()
		ch.enter(h)
	}
}

func (ch *charge) resize(bytes int) {
	if ch.bytes = bytes; ch.claim != nil {
		ch.claim.Resize(ch.bytes + ch.bufferBytes)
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
	ch.buffer = sharedBuffer{ch.holder, &buffer[:cap(buffer)][cap(buffer)-1]}
	if c.memory.readers[ch.buffer] == nil {
		c.memory.readers[ch.buffer] = map[*charge]bool{}
		ch.payForBuffer(min(cap(buffer), c.limits.HolderBytes/2)) // one answer may be of any size
	}
	c.memory.readers[ch.buffer][ch] = true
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
		ch.claim.Release()
		ch.claim = nil
		delete(ch.conn.charges, ch)
	}
}

// update makes some changes to charges, and then closes connections until all are within their bounds.
func (c *connections) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	for payer := c.memory.overdrawn(c.limits.HolderBytes); payer != nil; payer = c.memory.overdrawn(c.limits.HolderBytes) {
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

// hoardedBytes is what the strangers and the greatest other holder have.
func (c *connections) hoardedBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, held := c.memory.known.Greatest()
	return held + c.memory.strangers.Total()
}
