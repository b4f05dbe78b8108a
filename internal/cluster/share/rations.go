package share

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Rations gives each holder a rate of its own, so that one who floods uses up nobody else's. It is safe for concurrent use.
type Rations struct {
	perSecond rate.Limit
	atOnce    int

	mu      sync.Mutex
	byName  map[string]*rate.Limiter
	sweepAt int // holders
}

// mostRations bounds the memory that a stranger with many addresses can take.
const mostRations = 100_000

// NewRations returns rations that fill at a rate, up to what may be spent at once.
func NewRations(perSecond rate.Limit, atOnce int) *Rations {
	return &Rations{perSecond: perSecond, atOnce: atOnce, byName: map[string]*rate.Limiter{}}
}

// Allow spends one of a holder's ration, if there is one.
func (r *Rations) Allow(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName[name] == nil {
		if len(r.byName) >= r.sweepAt {
			r.sweep()
		}
		r.byName[name] = rate.NewLimiter(r.perSecond, r.atOnce)
	}
	return r.byName[name].Allow()
}

// sweep forgets the rations that are full, which changes nothing. If that leaves too many, all begin anew.
func (r *Rations) sweep() {
	now := time.Now()
	maps.DeleteFunc(r.byName, func(_ string, ration *rate.Limiter) bool { return ration.TokensAt(now) >= float64(r.atOnce) })
	if len(r.byName) > mostRations/2 {
		clear(r.byName)
	}
	r.sweepAt = 2*len(r.byName) + 100
}
