package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A node that refuses more scans than this, for long enough, is in a storm of repeats. One election does not make one.
const (
	refusalsPerSecond, refusalsAtOnce = 25, 250
	stormLasts                        = waitInStorm + time.Second
	// In a storm a site keeps about this many connections: enough for all that can be logged.
	connectionsKept = 2
)

// A scan that is refused comes straight back, and must be received again. So in a storm it waits for this long
// instead, or until its site gives up, and then it needs no answer.
const waitInStorm = 4 * time.Second

type storm struct {
	refusals *rate.Limiter
	seen     atomic.Pointer[time.Time]
}

func newStorm() *storm { return &storm{refusals: rate.NewLimiter(refusalsPerSecond, refusalsAtOnce)} }

func (s *storm) countRefusal() {
	if !s.refusals.Allow() {
		s.seen.Store(new(time.Now()))
	}
}

// patience is how long a scan may wait for its place, and how long its refusal is held back.
func (g *Gateway) patience() time.Duration {
	if g.InStorm() {
		return waitInStorm
	}
	return waitWithin
}

// InStorm reports whether sites are sending far more than this node can take. Merely to receive a backlog
// again every second can use up its spare cores, so it should then be slow to take new connections.
func (g *Gateway) InStorm() bool {
	seen := g.storm.seen.Load()
	return seen != nil && time.Since(*seen) < stormLasts
}
