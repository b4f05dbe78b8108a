package throttle

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

// A request of a dozen bytes can unpack to 64 KiB of headers, and the server unpacks hundreds before any handler can charge
// them. Some, such as those whose headers are too long, it answers itself, and keeps for as long as the client reads nothing.
// So until a connection is trusted, its next request is read only once the handler has charged the last.

const handledWithin = 10 * time.Second

var errUnhandled = errors.New("the client's last request has reached no handler")

type pacing struct {
	unhandled chan struct{} // has a token while a request is on its way to the handler
	trusted   chan struct{}
	trust     func()
}

func (p *pacing) begin() {
	p.unhandled, p.trusted = make(chan struct{}, 1), make(chan struct{})
	p.trust = sync.OnceFunc(func() { close(p.trusted) })
}

// await reports whether another request may be read.
func (p *pacing) await(closed <-chan struct{}) bool {
	select {
	case <-p.trusted:
	case p.unhandled <- struct{}{}:
	case <-closed:
		return false
	case <-time.After(handledWithin):
		return false
	}
	return true
}

// awaitHandler reports whether a body may be read. A request that the server answers itself would keep it, unread.
func (p *pacing) awaitHandler(closed <-chan struct{}) bool {
	select {
	case <-p.trusted:
		return true
	default:
	}
	defer p.handled()
	return p.await(closed)
}

func (p *pacing) handled() {
	select {
	case <-p.unhandled:
	default:
	}
}

// Charged says that the handler has taken account of a request, so that the next may be read.
func Charged(r *http.Request) {
	if c := Of(r); c != nil {
		c.pacing.handled()
	}
}

// Trust lets a request's connection begin many requests at once.
func Trust(r *http.Request) {
	if c := Of(r); c != nil {
		c.pacing.trust()
	}
}
