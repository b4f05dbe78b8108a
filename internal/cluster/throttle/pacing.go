package throttle

import (
	"net/http"
	"sync"
)

// The server keeps much for a client that no handler sees. A request of a dozen bytes can unpack to 64 KiB of headers, and
// it unpacks hundreds before the first handler runs. Some, such as those whose headers are too long, it answers itself, and
// keeps for as long as the client reads nothing. It takes in bodies that nobody reads, and queues a reply to each ping.
//
// The standard library reports none of that, but the frames show it. After a request's head nothing more is read until
// a handler has charged it, or the server has answered or reset it. All the rest is counted here, and charged.

const (
	// longHeadBytes is the most that a head takes once it is unpacked, as thousands of short lines.
	longHeadBytes = 384 << 10
	// replyBytes is what one frame can add to the server's queue.
	replyBytes = 128
	// bodyGrowth allows for the server's pool, in which a body's buffers outlast it.
	bodyGrowth = 2
	// stepBytes spares the charge most changes.
	stepBytes = 16 << 10
)

type pacing struct {
	charge func(bytes int) // nil if the connection is not paced

	mu           sync.Mutex
	newest       uint32          // the last stream that the server has taken up
	awaited      uint32          // the stream whose head is being read, or has no taker yet; or 0
	taken        chan struct{}   // closed when that has one
	continued    bool            // a head's last frame has yet to come
	goingAway    bool            // so the server passes over new streams in silence
	unhandled    map[uint32]bool // streams with a head that no handler has charged
	unreadBytes  int             // of bodies, less the window that the server opens at the start
	widened      bool
	unanswered   int // frames
	chargedBytes int
}

// admit waits until the next frame may be read, and reports whether the connection is still open.
func (p *pacing) admit(h *frameHeader, closed <-chan struct{}) bool {
	if p.charge == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if taken := p.taken; p.awaited != 0 && !p.continued {
		p.mu.Unlock()
		select {
		case <-taken:
		case <-closed:
		}
		if p.mu.Lock(); p.awaited != 0 {
			return false
		}
	}
	switch h.kind() {
	case headersFrame:
		if h.stream() <= p.newest { // it has trailers, unless the client has led the count astray
			p.unhandled[h.stream()] = true
		} else if !p.goingAway {
			p.awaited, p.taken = h.stream(), make(chan struct{})
		}
	case dataFrame:
		p.unreadBytes += h.length()
	}
	p.continued = h.mustContinue()
	p.unanswered++
	p.settle()
	return true
}

// noteSent takes account of a frame that the server has written. The word is the end of its payload.
func (p *pacing) noteSent(h *frameHeader, word uint32) {
	if p.charge == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unanswered = max(0, p.unanswered-1)
	switch stream := h.stream(); h.kind() {
	case dataFrame:
		p.unanswered = 0 // replies go before all else, so none is queued
	case headersFrame:
		p.unanswered = 0
		if stream == p.awaited {
			p.unhandled[stream] = true
			p.takeUp()
		}
	case resetFrame:
		if stream == p.awaited {
			p.endWait()
		}
	case goAwayFrame:
		p.goingAway = true
		p.endWait()
	case windowFrame:
		if stream == 0 && p.widened {
			p.unreadBytes -= int(word)
		}
		p.widened = true
	}
	if h.endsStream() {
		delete(p.unhandled, h.stream())
	}
	p.settle()
}

func (p *pacing) takeUp() {
	p.newest = max(p.newest, p.awaited)
	p.endWait()
}

func (p *pacing) endWait() {
	if p.awaited != 0 {
		p.awaited = 0
		close(p.taken)
	}
}

func (p *pacing) settle() {
	heads := len(p.unhandled)
	if p.continued {
		heads++
	}
	bytes := (heads*longHeadBytes + p.unanswered*replyBytes + bodyGrowth*max(0, p.unreadBytes)) / stepBytes * stepBytes
	if bytes != p.chargedBytes {
		p.chargedBytes = bytes
		p.charge(bytes)
	}
}

// Charged says that the handler has taken account of a request, so that its connection may be read on.
func Charged(r *http.Request) {
	if c := Of(r); c != nil {
		c.pacing.mu.Lock()
		defer c.pacing.mu.Unlock()
		c.pacing.takeUp()
	}
}
